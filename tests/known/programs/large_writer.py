"""Sets one key to 9 MB on one connection, again and again. Each line of input gets the error of the latest call."""

import json
import select
import sys

from redis.cluster import RedisCluster
from redis.exceptions import RedisError

db = RedisCluster(sys.argv[1], int(sys.argv[2]), reinitialize_steps=1, socket_timeout=7, socket_connect_timeout=7)
while True:
    try:
        db.set("large", b"x" * 9_000_000)
        error = ""
    except RedisError as refusal:
        error = str(refusal)
    if select.select([sys.stdin], [], [], 0.3)[0]:
        if not sys.stdin.readline():
            break
        print(json.dumps(error), flush=True)
