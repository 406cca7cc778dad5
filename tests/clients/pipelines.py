"""Runs redis-py's pipelines, and prints what they return. Usage: pipelines.py HOST PORT WAY KEY..."""

import json
import sys

import redis
from redis.backoff import NoBackoff
from redis.cluster import RedisCluster
from redis.retry import Retry

HOST, PORT, WAY, *KEYS = sys.argv[1:]


def lose_next_reply():
    """The reply arrives, so its command has been applied, but the library times out."""
    read = redis.Connection.read_response

    def lose(connection, *arguments, **options):
        reply = read(connection, *arguments, **options)
        if reply not in (1, [1]):
            return reply
        redis.Connection.read_response = read
        connection.disconnect()
        raise redis.TimeoutError("the reply was lost")

    redis.Connection.read_response = lose


if WAY == "defaults":
    pipeline = RedisCluster(HOST, int(PORT)).pipeline()
else:
    db = RedisCluster(HOST, int(PORT), retry=Retry(NoBackoff(), 0))
    target = db.get_node_from_key(KEYS[0]).redis_connection if WAY == "node" else db
    target.get(KEYS[0])
    pipeline = target.pipeline(transaction=WAY == "transaction")
    lose_next_reply()
for key in KEYS:
    pipeline.execute_command("INCR", key)
try:
    print(json.dumps({"replies": pipeline.execute()}))
except redis.RedisError as error:
    print(json.dumps({"error": f"{type(error).__name__}: {error}"}))
