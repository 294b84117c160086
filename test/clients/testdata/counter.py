"""Raises a counter through redis-py's cluster client once for each line of input, and prints the node that it now uses for it."""

import os
import sys

from redis.cluster import RedisCluster

cluster = RedisCluster.from_url("redis://" + os.environ["HOLDFAST_NODES"], password=os.environ["HOLDFAST_PASSWORD"])
for _ in sys.stdin:
    print(cluster.incr("python"), cluster.get_node_from_key("python").name, flush=True)
