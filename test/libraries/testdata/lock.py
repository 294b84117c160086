"""Fails unless redis-py's lock and its scripts in pipelines work, with the plain client and the cluster client."""

import os

import redis
from redis.cluster import RedisCluster

url, password = "redis://" + os.environ["HOLDFAST_NODE"], os.environ["HOLDFAST_PASSWORD"]
plain = redis.Redis.from_url(url, password=password)

for name, client in (("python:plain", plain), ("python:cluster", RedisCluster.from_url(url, password=password))):
    lock, rival = client.lock(name, timeout=120), client.lock(name, timeout=120)
    assert lock.acquire() and lock.owned()
    assert not rival.acquire(blocking=False)
    assert lock.extend(1000) and client.ttl(name) > 1000
    assert lock.reacquire() and client.ttl(name) < 1000
    lock.release()
    assert rival.acquire(blocking=False)
    client.delete(name)
    try:
        rival.release()
        raise AssertionError("a lock that was lost was released")
    except redis.exceptions.LockNotOwnedError:
        pass

add = plain.register_script("return redis.call('incrby', KEYS[1], ARGV[1])")
for transaction, expected in ((True, [2, 5]), (False, [7, 10])):
    plain.script_flush()
    pipeline = plain.pipeline(transaction=transaction)
    add(["python:sum"], [2], client=pipeline)
    add(["python:sum"], [3], client=pipeline)
    assert pipeline.execute() == expected
assert len(plain.time()) == 2
