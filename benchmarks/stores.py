"""Starts the stores that compare.py times. Each is fresh, and gives the flags with which the generator finds it."""

import argparse
import contextlib
import json
import shlex
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
PEER_PAIRS = 6


def run(command: str) -> str:
    return subprocess.run(shlex.split(command), check=True, capture_output=True, text=True).stdout


def flags_for_another_build(folder: Path) -> str:
    """A bench can't ask the controllers of another build, so it is told the nodes."""
    nodes = json.loads((folder / "nodes.json").read_text())
    role, way = ("gateway", "--through gateway") if nodes[0]["role"] == "gateway" else ("write", "")
    seeds = ",".join(f"{node['host']}:{node['port']}" for node in nodes if node["role"] == role)
    return f"{way} --connect {seeds} --pids " + ",".join(f"{node['role']}={node['pid']}" for node in nodes)


def bench(command: str) -> dict[str, Any]:
    return dict(json.loads(run(command)))


@contextlib.contextmanager
def tercet_cluster(program: str, folder: Path, port: int, flags: str, options: argparse.Namespace) -> Iterator[str]:
    folder.mkdir()  # One that exists may hold a cluster of another shape, or somebody's data.
    try:
        run(f"taskset -c {options.server_cores} {program} local up --dir {folder} --port {port} {flags}")
        yield f"--dir {folder}" if options.bench == program else flags_for_another_build(folder)
    finally:
        if (folder / "cluster.json").exists():
            run(f"{program} local down --dir {folder}")
        shutil.rmtree(folder)


@contextlib.contextmanager
def peer_cluster(store: str, mix: str, options: argparse.Namespace) -> Iterator[str]:
    folder = options.dir / store
    tuning = {"kvrocks": "rocksdb.enable_blob_files yes", "valkey": "auto-aof-rewrite-percentage 100"}
    config = shlex.quote(f"PEER_CONFIG={'' if mix == 'state' else tuning[store]}")
    flags = run(f"env {config} taskset -c {options.server_cores} "
                f"{HERE}/peer.sh up {store} {folder} {options.port} {PEER_PAIRS}")
    try:
        yield flags.strip()
    finally:
        run(f"{HERE}/peer.sh down {folder}")
        shutil.rmtree(folder)
