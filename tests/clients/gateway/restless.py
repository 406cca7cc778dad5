"""A service in redis-py's asyncio client, for test_innocence.py. Usage: restless.py HOST PORT TIMEOUT KEYS

It raises random counters until it is killed. It cancels calls, drops its pool, and lets its library send again what
has timed out. Each line that it prints is a time, a call's number, and "begin" with keys, or "end" with their outcomes.
"""

import asyncio
import itertools
import random
import sys
import time

import redis.asyncio
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

HOST, PORT, TIMEOUT, KEYS = sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), int(sys.argv[4])
NUMBERS = itertools.count()


def record(*fields):
    print(time.monotonic(), *fields, sep="\t", flush=True)


def any_keys(count):
    return [f"{{m{number % 256}}}:{number}" for number in random.sample(range(KEYS), count)]


async def raise_counters(db, keys):
    number, outcomes = next(NUMBERS), ["lost"] * len(keys)
    record(number, "begin", *keys)
    try:
        pipeline = db.pipeline(transaction=False)
        for key in keys:
            pipeline.incr(key)
        outcomes = [reply if isinstance(reply, Exception) else "ok" for reply in await pipeline.execute(False)]
    except (redis.TimeoutError, redis.ConnectionError):
        pass
    finally:
        record(number, "end", *outcomes)
    if outcomes != ["ok"] * len(keys):
        raise redis.RedisError


async def handle(db):
    """The first call that fails cancels the others."""
    async with asyncio.TaskGroup() as group:
        group.create_task(raise_counters(db, ["requests"]))
        group.create_task(raise_counters(db, any_keys(1)))
        group.create_task(raise_counters(db, any_keys(5)))
        group.create_task(db.get(any_keys(1)[0]))


async def serve():
    while True:
        async with redis.asyncio.Redis(host=HOST, port=PORT, socket_timeout=TIMEOUT, retry=Retry(NoBackoff(), 3)) as db:
            for _ in range(30):
                request = asyncio.create_task(handle(db))
                if random.random() < 0.1:  # The visitor leaves.
                    for _ in range(random.randrange(4, 12)):
                        await asyncio.sleep(0)
                    request.cancel()
                await asyncio.gather(request, return_exceptions=True)
                await asyncio.sleep(0.03)


async def main():
    await asyncio.gather(serve(), serve())


asyncio.run(main())
