"""Fails unless redis-py's cluster client can use Holdfast, ONCE included."""

import os
import runpy

from redis.cluster import RedisCluster

uuid7 = runpy.run_path("../../examples/python/assign.py")["uuid7"]
cluster = RedisCluster.from_url("redis://" + os.environ["HOLDFAST_NODES"], password=os.environ["HOLDFAST_PASSWORD"])
assert len(cluster.get_primaries()) == 2, cluster.get_primaries()

keys = {f"python:{i}".encode() for i in range(20)}
for key in keys:
    once = ("ONCE", str(uuid7()), "INCR", key)
    assert cluster.determine_slot(*once) == cluster.keyslot(key)
    assert [cluster.execute_command(*once), cluster.execute_command(*once), cluster.incr(key)] == [1, 1, 2]
assert set(cluster.scan_iter("python:*", count=1000)) == keys
