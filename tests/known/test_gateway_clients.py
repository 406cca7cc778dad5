"""Innocent clients that a gateway closes, slows or misleads."""

import contextlib
import shutil
import statistics
import subprocess
import threading
import time

from known.marks import known, promised
from known.sites import Site, connect, must, stand_still
from known.wire import MIB, Link, names, refusals
from ops.gateways import by_hand
from support.needs import need


@known("GATE8", seconds=15)
def test_a_short_outage_does_not_close_a_pipeline(in_memory):
    commands = [("GET", "absent")] + [(name, "{a}:n") for _ in range(15_000) for name in ("INCR", "GET")]

    def send():
        with contextlib.suppress(ConnectionError):
            link.send(commands)

    with Site(in_memory, shards=64) as site, connect(site) as link:
        threading.Thread(target=send, daemon=True).start()
        replies, began = [link.reply()], time.monotonic()
        stalls = [threading.Thread(target=stand_still, args=(node["pid"], 4)) for node in site.nodes("write")]
        for stall in stalls:
            stall.start()
        with contextlib.suppress(ConnectionError):
            while len(replies) < len(commands):
                replies.append(link.reply())
        assert time.monotonic() - began > 1, "the pipeline ended too soon"
        for stall in stalls:
            stall.join()
        promised(len(replies) == len(commands), f"it was closed after {len(replies)} of {len(commands)} replies")
        assert not refusals(replies)


@known("GATE10", seconds=20)
def test_an_idle_gateway_with_little_memory_keeps_a_watch(in_memory):
    with Site(in_memory) as site, by_hand(site) as gateway:
        assert gateway.start("--memory=128MiB", "--threads=4")[0] == 0
        with Link(gateway.address) as link:
            assert link.call("WATCH", *names("{site}:meter:", 200)) == "OK"
            time.sleep(13)
            try:
                reply = link.pipeline([("MULTI",), ("SET", "{site}:sum", 1), ("EXEC",)])[-1]
            except ConnectionError:
                reply = None
        promised(reply is not None, "after 13 s the watch or its connection was gone")
        assert reply == ["OK"]


def median_write_ms(link):
    waits = []
    for key in names("other", 600):
        sent = time.monotonic()
        assert link.call("SET", key, 1) == "OK"
        waits.append(time.monotonic() - sent)
    return 1000 * statistics.median(waits)


@known("GATE13", seconds=15)
def test_unread_replies_do_not_slow_other_clients(in_memory):
    with Site(in_memory, shards=64) as site, connect(site) as slow, connect(site) as other:
        must(other, [("SET", "large", "x" * MIB)])
        before = median_write_ms(other)
        must(slow, [("CLIENT", "SETINFO", "LIB-NAME", "redis-py")])
        slow.send([("SET", key, 1) for key in names("load", 60_000)] + [("GET", "large")] * 200)
        time.sleep(3)
        beside = median_write_ms(other)
        promised(beside <= max(3 * before, before + 2), f"the median write went from {before:.2f} to {beside:.2f} ms")


PHP = """
$store = new Redis();
$store->connect('127.0.0.1', (int)$argv[1]);
try {
  $replies = $store->pipeline()->multi()->incr('k')->exec()->exec();
  if ($replies === false || $replies[0] === false || $store->getLastError()) echo 'told';
} catch (RedisException $error) {
  echo 'told';
}
"""


@known("CN4", seconds=10)
def test_phpredis_learns_that_its_transaction_was_refused(in_memory):
    need(shutil.which("php"), "php-cli and php-redis")
    with Site(in_memory) as site:
        site.kill("gateway-1")
        site.up()  # It refuses writes for a while after a crash.
        told = subprocess.check_output(["php", "-r", PHP, str(site.port)], text=True)
        with connect(site) as link:
            promised(told or must(link, [("GET", "k")]) == [b"1"], "a write was dropped with no error")
