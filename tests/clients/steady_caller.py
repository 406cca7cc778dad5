"""Makes one kind of large call again and again, through an outage. Usage: steady_caller.py HOST PORT WAY

It prints "served" and "refused" when those first happen, and "recovered" once twelve calls in a row have succeeded.
"""

import asyncio
import itertools
import sys
import time

import redis
import redis.asyncio

HOST, PORT, WAY = sys.argv[1], int(sys.argv[2]), sys.argv[3]
TIMEOUTS = {"socket_timeout": 7, "socket_connect_timeout": 7}
VALUE = b"x" * 3000


def large_value():
    db = redis.RedisCluster(HOST, PORT, reinitialize_steps=1, **TIMEOUTS)
    return lambda: db.set(WAY, VALUE * 3000)


def scan():
    node = redis.RedisCluster(HOST, PORT, reinitialize_steps=1, **TIMEOUTS).get_node_from_key(WAY).redis_connection
    return lambda: node.pipeline(transaction=False).set(WAY, VALUE).execute_command("PREFIX", "absent").execute()


def pool_of_two():
    """It takes its connections in turn, so a write that gets -ASK on one is repeated on the other."""
    run, keys = asyncio.new_event_loop().run_until_complete, itertools.count()
    db = redis.asyncio.RedisCluster(HOST, PORT, reinitialize_steps=0, **TIMEOUTS)

    async def fill_pool():
        await db.initialize()
        await asyncio.gather(db.get(WAY), db.get(WAY))

    run(fill_pool())
    return lambda: run(db.pipeline().set(WAY, VALUE).set(next(keys), VALUE).execute())


def outcome(call):
    time.sleep(0.1)
    try:
        call()
    except redis.RedisError as error:
        return "refused" if "CLUSTERDOWN" in str(error) else "failed"
    return "served"


CALL = {"large_value": large_value, "scan": scan, "pool_of_two": pool_of_two}[WAY]()
for word, wanted in (("served", ["served"]), ("refused", ["refused"]), ("recovered", ["served"] * 12)):
    while not all(outcome(CALL) == each for each in wanted):
        pass
    print(word, flush=True)
