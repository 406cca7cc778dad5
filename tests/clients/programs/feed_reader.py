"""Prints the first change that redis-py gets from a feed. Usage: feed_reader.py PROTOCOL PORT PASSWORD ID"""

import sys

import redis

PROTOCOL, PORT, PASSWORD, last = sys.argv[1:]
client = redis.Redis("127.0.0.1", int(PORT), password=PASSWORD, protocol=int(PROTOCOL), decode_responses=True)
fields = {}
while fields.get("op") != "set":
    reply = client.xread({"changes": last}, count=1, block=0)
    (last, fields), = reply["changes"][0] if PROTOCOL == "3" else reply[0][1]
print(*(word for field in fields.items() for word in field))
