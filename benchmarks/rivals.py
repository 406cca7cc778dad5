"""Makes merge nodes short of CPU, so that a few cores can offer several times what they drain."""

import contextlib
import itertools
import os
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

MERGE_THREAD = "tercet-merge"


def pin_merge_threads(cluster: Any, cores: list[int]) -> None:
    for node, core in zip(cluster.nodes("merge"), itertools.cycle(cores)):
        with contextlib.suppress(OSError):  # It has been stopped.
            for thread in Path(f"/proc/{node['pid']}/task").iterdir():
                if (thread / "comm").read_text().strip() == MERGE_THREAD:
                    os.sched_setaffinity(int(thread.name), [core])


@contextlib.contextmanager
def short_of_cpu(cluster: Any, cores: list[int], rivals: int, seconds: int) -> Iterator[None]:
    """Keeps each merge node's merge threads on one of `cores`, against `rivals` busy loops that last `seconds` at most.

    Its other threads stay where they are: on a slow machine they would not wait behind the merges either.
    """
    stopped = threading.Event()

    def keep_pinned() -> None:  # Threads start when they are first needed.
        while not stopped.wait(0.05):
            pin_merge_threads(cluster, cores)

    spin = ["bash", "-c", f"while ((SECONDS < {seconds})); do :; done"]
    # Linux may share a core by session, and each node has its own.
    loops = [subprocess.Popen(["taskset", "-c", str(core), *spin], start_new_session=True) for core in cores * rivals]
    pinner = threading.Thread(target=keep_pinned)
    pinner.start()
    try:
        yield
    finally:
        stopped.set()
        pinner.join()
        for loop in loops:
            loop.kill()
            loop.wait()
