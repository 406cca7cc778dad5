"""Runs redis-py for stock.Library. Usage: driver.py PROTOCOL OPTIONS"""

import json
import sys
from functools import cache

import redis
from redis.cluster import RedisCluster

PROTOCOL = int(sys.argv[1])
OPTIONS = json.loads(sys.argv[2])
CURRENT = redis.VERSION >= (6,)


@cache
def client():
    extra = {"protocol": PROTOCOL} if CURRENT else {}
    if OPTIONS["backups"]:
        extra["load_balancing_strategy"] = redis.cluster.LoadBalancingStrategy.ROUND_ROBIN_REPLICAS
    if OPTIONS["ca"]:
        extra.update(ssl=True, ssl_ca_certs=OPTIONS["ca"])
    return RedisCluster(OPTIONS["host"], OPTIONS["port"], password=OPTIONS["password"], decode_responses=True, **extra)


def plain(reply):
    """redis-py turns OK into True."""
    if isinstance(reply, list):
        return [plain(item) for item in reply]
    return "OK" if reply is True else reply


def call(words):
    # What set(get=True) passes, so that the old value is returned as it is.
    options = {"get": True} if words[0] == "SET" and "GET" in words[3:] else {}
    return client().execute_command(*words, **options)


def multi(commands):
    # Older versions have transactions only on one node's client.
    target = client() if CURRENT else client().get_node_from_key(commands[0][1]).redis_connection
    transaction = target.pipeline(transaction=True)
    for words in commands:
        transaction.execute_command(*words)
    return transaction.execute()


def scan(pattern):
    return list(client().scan_iter(match=pattern))


WALK = []


def begin_walk(count):
    WALK[:] = [client().scan_iter(count=count)]
    return [next(WALK[0])]


def end_walk(_):
    return list(WALK[0])


OPERATIONS = {"call": call, "multi": multi, "scan": scan, "begin_walk": begin_walk, "end_walk": end_walk}

for line in sys.stdin:
    operation, argument = json.loads(line)
    try:
        answer = {"reply": plain(OPERATIONS[operation](argument))}
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        answer = {"error": f"{type(error).__name__}: {error}"}
    print(json.dumps(answer), flush=True)
