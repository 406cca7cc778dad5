#!/usr/bin/python3
"""Grows and shrinks each role of a local cluster under load, prints each figure beside its goal, and draws the plots.

    benchmarks/scenarios.py --dir /srv/scratch                    every scenario of journal/details/resizing.md
    benchmarks/scenarios.py --dir /srv/scratch --scenarios debt --surge-seconds 120 --out /srv/scratch/trial
    benchmarks/scenarios.py --redraw                              only the plots, from benchmarks/results
"""

import argparse
import contextlib
import json
import math
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from itertools import groupby
from pathlib import Path
from statistics import fmean

import redis
from redis.crc import key_slot

from rig import ROOT, Json, Rig, core_list, running
from rivals import short_of_cpu
from timelines import MIB, Record, errors, node_of, nodes_of, p99_ms, rates, seconds_of

Options = argparse.Namespace
SHARDS = 64
KEYS_PER_METER = 50
# The generator's two parts have different keys, and each takes half of --meters and --rate.
FIRST_PART, SECOND_PART = "--part 1/2", "--part 2/2"
ONLY_PRELOAD = "--ops get --rate 100 --duration 1s --no-read-back"
STORED_BYTES_PER_LARGE_METER = 430_000


def only_moved(record: Record, report: Json, *allowed: str) -> None:
    seen = errors(report)
    record.figure("Errors", " and ".join(("MOVED", *allowed)) + " only", str(dict(seen) or "none"),
                  set(seen) <= {"MOVED", *allowed})
    record.figure("Wrong answers, with every copy read back", "0", str(report["wrong"]), report["ok"])


def add_debts(record: Record, rig: Rig) -> None:
    record.add_status("debt, MiB: write nodes", rig, lambda sample: sample["debt_bytes"] / MIB)
    record.add_status("debt, MiB: merge nodes", rig, lambda sample: sample["merge_debt_bytes"] / MIB)


def unevenness(sample: Json) -> float:
    loads = [node["writes_per_second"] for node in nodes_of(sample, "write")]
    return float(max(loads) / max(fmean(loads), 1))


def add_owners(record: Record, rig: Rig) -> None:
    for name in ("write-1", "write-2", "write-3"):
        record.add_status(f"thousand writes/s: {name}", rig,
                          lambda sample: node_of(sample, name)["writes_per_second"] / 1e3)


def longest_pause(record: Record, report: Json, when: str, start: float, end: float) -> None:
    pause = max(second["longest_pause_ms"] for second in seconds_of(report, start, end))
    record.figure(f"Longest pause of a slot's writes, {when}", "50 ms", f"{pause:.0f} ms", pause <= 50)


def share_after(record: Record, rig: Rig, name: str, added: float, write_nodes: int) -> None:
    shared = rig.first(added, lambda sample: node_of(sample, name)["writes_per_second"]
                       >= 0.9 * sample["writes_per_second"] / write_nodes > 0, added + 15) - added
    record.figure("A new write node carries 90% of its share after", "10 s", f"{shared:.1f} s", shared <= 10)


def resize(options: Options) -> Record:
    record = Record("Add and remove a node of each role")
    roles = ("write", "merge", "backup")
    first_at, step = 30, 15
    with running(options, dict.fromkeys(roles, 2), dict.fromkeys(roles, 3), {"top_bytes": "256MiB"}) as rig:
        rig.load("meters", f"--meters 100k {ONLY_PRELOAD}")()
        finish = rig.load("meters", f"{rig.begin()} --rate {options.resize_rate} --duration {first_at + 6 * step}s "
                          "--expect-backups 2 --threads 2")
        for turn, role in enumerate(roles):
            rig.at(first_at + 2 * turn * step, f"add a {role} node")
            rig.add(role)
            began = rig.at(first_at + (2 * turn + 1) * step, f"remove a {role} node")
            rig.cluster.run("remove", f"{role}-1")
            record.figure(f"Removing a {role} node takes", "", f"{rig.now() - began:.1f} s")
        report = finish()

        share_after(record, rig, "write-3", first_at, 3)
        copied = sum(node["copied_bytes"] for node in rig.between(0, first_at + 2 * step)[-1]["nodes"])
        record.figure("Deep files moved for write nodes", "none", f"{copied} bytes", copied == 0)
        longest_pause(record, report, "while nothing moves", first_at - step, first_at)
        for when, event in rig.events:
            longest_pause(record, report, event, when, int(when) + step)
        only_moved(record, report)
        record.add_load(report, rig)
        add_owners(record, rig)
        add_debts(record, rig)
    return record


