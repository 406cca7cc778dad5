"""Runs blocking redis-py for drivers.py. Usage: redis_py.py plain|cluster|backups|impatient HOST PORT"""

import logging
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import redis

WAY, HOST, PORT = sys.argv[1:]
logging.disable()  # 4.3.4 prints a trace for each error.


def text(reply):
    if isinstance(reply, Exception):
        return "-" + " ".join(f"{type(reply).__name__} {reply}".split())
    if isinstance(reply, bytes):
        return reply.decode()
    return "OK" if reply is True else "nil" if reply is None else str(reply)


def filled(pipeline, commands):
    for words in commands:
        pipeline.execute_command(*words)
    return pipeline


def requests():
    for line in sys.stdin:
        mode, *commands = line.rstrip("\n").split("\t")
        yield mode, [command.split() for command in commands]


def answer(replies):
    print(*map(text, replies), sep="\t", flush=True)


def add_one(key, pipeline):
    old = int(pipeline.get(key) or 0)
    pipeline.multi()
    pipeline.set(key, old + 1)


def main():
    options = {}
    if WAY == "backups":
        options["load_balancing_strategy"] = redis.cluster.LoadBalancingStrategy.ROUND_ROBIN_REPLICAS
    if WAY == "impatient":  # The defaults of version 8, less the pause before it sends again.
        options = {"socket_timeout": 5, "retry": redis.retry.Retry(redis.backoff.NoBackoff(), 10)}
    db = (redis.Redis if WAY in ("plain", "impatient") else redis.RedisCluster)(host=HOST, port=int(PORT), **options)
    threads = ThreadPoolExecutor(8)

    def transactor(key):
        if WAY != "plain" and redis.VERSION < (6,):  # Only one node's client has transactions.
            return db.get_node_from_key(key).redis_connection
        return db

    def run(mode, commands):
        if mode == "each":
            calls = [threads.submit(db.execute_command, *words) for words in commands]
            return [call.exception() or call.result() for call in calls]
        if mode == "scan":
            return list(db.scan_iter(commands[0][0]))
        if mode == "watch":
            return [transactor(key).transaction(partial(add_one, key), key)[0] for key, in commands]
        target = transactor(commands[0][1]) if mode == "multi" else db
        return filled(target.pipeline(transaction=mode == "multi"), commands).execute(raise_on_error=False)

    for mode, commands in requests():
        try:
            answer(run(mode, commands))
        except Exception as error:
            answer([error] * len(commands))


if __name__ == "__main__":
    main()
