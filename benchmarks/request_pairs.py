#!/usr/bin/python3
"""Runs each pair of kinds of request on one tag, in shallow pipelines and in ones ten times as deep.

    benchmarks/request_pairs.py --dir /dev/shm --only 'del_cold|prefix'

Prints a line of JSON for each: the microseconds of the owner's loop for a request at both depths, the errors, and the
milliseconds that the owner spent in long turns. The goal: depth does not double the cost, and no turn is long.
"""

import argparse
import itertools
import json
import re
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests"))
from support.cluster import Cluster  # noqa: E402
from support.pipelines import Tag  # noqa: E402

LONG_TURNS = 'tercet_events_total{event="loop.long_turn_ms"}'


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--only", default="", help="a pattern for the pair's two names, with a space between them")
    parser.add_argument("--connections", type=int, default=10, help="of each kind")
    parser.add_argument("--depth", type=int, default=1000)
    parser.add_argument("--cold-keys", type=int, default=1_000_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as folder, \
            Cluster(folder, {"hand_off_after": "5s"}, shards=1, write=1, gateway=1) as cluster:
        tag = Tag(cluster, options.cold_keys)
        for pair in itertools.combinations_with_replacement(tag.kinds, 2):
            if not re.search(options.only, " ".join(pair)):
                continue
            line: dict[str, float] = {"errors": 0}
            before = cluster.metrics("write-1").get(LONG_TURNS, 0)
            for name, rounds in ("shallow_us", 10), ("deep_us", 1):
                cost = tag.cost(dict.fromkeys(pair, options.connections), options.depth // rounds, rounds)
                line |= {name: round(cost * 1e6, 1), "errors": line["errors"] + len(tag.errors)}
            line["long_turns_ms"] = cluster.metrics("write-1").get(LONG_TURNS, 0) - before
            print(json.dumps({"pair": " ".join(pair), **line}), flush=True)
        print(json.dumps({"longest_turns_ms": cluster.longest_turns()}))


if __name__ == "__main__":
    main()
