"""Sends one INCR of {m}:count through redis-py, at the head of a long pipeline. It prints a line before and after.

Usage: long_pipeline.py HOST PORT large|many
"""

import json
import sys

from redis.cluster import RedisCluster

host, port, way = sys.argv[1:]
db = RedisCluster(host, int(port))
value = b"x" * (1 << 20 if way == "large" else 100)
db.set("{m}:value", value)
pipeline = db.pipeline()
pipeline.incr("{m}:count")
for _ in range(220 if way == "large" else 1_000_000):
    pipeline.get("{m}:value")
    if way == "large":
        pipeline.set("{m}:copy", value)
print(json.dumps("sending"), flush=True)
try:
    print(json.dumps({"reply": pipeline.execute()[0]}))
except Exception as error:
    print(json.dumps({"error": repr(error)[:200]}))
