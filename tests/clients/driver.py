"""Runs redis-py for stock.Library. Usage: driver.py PROTOCOL OPTIONS"""

import json
import logging
import sys
from functools import cache

import redis
from redis.cluster import ClusterNode, RedisCluster

PROTOCOL = int(sys.argv[1])
OPTIONS = json.loads(sys.argv[2])
CURRENT = redis.VERSION >= (6,)
logging.disable()  # 4.3.4 prints a trace for each redirect.


@cache
def client():
    waits = dict.fromkeys(["socket_timeout", "socket_connect_timeout"], OPTIONS["timeout"])
    extra = {"protocol": PROTOCOL, **waits} if CURRENT else dict(waits)
    if OPTIONS["advised"]:
        extra.update(reinitialize_steps=1, dynamic_startup_nodes=False)
        extra["startup_nodes"] = [
            ClusterNode(host, port, redis_connection=redis.Redis(host, port, password=OPTIONS["password"], **waits))
            for host, port in OPTIONS["seeds"]]
    else:
        extra.update(host=OPTIONS["host"], port=OPTIONS["port"])
    if OPTIONS["backups"]:
        extra["read_from_replicas"] = True
    if OPTIONS["ca"]:
        extra.update(ssl=True, ssl_ca_certs=OPTIONS["ca"])
    return RedisCluster(password=OPTIONS["password"], decode_responses=True, **extra)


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
    return pipeline(commands, target.pipeline(transaction=True))


def pipeline(commands, batch=None, raise_on_error=True):
    batch = client().pipeline() if batch is None else batch
    for words in commands:
        batch.execute_command(*words)
    return batch.execute(raise_on_error)


def outcomes(commands):
    return [str(reply) if isinstance(reply, Exception) else reply for reply in pipeline(commands, raise_on_error=False)]


def each(commands):
    return [call(words) for words in commands]


def scan(pattern):
    return list(client().scan_iter(match=pattern))


WALK = []


def begin_walk(count):
    WALK[:] = [client().scan_iter(count=count)]
    return [next(WALK[0])]


def end_walk(_):
    return list(WALK[0])


OPERATIONS = {operation.__name__: operation
              for operation in (call, multi, pipeline, outcomes, each, scan, begin_walk, end_walk)}

for line in sys.stdin:
    operation, argument = json.loads(line)
    try:
        answer = {"reply": plain(OPERATIONS[operation](argument))}
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        answer = {"error": f"{type(error).__name__}: {error}"}
    print(json.dumps(answer), flush=True)
