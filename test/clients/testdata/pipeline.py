"""Sends the pipeline of resent_test.go, with redis-py's default settings for retries."""
import os
import sys

import redis

mode, first_id, second_id = sys.argv[1:]
host, port = os.environ["HOLDFAST_NODES"].split(":")


def give_name(connection):
    """Does what redis-py does by itself from version 5 on, or undoes it."""
    connection.send_command("CLIENT", "SETINFO", "LIB-NAME", "redis-py" if mode == "named-cluster" else "")
    connection.read_response()


if mode == "plain":
    pipeline = redis.Redis(host, int(port)).pipeline(transaction=False)
else:
    pipeline = redis.RedisCluster(host, int(port), redis_connect_func=give_name).pipeline()
pipeline.execute_command("ONCE", first_id, "SET", "k", "old".ljust(1 << 20, "."))
pipeline.execute_command("ONCE", second_id, "SET", "k", "new")
pipeline.incr("last")
try:
    print(pipeline.execute())
except redis.RedisError as error:
    print(type(error).__name__, str(error)[-200:])
