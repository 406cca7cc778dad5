"""An example of a reader of the change feed (docs/feed.md). Usage: outage_dashboard.py GATEWAY_PORT FEED_PORT

In outages.db it keeps the meters that are dark, and a log of all outages. It reads 16 ranges of slots, so that the
others go on while one is held up. It commits its ids together with its rows, so it may be killed at any time.
"""

import sqlite3
import sys
from typing import Any

import redis
import redis.crc


def connect(port: str) -> Any:
    return redis.Redis("127.0.0.1", int(port), decode_responses=True)


cluster, feed = map(connect, sys.argv[1:])
db = sqlite3.connect("outages.db")
db.executescript("""CREATE TABLE IF NOT EXISTS dark (key PRIMARY KEY, slot);
                    CREATE TABLE IF NOT EXISTS outages (key, value);
                    CREATE TABLE IF NOT EXISTS ids (stream PRIMARY KEY, id)""")


def darken(key: str) -> None:
    db.execute("REPLACE INTO dark VALUES (?, ?)", [key, redis.crc.key_slot(key.encode())])


def read_again(first: int, last: int) -> None:
    db.execute("DELETE FROM dark WHERE slot BETWEEN ? AND ?", [first, last])
    for key in cluster.scan_iter("out:*", count=10000):
        if first <= redis.crc.key_slot(key.encode()) <= last:
            darken(key)


ids = dict(db.execute("SELECT * FROM ids"))
if not ids:
    streams = [f"changes:{slot}-{slot + 1023}/out:*" for slot in range(0, 16384, 1024)]
    ids = {stream: feed.xinfo_stream(stream)["last-generated-id"] for stream in streams}
    read_again(0, 16383)
while True:
    db.executemany("REPLACE INTO ids VALUES (?, ?)", ids.items())
    db.commit()
    for stream, entries in feed.xread(ids, block=1000):
        for ids[stream], entry in entries:
            if entry["op"] == "set":
                darken(entry["key"])
                db.execute("INSERT INTO outages VALUES (?, ?)", [entry["key"], entry["value"]])
            elif entry["op"] == "del":
                db.execute("DELETE FROM dark WHERE key = ?", [entry["key"]])
            elif entry["op"] == "gap":
                read_again(*map(int, entry["slots"].split("-")))
