"""Writes a rising number to one key and then to another, and scans both with no pause. Ends with its input.

Usage: scan_race.py GATHERER FIRST_OWNER FIRST_KEY SECOND_OWNER SECOND_KEY, with each node as HOST:PORT. The keys start
with "race:". It prints how many scans found both keys, and those that showed the second key ahead of the first.
"""

import json
import sys
import threading

import redis

ended = threading.Event()
seen = []


def connect(address):
    host, port = address.split(":")
    return redis.Redis(host, int(port), socket_timeout=10, decode_responses=True)


def write(owners):
    number = 0
    while not ended.is_set():
        number += 1
        for key in owners:
            while not ended.is_set():
                try:
                    # With IFNEWER, a write whose outcome was uncertain can't take the key back later.
                    owners[key].execute_command("SET", key, number, "IFNEWER", number)
                    break
                except redis.RedisError as error:
                    if "MOVED" in repr(error).upper():
                        owners[key] = connect(str(error).split()[-1])
                    ended.wait(0.01)


def scan(gatherer, keys):
    while not ended.is_set():
        try:
            reply = gatherer.execute_command("PREFIX", "race:")
        except redis.RedisError:
            ended.wait(0.01)
            continue
        rows = dict(zip(reply[::2], reply[1::2]))
        seen.append([int(rows.get(key, 0)) for key in keys])


def main():
    gatherer, first_owner, first, second_owner, second = sys.argv[1:]
    threads = [threading.Thread(target=write, args=[{first: connect(first_owner), second: connect(second_owner)}])]
    threads += [threading.Thread(target=scan, args=[connect(gatherer), (first, second)]) for _ in range(4)]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    ended.set()
    for thread in threads:
        thread.join()
    print(json.dumps({"whole": sum(map(all, seen)), "torn": [pair for pair in seen if pair[1] > pair[0]]}))


if __name__ == "__main__":
    main()
