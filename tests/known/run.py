#!/usr/bin/env python3
"""Runs the tests of the open bugs, and says what became of each. Usage: run.py JOBS SECONDS [PYTEST_ARGUMENT...]

Every test runs, and each has SECONDS to itself, which only ends one that hangs. These tests overload nodes on purpose,
so a busy machine can upset those of real processes. Only what no machine can cause fails the run: a file that does not
load, or a simulated test that passes or that fails for another reason than its bug.
"""

import collections
import concurrent.futures
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).parents[2]
LOGS = ROOT / "build/known-issues"
PYTEST = ["pytest", "-p", "no:cacheprovider"]
# A test has its own process ids, so that the kernel ends all that it started with it, however it ends. The shell stays
# to reap the nodes. If memory runs out, the kernel picks these processes first.
CONFINED = ["setpriv", "--pdeathsig=KILL", "unshare", "--pid", "--kill-child", "--mount-proc",
            *([] if os.geteuid() == 0 else ["--map-root-user"]),
            "choom", "-n", "1000", "--", "bash", "-c", '"$@"; exit', "bash"]
# The verdicts that fail the run: how pytest's message starts, and what to do.
FATAL = {
    "FIXED": ("[XPASS(strict)]", "A bug no longer shows. Move its test among the others, and take it off the lists."),
    "WRONG": ("known.marks.WrongReason", "A simulated test fails, but not by its bug. Its log says how."),
}


def verdict_of(report):
    """Returns a word for the outcome, and a line about it."""
    case = ElementTree.parse(report).find(".//testcase") if report.exists() else None
    if case is None:
        return "upset", "pytest gave no report"
    for outcome in case:
        message = outcome.get("message", "").partition("\n")[0]
        if outcome.tag == "skipped":
            return "shown" if outcome.get("type") == "pytest.xfail" else "skipped", message
        if outcome.tag in ("failure", "error"):
            return next((word for word, (start, _) in FATAL.items() if message.startswith(start)), "upset"), message
    return "not shown", ""


def run(test, seconds):
    began = time.monotonic()
    log_path = LOGS / f"{test.rpartition('::')[2]}.log"
    with tempfile.TemporaryDirectory(prefix="known-", ignore_cleanup_errors=True) as folder, log_path.open("w") as log:
        report = Path(folder, "report.xml")
        try:
            subprocess.run([*CONFINED, *PYTEST, test, f"--basetemp={folder}/t", f"--junitxml={report}", "--capture=no"],
                           cwd=ROOT, stdin=subprocess.DEVNULL, stdout=log, stderr=log, timeout=seconds)
            verdict, message = verdict_of(report)
        except subprocess.TimeoutExpired:
            verdict, message = "hung", ""
        except (OSError, ElementTree.ParseError) as error:
            verdict, message = "upset", str(error)
    return verdict, f"{time.monotonic() - began:.0f} s, {message[:200]}".rstrip(", ")


def main():
    jobs, seconds, *arguments = sys.argv[1:]
    listing = subprocess.run([*PYTEST, "tests/known", "--collect-only", "-q", *arguments], cwd=ROOT, text=True,
                             stdout=subprocess.PIPE)
    if listing.returncode != 0:
        sys.exit(listing.stdout)
    tests = [line for line in listing.stdout.splitlines() if "::" in line]
    LOGS.mkdir(parents=True, exist_ok=True)
    print(f"{len(tests)} tests of open bugs, {jobs} at a time. Logs: {LOGS}", flush=True)

    counts = collections.Counter()
    pool = concurrent.futures.ThreadPoolExecutor(int(jobs))
    runs = {pool.submit(run, test, float(seconds)): test for test in tests}
    try:
        for done in concurrent.futures.as_completed(runs):
            verdict, note = done.result()
            counts[verdict] += 1
            print(f"{verdict:9} {runs[done].removeprefix('tests/known/')} ({note})", flush=True)
    finally:
        pool.shutdown(cancel_futures=True)
    print(", ".join(f"{count} {verdict}" for verdict, count in counts.most_common()))
    if advice := [advice for word, (_, advice) in FATAL.items() if counts[word]]:
        sys.exit("\n".join(advice))


if __name__ == "__main__":
    main()
