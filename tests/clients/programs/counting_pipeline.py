"""Adds one to each key in a pipeline of redis-py, and prints the outcome.

Usage: counting_pipeline.py HOST PORT KEY...
"""

import sys

import redis

host, port, *keys = sys.argv[1:]
pipeline = redis.RedisCluster(host, int(port)).pipeline()
for key in keys:
    pipeline.execute_command("INCR", key)
try:
    print(pipeline.execute())
except redis.RedisError as error:
    print(error)
