"""Adds one to k with redis-py's cluster client, and waits between its GET and its EXEC. Usage: HOST PORT"""

import sys

import redis

db = redis.RedisCluster(host=sys.argv[1], port=int(sys.argv[2]), reinitialize_steps=1)


def add_one(pipeline):
    value = int(pipeline.get("k"))
    print("read", flush=True)
    sys.stdin.readline()
    pipeline.multi()
    pipeline.set("k", value + 1)


db.transaction(add_one, "k")
