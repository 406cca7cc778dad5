"""Scans that meet an obstacle."""

import time
from concurrent.futures import ThreadPoolExecutor

from known.lab import Lab
from known.marks import known, promised
from known.wire import Link, Refusal, ask, encode, refusals, tally


def restart_owner(lab, request_timeout):
    lab.kill("write-1")
    lab.start("write-1", {"request_timeout": request_timeout})
    lab.wait_settled()


@known("H25", seconds=70)
def test_a_scan_of_one_tag_gets_past_many_remembered_deletions_in_the_end(tmp_path):
    """Eight million deleted keys, which remember their versions, lie before a live one.

    A `request_timeout` of 150 ms stands for ten times as many keys under the default."""
    with Lab(tmp_path, {"hand_off_after": "1s"}, shards=1, write=1, merge=1) as lab:
        lab.client.insist([("SET", "{q}live", "v")])
        with Link(lab.address("write-1")) as link:
            for first in range(0, 8_000_000, 1000):
                deletions = b"".join(b"DELIFNEWER {q}%09d 5\r\n" % key for key in range(first, first + 1000))
                link.socket.sendall(b"MULTI\r\n" + deletions + b"EXEC\r\n")
                for _ in range(1002):
                    link.reply()
        lab.await_hand_offs()
        restart_owner(lab, "150ms")

        replies = []
        for _ in range(15):
            replies.append(lab.send("PREFIX", "{q}", "LIMIT", 1))
            time.sleep(1)
        promised([b"{q}live", b"v"] in replies, f"15 scans for one key, a second apart, got {tally(refusals(replies))}")


def retire(owner, meters):
    """Deletes each of these meters' 50 keys, with a version."""
    commands = b"".join(encode("DELIFNEWER", f"{{mXXXXXXXX}}:reg:{number:02}", 1700000000) for number in range(50))
    with Link(owner) as link:
        for start in range(0, len(meters), 40):
            part = meters[start:start + 40]
            link.socket.sendall(b"".join(commands.replace(b"XXXXXXXX", b"%08d" % meter) for meter in part))
            missing = len(part) * 50
            while missing:
                replies = link.file.read1()
                assert replies, "the node closed the connection"
                missing -= replies.count(b"\n")


@known("X1", seconds=65)
def test_a_scan_across_tags_gets_past_many_remembered_deletions_in_the_end(tmp_path):
    """160,000 meters are retired, and ten live keys follow them. A client asks for a first page again and again.

    The 8 million keys and the `request_timeout` of 100 ms stand for 15 times as many under the default."""
    with Lab(tmp_path, {"hand_off_after": "2s", "suspect_after": "30s"}, shards=1, write=1, merge=1, backup=1) as lab:
        owner, live = lab.address("write-1"), [b"{n%d}:kwh" % number for number in range(10)]
        with ThreadPoolExecutor(4) as clients:
            list(clients.map(retire, [owner] * 4, [range(part, 160_000, 4) for part in range(4)]))
        lab.client.insist(("SET", key, "1") for key in live)
        lab.await_hand_offs()
        restart_owner(lab, "100ms")
        lab.client.insist(("GET", key) for key in live)

        waiting = {"RANGE": ("RANGE", "", "", "LIMIT", 10), "SCAN": ("SCAN", 0, "COUNT", 5)}
        replies, deadline = {}, time.monotonic() + 30
        while waiting and time.monotonic() < deadline:
            for name, command in list(waiting.items()):
                replies[name] = ask(owner, *command, timeout=20)
                if not isinstance(replies[name], Refusal):
                    assert name == "SCAN" or replies[name][::2] == live
                    del waiting[name]
            time.sleep(1)
        promised(not waiting, f"{' and '.join(waiting)} were refused for 30 s: {replies}")


@known("R31", seconds=35, strict=True)
def test_pipelined_scans_end_within_the_time_of_one(tmp_path):
    """The controller and a write node are dead. The other gets five scans across shards and a GET, in one pipeline."""
    with Lab(tmp_path) as lab:
        key = lab.owned_by("write-1")[0]
        assert lab.send("SET", key, "1") == "OK"
        lab.kill_together(["control-1", "write-2"])
        time.sleep(1)
        with Link(lab.address("write-1")) as link:
            began = time.monotonic()
            link.send([*(("PREFIX", f"meter{number}", "LIMIT", 10) for number in range(5)), ("GET", key)])
            replies, times = zip(*((link.reply(), round(time.monotonic() - began, 1)) for _ in range(6)))
        assert len(refusals(replies)) == 5 and replies[-1] == b"1", replies
        promised(times[-1] < 10, f"the scans, and the GET behind them, were answered after {times} s: {replies[0]}")
