"""Connects with the settings that docs/clients.md gives, and serves the requests of settings_test.go, one on each line."""

import os
import socket
import sys

import redis
from redis.cluster import ClusterNode

_, mode, *addresses = sys.argv[1:]
nodes = [(host, int(port)) for host, port in (address.split(":") for address in addresses)]
password = os.environ["HOLDFAST_PASSWORD"]

probes = {socket.TCP_KEEPIDLE: 3, socket.TCP_KEEPINTVL: 1, socket.TCP_KEEPCNT: 3}
options = dict(password=password, socket_timeout=3.5, socket_connect_timeout=1, socket_keepalive=True, socket_keepalive_options=probes)
plain = redis.Redis(*nodes[0], **options)
cluster = redis.RedisCluster(startup_nodes=[ClusterNode(*node) for node in nodes], dynamic_startup_nodes=False, **options)

if mode == "subscriber":
    subscriber, last = plain.pubsub(ignore_subscribe_messages=True), 0
    subscriber.subscribe("news")
    for _ in sys.stdin:
        try:
            while message := subscriber.get_message():
                last = int(message["data"])
        except (redis.ConnectionError, redis.TimeoutError):
            pass  # the next call connects and subscribes again
        print(last, flush=True)

client = plain if mode == "plain" else cluster
for line in sys.stdin:
    request_id, key = line.split()
    try:
        print(client.execute_command("ONCE", request_id, "INCR", key), flush=True)
    except Exception as error:
        print(repr(error), flush=True)
