"""Connects with the settings that docs/clients.md gives, and serves the requests of settings_test.go, one on each line."""

import os
import sys

import redis
from redis.cluster import ClusterNode

_, mode, *addresses = sys.argv[1:]
nodes = [(host, int(port)) for host, port in (address.split(":") for address in addresses)]
password = os.environ["HOLDFAST_PASSWORD"]

options = dict(password=password, socket_timeout=3.5, socket_connect_timeout=1)
plain = redis.Redis(*nodes[0], **options)
cluster = redis.RedisCluster(startup_nodes=[ClusterNode(*node) for node in nodes], **options)

client = plain if mode == "plain" else cluster
for line in sys.stdin:
    request_id, key = line.split()
    try:
        print(client.execute_command("ONCE", request_id, "INCR", key), flush=True)
    except Exception as error:
        print(repr(error), flush=True)
