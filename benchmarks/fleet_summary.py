#!/usr/bin/env python3
"""Sums up one run of `deploy/cluster.sh load` as JSON: rates and latencies, and what the servers used.

FOLDER holds a folder for each host, with its usage.jsonl or its NAME.json, and at most one status.jsonl and
baseline.jsonl.
"""
import argparse
import json
import subprocess
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def read_lines(path: Path) -> list[Json]:
    # A power cut can leave half a line.
    return [json.loads(line) for line in path.read_text().splitlines() if line.startswith("{") and line.endswith("}")]


def merge(tercet: str, paths: list[Path]) -> Json:
    merged = subprocess.run([tercet, "bench", "--json", "--merge", ",".join(map(str, paths))], capture_output=True)
    if not merged.stdout:
        raise SystemExit(merged.stderr.decode())
    report: Json = json.loads(merged.stdout)
    return report


def total_of(tercet: str, report: Json, first: int, last: int) -> Json:
    """Has the bench add up the histograms of some seconds."""
    part = {**report, "warmup_seconds": 0, "timeline": report["timeline"][first:last]}
    if last < len(report["timeline"]):
        # The replies that came after the end belong to the last window alone.
        empty = {"done": 0, "failed": 0, "keys": 0, "buckets": [], "late": 0, "max_ms": 0}
        part["tail"] = {**report["tail"], "errors": {}, "longest_pause_ms": 0,
                        **{name: empty for name, kind in report["tail"].items() if is_kind(kind)}}
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(part, file)
        file.flush()
        total: Json = merge(tercet, [Path(file.name)])["total"]
    return total


def is_kind(value: object) -> bool:
    return isinstance(value, dict) and "buckets" in value


def usage_of(hosts: list[list[Json]], begin: int, end: int) -> Json:
    """For each role. Seconds in which a process or its host did not run count as no use."""
    roles: dict[str, Counter[str]] = defaultdict(Counter)
    for samples in hosts:
        inside = [sample for sample in samples if begin <= sample["time"] <= end]
        names = {name for sample in inside for name in sample["servers"]}
        host_role = min(names, default="load").partition("-")[0]
        if len(inside) < 2:
            continue
        roles[host_role].update(machines=1, machine_cores=inside[0]["cores"])
        roles[host_role]["machine_cpu_ms"] += round(1e3 * (inside[-1]["busy"] - inside[0]["busy"]))
        roles[host_role]["stolen_ms"] += round(1e3 * (inside[-1]["stolen"] - inside[0]["stolen"]))
        for field in "disks", "sent":
            most = max((inside[-1][field][name] - before for name, before in inside[0][field].items()), default=0)
            roles[host_role][field + "_milli"] += round(1e3 * most)
        for name in names:
            role = roles[name.partition("-")[0]]
            series = [sample["servers"][name] for sample in inside if name in sample["servers"]]
            cpu, _, disk, program, kernel, queued = (
                sum(b[i] - a[i] for a, b in zip(series, series[1:]) if b[0] >= a[0]) for i in range(6))
            cpu_ms = round(1e3 * cpu)
            role.update(processes=1, cpu_ms=cpu_ms, disk_bytes=disk, program_ms=round(1e3 * program),
                        kernel_ms=round(1e3 * kernel), queued_ms=round(1e3 * queued))
            role["busiest_cpu_ms"] = max(role["busiest_cpu_ms"], cpu_ms)
            role["largest_resident_bytes"] = max(role["largest_resident_bytes"], *(each[1] for each in series))
    milliseconds = 1e3 * (end - begin)

    def share(role: Counter[str], field: str, of: str) -> float:
        return round(role[field] / milliseconds / max(role[of], 1), 3)

    return {name: {"machines": role["machines"], "machine_cores": role["machine_cores"], "processes": role["processes"],
                   "cores_used": round(role["cpu_ms"] / milliseconds, 3),
                   "busiest_process_cores": round(role["busiest_cpu_ms"] / milliseconds, 3),
                   "machine_cores_used": round(role["machine_cpu_ms"] / milliseconds, 2),
                   "machine_cores_stolen": round(role["stolen_ms"] / milliseconds, 2),
                   "loop_shares": {part: share(role, part + "_ms", "processes")
                                   for part in ("program", "kernel", "queued")},
                   "disk_busy_share": share(role, "disks_milli", "machines"),
                   "sent_bytes_per_second": round(role["sent_milli"] / milliseconds),
                   "disk_bytes_per_second": role["disk_bytes"] // (end - begin),
                   "largest_resident_bytes": role["largest_resident_bytes"]} for name, role in sorted(roles.items())}


