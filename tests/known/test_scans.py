"""Scans and walks that meet an obstacle."""

import time
from concurrent.futures import ThreadPoolExecutor

from known.lab import Lab
from known.marks import known, promised
from known.wire import Link, Refusal, ask, encode, names, refusals, tally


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


def walk(lab, nodes):
    """Returns the keys that SCAN lists on these nodes."""
    found = set()
    for name in nodes:
        with Link(lab.address(name)) as link:
            cursor = 0
            while cursor != b"0":
                cursor, keys = link.call("SCAN", cursor, "COUNT", 100)
                found.update(key.decode() for key in keys)
    return found


@known("W3a", seconds=15)
def test_a_walk_is_whole_though_it_reaches_a_node_later_than_longest_walk(tmp_path):
    """A client has its list of nodes, and another joins. The client comes to them 5 s after that."""
    keys = names("meter", 400)
    with Lab(tmp_path, {"longest_walk": "2s"}, shards=16) as lab:
        lab.client.load(keys, 10)
        lab.add("write")
        lab.wait_settled()
        assert lab.owned_by("write-3")
        time.sleep(5)
        missed = {*keys} - walk(lab, ["write-1", "write-2"])
        promised(not missed, f"the walk ended normally, and missed {len(missed)} of 400 keys")


@known("W3g", seconds=10)
def test_a_walk_is_whole_though_its_last_node_leaves_before_its_turn(tmp_path):
    """The third node is removed just after the last page of the second. Like node-redis, the client passes it over."""
    keys = names("meter", 600)
    with Lab(tmp_path, shards=16, write=3) as lab:
        lab.client.load(keys, 10)
        found = walk(lab, ["write-1", "write-2"])
        lab.run("remove", "write-3")
        missed = {*keys} - found
        promised(not missed, f"the walk ended normally, and missed {len(missed)} of 600 keys")
