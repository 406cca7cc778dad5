"""Runs redis-py's asyncio client for stock.Library, as docs/clients.md advises. It knows only `each`.

Usage: async_driver.py RETRIES OPTIONS
"""

import asyncio
import json
import sys

from redis.asyncio.cluster import RedisCluster
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

RETRY = {"retry": Retry(NoBackoff(), 0)} if sys.argv[1] == "off" else {}
OPTIONS = json.loads(sys.argv[2])


async def main():
    db = await RedisCluster(OPTIONS["host"], OPTIONS["port"], reinitialize_steps=0, **RETRY)
    for line in sys.stdin:
        _, commands = json.loads(line)
        replies = await asyncio.gather(*(db.execute_command(*words) for words in commands), return_exceptions=True)
        errors = [repr(reply) for reply in replies if isinstance(reply, Exception)]
        print(json.dumps({"error": errors[0]} if errors else {"reply": replies}), flush=True)


asyncio.run(main())
