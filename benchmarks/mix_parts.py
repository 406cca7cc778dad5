#!/usr/bin/env python3
"""Finds what each kind of request in the rollout mix adds to a write's cost, by leaving one after another out.

    benchmarks/mix_parts.py --dir /srv/scratch --rate 600000

It runs the default path at a fixed rate. Each line gives microseconds of CPU for a write, in all and by role, the
machine's TCP packets for 1,000 writes, and the median and p99 of each kind of request in ms.
"""

import argparse
from pathlib import Path

from cases import SURGE_FACTOR, SURGING
from default_path import BEST_NODES, default_flags
from stores import HERE, bench, tercet_cluster

WRITES = "--ops set=28,del=2,ifnewer=60,mset=1.667"
KEY_READS = f"{WRITES},get=2,get-hot=1.4,get-absent=0.2,mget=0.4"
PARTS = {
    "all": "",
    "no-range": f"{KEY_READS},scan=0.2",
    "no-prefix": KEY_READS,
    "no-backups": f"{KEY_READS} --backup-share 0",
    "no-reads": WRITES,
    "no-lookups": f"{WRITES} --late-share 0 --repeat-share 0 --ahead-share 0 --clock-skew 0s",
}
ROLES = ("gateway", "write", "backup", "merge")
KINDS = ("write", "read", "backup_read", "range")


def packets_sent() -> int:
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return int(counts[names.index("OutSegs")])


def measure(name: str, command: str, seconds: int) -> None:
    before = packets_sent()
    total = bench(f"{command} --warmup 1s --duration {seconds}s {PARTS[name]}")["total"]
    writes = total["write"]["keys"]
    packets = 1000 * (packets_sent() - before) * seconds / (seconds + 1) / writes
    costs = [1e6 * total["cpu_seconds"][role] / writes for role in ROLES]
    print(f"{name:10} {sum(costs):.2f} =", " + ".join(f"{cost:.2f}" for cost in costs), f"{packets:.0f} packets",
          *(f"{kind} {total[kind]['p50_ms']:.0f}/{total[kind]['p99_ms']:.0f}" for kind in KINDS if total[kind]["done"]),
          total["errors"] or "", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="a scratch folder on the disk to measure")
    parser.add_argument("--tercet", default=str(HERE.parent / "build/release/tercet"))
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--nodes", default=BEST_NODES, help="default: %(default)s")
    parser.add_argument("--server-cores", default="0-15")
    parser.add_argument("--load-cores", default="16-31")
    for name, default in ("rate", 600_000), ("meters", 100_000), ("seconds", 5), ("port", 7400):
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    options.bench = options.tercet
    options.dir.mkdir(parents=True, exist_ok=True)
    state = options.dir / "keys.state"
    state.unlink(missing_ok=True)
    # Tops then reach their steady size in the first seconds, and so all parts meet the same.
    flags = f"{default_flags(options.tercet)} {options.nodes} --set hand_off_after={options.seconds}s"
    with tercet_cluster(options.tercet, options.dir / "cluster", options.port, flags, options) as target:
        command = (f"taskset -c {options.load_cores} {options.bench} bench {target} --json --meters {options.meters} "
                   f"--state {state} --no-read-back --sample-share 0.001 --timeout 30s {SURGING} "
                   f"--rate {options.rate / SURGE_FACTOR:.0f}")
        bench(f"{command} --duration {options.seconds}s")
        print("all =", " + ".join(ROLES))
        for name in options.parts:
            measure(name, command, options.seconds)
    state.unlink()


if __name__ == "__main__":
    main()
