"""For each line of input, writes to 16 slots through redis-py and prints what failed, in JSON.

Usage: sender.py HOST PORT
"""

import json
import logging
import sys
from collections import Counter

import redis

logging.disable()
sys.unraisablehook = lambda _: None
host, port = sys.argv[1:]
db = redis.RedisCluster(host, int(port))

for _ in sys.stdin:
    errors = Counter()
    for key in (f"{{m{meter}}}:reading" for meter in range(16)):
        try:
            db.set(key, 1)
        except Exception as error:
            errors[f"redis-py {redis.__version__}: {type(error).__name__}: {error}"] += 1
    print(json.dumps(errors), flush=True)
