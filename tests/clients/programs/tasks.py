"""80 tasks count through one asyncio client of redis-py until the input ends. It then prints how many counted twice.

Usage: tasks.py HOST PORT [--past-errors]
"""

import asyncio
import contextlib
import sys

from redis.asyncio.cluster import RedisCluster

PASSED_OVER = [Exception] if "--past-errors" in sys.argv else []


async def count(db, key, ended):
    sent = twice = 0
    while not ended.done():
        sent += 1
        with contextlib.suppress(*PASSED_OVER):  # A write that fails may count once.
            last = await db.incr(key)
            twice, sent = twice + max(0, last - sent), last
    return twice


async def main():
    db = await RedisCluster(sys.argv[1], int(sys.argv[2]))
    ended = asyncio.ensure_future(asyncio.to_thread(sys.stdin.read))
    print(0, flush=True)
    print(sum(await asyncio.gather(*(count(db, f"{{m{meter}}}:count", ended) for meter in range(80)))))


asyncio.run(main())