def hot_meters(options: Options) -> Record:
    record = Record("Four hot meters on three write nodes")
    hot_at, end = 10, 70
    with running(options, {"write": 3, "merge": 2, "backup": 2}, {}, {}) as rig:
        start = rig.begin()
        finish = rig.load("meters", f"{start} {FIRST_PART} --meters 4000 --rate 30k --duration {end}s --threads 1")
        rig.at(hot_at, "four meters turn hot")
        # The generator has one write of a key in flight, so a closed loop is the most that one meter can get.
        finish_hot = rig.load("hot", f"{SECOND_PART} --meters 8 --ops set --connections 3 --depth 40 --threads 1 "
                              f"--duration {end - hot_at}s")
        report, hot = finish(), finish_hot()

        late = rig.between(end - 30, end)
        before, after = max(map(unevenness, rig.between(hot_at, hot_at + 10))), fmean(map(unevenness, late))
        # A meter can't be split, so some node has two of the four.
        hot_rate = fmean(rates(hot, end - hot_at - 30, end - hot_at))
        best = max(1, 1.5 * hot_rate / (hot_rate + fmean(rates(report, end - 30, end))))
        record.figure("Busiest node against the mean", f"near the best, {best:.2f}", f"{before:.2f}, then {after:.2f}",
                      after < min(before, best + 0.15))
        # The hot rate follows the disk's latency, so further moves are in order. Moving back is not.
        hottest = max(nodes_of(late[-1], "write"), key=lambda node: float(node["writes_per_second"]))["name"]
        owned = [count for count, _ in groupby(node_of(sample, hottest)["shards"] for sample in rig.between(0, end))]
        record.figure("Shards of the busiest node, over time", "never up again", str(owned),
                      owned == sorted(owned, reverse=True))
        tags = sorted(entry["tag"] for entry in late[-1]["hottest_tags"][:4])
        record.figure("The hottest meters in status", "m00000004 to 7", " ".join(tags),
                      tags == [f"m{meter:08}" for meter in range(4, 8)])
        longest_pause(record, hot, "of a hot meter", 0, end)
        only_moved(record, report)
        record.add_load(report, rig)
        add_owners(record, rig)
        add_debts(record, rig)
    return record


def load_small_tree(rig: Rig, options: Options) -> str:
    """Returns the flags of a load on the first part's keys."""
    rig.load("meters", f"{FIRST_PART} --meters {2 * options.debt_meters} {ONLY_PRELOAD}")()
    return "--threads 1 --ops set=98,del=2 --expect-backups 2"


def slow_down(rig: Rig, name: str, bytes_per_second: int) -> None:
    rig.cluster.wait_status(lambda status: status["merge_debt_bytes"] == 0)
    rig.cluster.kill(name)
    rig.start(name, {"merge_bytes_per_second": bytes_per_second})
    rig.cluster.wait_healthy(timeout=180)


DEBT_LIMIT = 256 * MIB
LOG_LIMIT = 6 * DEBT_LIMIT
DEBT_SETTINGS = {"debt_limit_bytes": DEBT_LIMIT, "top_bytes": "64MiB", "memtable_bytes": "64MiB",
                 "cache_bytes": "64MiB", "log_segment_bytes": "16MiB"}


