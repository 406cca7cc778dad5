"""80 tasks count through one asyncio client of redis-py until the input ends. It then prints how many counted twice.

Usage: tasks.py HOST PORT [--past-errors]

With that flag it goes on after errors, and then prints each.
"""

import asyncio
import sys

from redis.asyncio.cluster import RedisCluster

OUTLASTED = Exception if "--past-errors" in sys.argv else ()
errors = []


def excess(counted, least, most):
    assert counted >= least, "an acknowledged write is lost"
    return max(0, counted - most)


async def count(db, key, ended):
    sent, twice, left = 0, 0, {}
    while not ended.done():
        sent += 1
        try:
            last = await db.incr(f"{key}{len(left)}")
        except OUTLASTED as error:  # That write may count once or not at all, so later ones need a new key.
            errors.append(repr(error))
            left[f"{key}{len(left)}"], sent = sent, 0
        else:
            twice, sent = twice + excess(last, sent, sent), last
    for old, most in left.items():
        twice += excess(int(await db.get(old) or 0), most - 1, most)
    return twice


async def main():
    db = await RedisCluster(sys.argv[1], int(sys.argv[2]))
    ended = asyncio.ensure_future(asyncio.to_thread(sys.stdin.read))
    print(0, flush=True)
    counts = await asyncio.gather(*(count(db, f"{{m{meter}}}:count", ended) for meter in range(80)))
    print(sum(counts), *errors, sep="\n")


asyncio.run(main())