def baseline_of(samples: list[Json], begin: int, end: int) -> Json:
    figures: Json = {}
    for kind in "lone_write_ms", "round_trip_ms":
        taken = [each for sample in samples if begin < sample["time"] <= end for each in sample[kind]]
        if times := sorted(each for each in taken if each is not None):
            figures[kind] = {"p50": times[len(times) // 2], "p99": times[len(times) * 99 // 100], "max": times[-1],
                             "failed": taken.count(None)}
    return figures


def window_of(tercet: str, report: Json, hosts: list[list[Json]], baseline: list[Json], first: int, last: int) -> Json:
    total = total_of(tercet, report, first, last)
    start = round(report["start_unix_ms"] / 1e3)
    usage = usage_of(hosts, start + first, start + last)
    cores = sum(role["cores_used"] for role in usage.values())
    shown = ("per_second", "failed", "p50_ms", "p99_ms", "p999_ms", "max_ms")
    return {"seconds": [first, last], "writes_per_second": round(total["writes_per_second"]),
            "user_bytes_per_second": total["written_bytes"] // (last - first),
            "server_cores_used": round(cores, 2),
            "writes_per_core_second": round(total["writes_per_second"] / cores) if cores else None,
            **{name: total[name] for name in ("errors", "longest_pause_ms", "generator_lag_ms")},
            "requests": {name: {field: kind[field] for field in shown}
                         for name, kind in total.items() if is_kind(kind) and kind["done"]},
            "baseline": baseline_of(baseline, start + first, start + last),
            "usage": usage}


def debts_of(folder: Path, start: int, seconds: int) -> list[list[int]]:
    """Rows of the second, and the debt of write nodes, merge nodes and backups."""
    return [[status["time"] - start, status["debt_bytes"], status["merge_debt_bytes"], status["backup_debt_bytes"]]
            for path in folder.glob("*/status.jsonl") for status in read_lines(path)
            if start <= status["time"] <= start + seconds]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tercet")
    parser.add_argument("folder", type=Path)
    parser.add_argument("name")
    parser.add_argument("windows", nargs="*", metavar="LABEL=FROM-TO", help="seconds of the load; default: all")
    args = parser.parse_args()
    report = merge(args.tercet, sorted(args.folder.glob(f"*/{args.name}.json")))
    hosts = [read_lines(path) for path in args.folder.glob("*/usage.jsonl")]
    baseline = [sample for path in args.folder.glob("*/baseline.jsonl") for sample in read_lines(path)]
    timeline = report["timeline"]
    windows = {}
    for window in args.windows or [f"all={report['warmup_seconds']}-{len(timeline)}"]:
        label, _, span = window.partition("=")
        first, last = map(int, span.split("-"))
        windows[label] = window_of(args.tercet, report, hosts, baseline, first, last)
    print(json.dumps({
        **{name: report[name] for name in ("workload", "ok", "wrong", "failure", "threads")},
        "parts": len(report["parts"]),
        "read_back": {name: kind["done"] for name, kind in report["read_back"].items() if is_kind(kind)},
        "windows": windows,
        "timeline": [[second["writes_per_second"], second["write"]["p99_ms"], second["longest_pause_ms"]]
                     for second in timeline],
        "debts": debts_of(args.folder, round(report["start_unix_ms"] / 1e3), len(timeline)),
    }, separators=(",", ":")))


if __name__ == "__main__":
    main()
