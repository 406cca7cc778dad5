"""Far more reads of large stored values than a cluster can serve."""

import collections
import random
import selectors
import time
from concurrent.futures import ThreadPoolExecutor

from known.marks import known, promised
from known.sites import Site, connect, meters, must
from known.wire import encode, names


def flood(site, keys, connections, depth, seconds):
    """Each connection keeps `depth` GETs in flight, and reads at full speed. Returns the served and the refused."""
    gets, room, seen = [encode("GET", key) for key in keys], bytearray(1 << 20), collections.Counter()
    links = [connect(site) for _ in range(connections)]
    for link in links:
        must(link, [("CLIENT", "SETINFO", "LIB-NAME", "flood")])
    with selectors.DefaultSelector() as sockets:
        for link in links:
            link.socket.sendall(b"".join(random.choices(gets, k=depth)))
            # The bytes of a value that are still to be skipped, and the part of a line that has come.
            sockets.register(link.socket, selectors.EVENT_READ, [0, b""])
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for ready, _ in sockets.select(0.1):
                length, (at, line), replies = ready.fileobj.recv_into(room), ready.data, 0
                if not length:
                    sockets.unregister(ready.fileobj)
                while at < length and (stop := room.find(b"\n", at, length)) >= 0:
                    line += room[at:stop]
                    is_value = line.startswith(b"$")
                    seen[is_value] += 1
                    at, line, replies = stop + 1 + (int(line[1:]) + 2 if is_value else 0), b"", replies + 1
                ready.data[:] = max(at - length, 0), line + room[at:length]
                ready.fileobj.sendall(b"".join(random.choices(gets, k=replies)))
    for link in links:
        link.__exit__()
    return seen[True], seen[False]


def store(site, keys, size):
    site.client.load(keys, size)
    time.sleep(2)
    site.wait_status(lambda status: status["debt_bytes"] < 1 << 20, 90, "the values to be handed over")


@known("LIM2", seconds=70)
def test_a_surge_of_reads_is_served_in_part(in_memory):
    keys = meters(2000, "block")
    with Site(in_memory, shards=256, write=3) as site:
        store(site, keys, 60_000)
        before, refused = flood(site, keys, connections=4, depth=20, seconds=4)
        assert before > 400 and not refused, "the light load was too much for this machine"
        during, _ = flood(site, keys, connections=400, depth=1000, seconds=15)
        after, _ = flood(site, keys, connections=4, depth=20, seconds=4)
        promised(during / 15 >= min(before, after) / 4 / 4,
                 f"GETs a second: {before // 4} before, {during // 15} in the surge, and {after // 4} afterwards")


@known("LIM3", seconds=80)
def test_status_shows_that_most_reads_are_refused(in_memory):
    keys = names("{m1}:block:", 20)
    with Site(in_memory, shards=256, write=3, memory="1GiB") as site, ThreadPoolExecutor() as background:
        store(site, keys, 240_000)
        surge = background.submit(flood, site, keys, connections=20, depth=500, seconds=35)
        time.sleep(10)
        pages = [time.sleep(2) or site.run("status", check=False).stdout for _ in range(10)]
        served, refused = surge.result()
        assert refused > served, "most reads were served"
        calm = sum(page.startswith("Healthy") and "every role keeps up" in page for page in pages)
        promised(calm <= 5, f"{refused} reads were refused, and {calm} of 10 looks said that every role keeps up")