def debt(options: Options) -> Record:
    record = Record("Compaction debt: a surge of over twice the drain rate, then more merge nodes")
    surge_at = 40
    second_at = surge_at + options.surge_seconds
    third_at = second_at + options.settle_seconds
    end = third_at + options.settle_seconds
    with running(options, {"write": 2, "merge": 1, "backup": 2}, {"merge": 6}, DEBT_SETTINGS) as rig, \
            contextlib.ExitStack() as stack:
        rig.load("readers", f"{SECOND_PART} --meters 4000 {ONLY_PRELOAD}")()
        writes = load_small_tree(rig, options)
        rig.cluster.wait_status(lambda status: status["merge_debt_bytes"] == 0)
        stack.enter_context(short_of_cpu(rig.cluster, options.merging_cores, options.rivals, end + 60))
        timing = f"{rig.begin()} --duration {end}s"
        finish = rig.load("meters", f"{timing} {writes} --rate {2 * options.debt_rate / 3.3} --surge contiguous "
                          f"--hot-share 1 --surge-factor 3.3 --surge-start {surge_at}s --surge-length {end}s")
        # Replies come in order, so readers that must not wait behind slowed writes have their own connections.
        finish_reads = rig.load("readers", f"{timing} --threads 1 --ops get --rate 4000")
        rig.at(surge_at, "surge")
        added = rig.at(second_at, "second merge node")
        name = rig.add("merge")
        # Smaller hand-offs cost more to merge, so a normal debt takes well over the offered rate's worth of them.
        rig.at(third_at, "four more")
        for _ in range(4):
            rig.add("merge")
        report, reads = finish(), finish_reads()

        slowed = rig.first(surge_at, lambda sample: any(node["throttling"] for node in sample["nodes"]), second_at)
        refused = rig.first(surge_at, lambda sample: sample["refused_writes_per_second"] > 0, second_at)
        record.figure("Absorbs, slows, refuses", "in that order",
                      f"slows after {slowed - surge_at:.0f} s, refuses after {refused - surge_at:.0f} s",
                      surge_at + 1 < slowed < refused < math.inf)
        settled = math.ceil(min(refused, second_at - 1))
        drain = fmean(rates(report, settled, second_at))
        record.figure("Offered against drained", "2 times or more",
                      f"{options.debt_rate / drain:.2f} ({drain:.0f} writes/s)", options.debt_rate >= 2 * drain)
        low, high = (extreme(rates(report, settled, second_at)) / drain - 1 for extreme in (min, max))
        record.figure("Each second against the mean, from the first refusal", "within 20%",
                      f"{low:+.0%} to {high:+.0%}", max(-low, high) <= 0.2)
        for kind in ("read", "backup_read"):
            calm, surging = p99_ms(reads, kind, 5, surge_at), p99_ms(reads, kind, surge_at, second_at)
            record.figure(f"{kind.replace('_', ' ').capitalize()} p99 against calm", "3 times",
                          f"{surging / calm:.2f} ({calm:.1f} to {surging:.1f} ms)", surging <= 3 * calm)
        surge = rig.between(surge_at, second_at)
        for what, role, name_of_field in [("debt", "write", "debt_bytes"), ("memory", "write", "resident_bytes"),
                                          ("log", "write", "log_bytes"), ("memory", "merge", "resident_bytes"),
                                          ("files", "merge", "deep_bytes"), ("memory", "backup", "resident_bytes")]:
            sizes = [max(node[name_of_field] for node in nodes_of(sample, role)) // MIB for sample in surge]
            early, late = max(sizes[:len(sizes) // 2]), max(sizes[len(sizes) // 2:])
            limit = {"debt": DEBT_LIMIT // MIB, "log": LOG_LIMIT // MIB}.get(what)
            record.figure(f"Peak {what} of a {role} node, in each half of the surge",
                          f"{limit} MiB" if limit else "level", f"{early}, {late} MiB",
                          max(early, late) <= limit if limit else late <= 1.2 * early)
        blamed = fmean(sample["add_role"] == "merge" for sample in rig.between(settled, second_at))
        record.figure("Status says to add merge nodes", "throughout", f"{blamed:.0%} of the time", blamed > 0.99)

        risen = next((second + 1 - added for second in range(second_at, third_at)
                      if rates(report, second, second + 1)[0] > 1.3 * drain), math.inf)
        helped = rig.first(added, lambda sample: node_of(sample, name)["hand_offs_installed"] > 0, third_at)
        lacking = node_of(rig.between(min(helped, third_at), end)[0], name)["missing_bytes"] // MIB
        record.figure("The rate is up by 30% after adding a merge node", "10 s", f"{risen:.0f} s", risen <= 10)
        record.figure("Old files that it lacks at its first hand-off", "some", f"{lacking} MiB", lacking > 0)
        doubled = fmean(rates(report, (second_at + third_at) / 2, third_at))
        record.figure("Drain rate of two merge nodes against one", "1.8 times",
                      f"{doubled / drain:.2f} ({doubled:.0f} writes/s)", doubled >= 1.8 * drain)
        calm, last = (fmean(sample["debt_bytes"] / MIB for sample in rig.between(stop - 15, stop))
                      for stop in (surge_at, end))
        record.figure("Debt with six, against calm", "within 25%", f"{last:.0f} against {calm:.0f} MiB",
                      last < 1.25 * calm)
        only_moved(record, report, "OVERLOADED")

        record.add_load(report, rig)
        record.series.pop("p99, ms: writes")  # With over 1% refused it has no value.
        for kind, label in [("read", "reads"), ("backup_read", "backup reads")]:
            record.add(f"p99, ms: {label}", [second[kind]["p99_ms"] for second in reads["timeline"]])
        record.add("p99, ms: writes, if none is refused", [second["write"]["p99_ms"] for second in report["timeline"]])
        add_debts(record, rig)
        record.add_status("disk, MiB: deep files", rig, lambda sample: sample["deep_bytes"] / MIB)
    return record


def slow_merger(options: Options) -> Record:
    record = Record("One slow merge node among three")
    end = 150
    with running(options, {"write": 2, "merge": 3, "backup": 2}, {}, DEBT_SETTINGS) as rig:
        writes = load_small_tree(rig, options)
        slow_down(rig, "merge-1", 2 * MIB)
        finish = rig.load("meters", f"{rig.begin()} --duration {end}s {writes} --rate {2 * options.debt_rate}")
        rig.at(0, "load")
        report = finish()

        shards = [node_of(sample, "merge-1")["shards"] for sample in rig.between(0, end)]
        relieved = rig.first(0, lambda sample: node_of(sample, "merge-1")["shards"] < shards[0], end)
        record.figure("Shards of the slow node", "fall", f"{shards[0]}, then {shards[-1]}; from {relieved:.0f} s on",
                      shards[-1] < shards[0])
        for what, start in [("Worst second", 1), ("Worst of the last 30 s", end - 30)]:
            record.figure(f"{what}, against the offered rate", "",
                          f"{min(rates(report, start, end)) / options.debt_rate:.0%}")
        only_moved(record, report, "OVERLOADED")
        record.add_load(report, rig)
        add_debts(record, rig)
        record.add_status("shards: merge-1", rig, lambda sample: node_of(sample, "merge-1")["shards"])
    return record


def disk_bytes_per_second(folder: Path) -> float:
    began = time.monotonic()
    subprocess.run(["dd", "if=/dev/zero", f"of={folder}/probe", "bs=4M", "count=512", "oflag=direct",
                    "conv=fdatasync", "status=none"], check=True)
    (folder / "probe").unlink()
    return 2048 * MIB / (time.monotonic() - began)


def ask_directly(rig: Rig, name: str, meters: int, until: float) -> list[tuple[float, int]]:
    """Asks a backup for a second-part meter of each shard, until it answers all. Returns how many it did, and when."""
    tags = [f"{{m{meter:08}}}" for meter in range(min(meters, 8000)) if meter // 4 % 2]
    probes = {key_slot(tag.encode()) * SHARDS // 16384: tag for tag in tags}.values()
    node = rig.cluster.node(name)
    counts: list[tuple[float, int]] = []
    with redis.Redis(node["host"], node["port"]) as client:
        while rig.now() < until and not (counts and counts[-1][1] == SHARDS):
            pipeline = client.pipeline(transaction=False)
            pipeline.readonly()
            for tag in probes:
                pipeline.exists(*(f"{tag}:reg:{index:02}" for index in range(KEYS_PER_METER)))
            answers = [answer for answer in pipeline.execute(raise_on_error=False)[1:] if isinstance(answer, int)]
            if set(answers) - {KEYS_PER_METER}:
                sys.exit(f"{name} answered from a half-built shard: {answers}")
            counts.append((rig.now(), len(answers)))
            time.sleep(0.25)
    return counts


def replace_backup(rig: Rig, name: str, when: float) -> float:
    rig.at(when, "replace a backup")
    rig.cluster.kill(name)
    folder = Path(rig.cluster.node(name)["data_dir"])
    # Deleting takes a while, and meanwhile merge nodes would stand in and need room for a third copy.
    ruin = folder.rename(folder.with_name(f"destroyed-at-{when}"))
    rig.start(name)
    began = rig.now()
    threading.Thread(target=shutil.rmtree, args=[ruin]).start()
    return began


def judge_progress(record: Record, shown: list[tuple[float, Json]], answered: list[tuple[float, int]]) -> None:
    """`shown` has a copy's entries in status, and `answered` is from ask_directly."""
    ended = shown[-1][0]
    for progress in (0.25, 0.5, 0.75):
        when, copy = next(entry for entry in shown if entry[1]["progress"] >= progress)
        left = copy["seconds_left"] or math.inf
        record.figure(f"Time left at {progress:.0%}, by status and in fact", "within 25%, or 2 s",
                      f"{left} and {ended - when:.0f} s", abs(left - (ended - when)) <= max(2, (ended - when) / 4))
        count = next((count for at, count in answered if at >= when), SHARDS)
        record.figure("Shards that it answers for then, and whole by status", "",
                      f"{count} and {SHARDS - copy['shards_left']}")
    delay = max(next((at for at, count in answered if count >= SHARDS - copy["shards_left"]), math.inf) - when
                for when, copy in shown)
    record.figure("Longest that answers trail the whole shards", "1 s", f"{max(delay, 0):.1f} s", delay <= 1)


def catch_up(options: Options, backups: int, gigabytes: float) -> Record:
    record = Record(f"Backup catch-up: {'the only backup' if backups == 1 else 'one of two backups'}")
    meters = round(2e9 * gigabytes / STORED_BYTES_PER_LARGE_METER)
    span = 20 + round(gigabytes * 1e3 / options.least_copy_mb)
    first_at = 50
    second_at, end = first_at + span, first_at + 2 * span
    name = "backup-1"
    settings = {"top_bytes": "256MiB"}
    with running(options, {"write": 3, "merge": 3, "backup": backups}, {"write": 4}, settings) as rig:
        rig.load("history", f"{SECOND_PART} --mix large --meters {meters} --threads 2 {ONLY_PRELOAD}")()
        rig.load("meters", f"{FIRST_PART} --meters 40k {ONLY_PRELOAD}")()
        rig.cluster.wait_status(lambda status: status["healthy"] and status["merge_debt_bytes"] == 0, timeout=600)
        disk = disk_bytes_per_second(options.dir)
        finish = rig.load("meters", f"{rig.begin()} --duration {end}s --rate {2 * options.catch_up_rate} --threads 2 "
                          f"--ops set=98,del=2 --expect-backups {backups}")

        def whole(sample: Json) -> bool:
            return bool(sample["shards"]["fully_copied"] == SHARDS and node_of(sample, name)["state"] == "up")

        began = replace_backup(rig, name, first_at)
        answered = ask_directly(rig, name, meters, second_at)
        done = rig.first(began + 1, whole, second_at)
        if done == math.inf:
            sys.exit(f"the copy did not end within {span} s; give a lower --least-copy-mb")
        size = node_of(rig.between(done, second_at)[0], name)["deep_bytes"]

        again = replace_backup(rig, name, second_at)
        joined = rig.at(again + 3, "add a write node")
        newcomer = rig.add("write")
        restarts = []
        for share, victim in [(0.3, name), (0.6, "backup-2" if backups > 1 else "merge-1")]:
            rig.first(rig.now() + 1, lambda sample: node_of(sample, name)["deep_bytes"] > share * size, end)
            restarts.append(rig.at(0, f"restart {victim}"))
            rig.cluster.kill(victim)
            rig.start(victim)
        done_again = rig.first(rig.now() + 1, whole, end)
        report = finish()
        history = rig.load("history", f"--verify-only --threads 2 --expect-backups {backups}")()

        copy_rate = size / (done - began)
        record.figure("Copied", "", f"{size / 1e9:.1f} GB in {done - began:.0f} s, {copy_rate / 1e6:.0f} MB/s")
        live = fmean(second["disk_bytes"] for second in seconds_of(report, 10, first_at))
        record.figure("Share of the disk's spare bandwidth", "70%",
                      f"{copy_rate / (disk - live):.0%} ({disk / 1e6:.0f} less {live / 1e6:.0f} MB/s)",
                      copy_rate >= 0.7 * (disk - live))
        kept = fmean(rates(report, first_at, done)) / fmean(rates(report, 10, first_at))
        record.figure("Live throughput against calm", "95%", f"{kept:.1%}", kept >= 0.95)
        calm, copying = p99_ms(report, "write", 10, first_at), p99_ms(report, "write", began, done)
        record.figure("Write p99 against calm", "1.5 times", f"{copying / calm:.2f} ({calm:.1f} to {copying:.1f} ms)",
                      copying <= 1.5 * calm)
        steady = p99_ms(report, "write", began + 3, done)
        record.figure("The same, after the first 3 s", "1.5 times", f"{steady / calm:.2f} ({steady:.1f} ms)",
                      steady <= 1.5 * calm)
        # Until every shard has been given to it, status counts only those that have.
        placed = rig.first(began + 1, lambda sample: node_of(sample, name)["shards"] == SHARDS
                           and sample["shards"]["moving"] == 0, done)
        judge_progress(record, [(sample["time"], copy) for sample in rig.between(placed, done)
                                for copy in sample["copies"] if copy["node"] == name], answered)
        share_after(record, rig, newcomer, joined, 4)
        totals = [node_of(sample, name)["copied_bytes"] for sample in rig.between(again + 1, min(done_again + 1, end))]
        pulled = max(totals[:len(rig.between(again + 1, restarts[0]))]) + totals[-1]
        record.figure("With a restart of each end", "resumes", f"{pulled / 1e9:.1f} GB in {done_again - again:.0f} s",
                      pulled < 1.1 * size and done_again < math.inf)
        only_moved(record, report)
        record.figure("Wrong answers in the copied history", "0", str(history["wrong"]), history["ok"])

        record.add_load(report, rig)
        add_debts(record, rig)
        record.add_status("to copy, GB: new backup", rig, lambda sample: sample["backup_debt_bytes"] / 1e9)
        record.add_status("to copy, GB: merge nodes", rig,
                          lambda sample: sum(node["missing_bytes"] for node in nodes_of(sample, "merge")) / 1e9)
    return record


SCENARIOS: dict[str, Callable[[Options], Record]] = {
    "resize": resize,
    "hot-meters": hot_meters,
    "debt": debt,
    "slow-merger": slow_merger,
    "catch-up": lambda options: catch_up(options, 1, options.gigabytes),
    "catch-up-pair": lambda options: catch_up(options, 2, options.pair_gigabytes),
}
IN_JOURNAL = ("resize", "debt", "catch-up")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog="The program is $TERCET, or else the release build.")
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--dir", type=Path, help="a scratch folder on the disk to measure, with 50 GB free")
    mode.add_argument("--redraw", action="store_true", help="run nothing, and use the saved results")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--other-dir", type=Path,
                        help="a folder on another disk for the first write and merge nodes, so backups have their own")
    parser.add_argument("--out", type=Path, help="a folder for results and plots, in place of the repository's")
    parser.add_argument("--load-cores", type=core_list, default="0-1", help="the generator, the controller and etcd")
    for role, cores in {"write": "2-5", "merge": "6-8,6-8", "backup": "9-12"}.items():
        parser.add_argument(f"--{role}-cores", type=core_list, default=cores, help=f"divided among the {role} nodes")
    parser.add_argument("--merging-cores", type=core_list, default="13-15",
                        help="in debt, for the merge threads; merge nodes take them in turn")
    parser.add_argument("--gateway", action="store_true", help="send the load through a gateway, on the load's cores")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of every node")
    for flag, default, meaning in [
        ("resize-rate", 200_000, "writes a second in resize"),
        ("debt-rate", 170_000, "writes a second in the surge of debt, and in slow-merger"),
        ("debt-meters", 100_000, "meters in debt and slow-merger"),
        ("rivals", 43, "busy loops on each of --merging-cores"),
        ("surge-seconds", 600, "of debt, before a merge node is added"),
        ("settle-seconds", 120, "of debt, with two merge nodes and again with six"),
        ("catch-up-rate", 300_000, "writes a second during a catch-up"),
        ("gigabytes", 20, "that the only backup holds"),
        ("pair-gigabytes", 20, "that each of two backups holds"),
        ("least-copy-mb", 300, "the slowest catch-up that the load outlasts, in MB a second"),
    ]:
        parser.add_argument(f"--{flag}", type=int, default=default, help=f"{meaning} (default {default})")
    options = parser.parse_args()
    for name in options.scenarios:
        saved = (options.out or ROOT / "benchmarks/results") / f"{name}.json"
        if not options.redraw:
            options.dir.mkdir(parents=True, exist_ok=True)
            SCENARIOS[name](options).save(saved)
        record = Record(**json.loads(saved.read_text()))
        record.show()
        if options.out or name in IN_JOURNAL:
            record.draw((options.out or ROOT / "journal/details/images") / f"{name}.png")


if __name__ == "__main__":
    main()
