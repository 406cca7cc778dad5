#!/usr/bin/env python3
"""Runs clang-tidy on each source file that has not passed as it is now. Usage: tidy.py BUILD_FOLDER JOBS FILE...

A pass is remembered by a hash of the file, all that it includes from the project, its flags, the checks, and the
versions of the installed packages. Like the compiler's cache, that memory is shared between checkouts.
"""

import functools
import hashlib
import json
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PASSES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "tercet-tidy"
TIDY = "clang-tidy-22"
KEPT_SECONDS = 14 * 86400
INCLUDE = re.compile(rb'^\s*#\s*include\s*["<]([^">]+)[">]', re.MULTILINE)


@functools.cache
def scan(file: Path, build: Path) -> tuple[str, list[Path]]:
    """Returns the file's hash, and every file of the project that one of its includes could mean."""
    text = file.read_bytes()
    folders = (file.parent, ROOT / "src", ROOT / "tests", build / "embedded")
    candidates = (folder / name.decode() for name in INCLUDE.findall(text) for folder in folders)
    return hashlib.sha256(text).hexdigest(), [path.resolve() for path in candidates if path.is_file()]


def with_includes(source: Path, build: Path) -> dict[str, str]:
    hashes: dict[str, str] = {}
    pending = [source]
    while pending:
        file = pending.pop()
        if str(file) not in hashes:
            hashes[str(file)], included = scan(file, build)
            pending += included
    return hashes


def main() -> int:
    build, jobs = Path(sys.argv[1]).resolve(), int(sys.argv[2])
    commands: dict[str, list[str]] = {}
    for entry in json.loads((build / "compile_commands.json").read_text()):
        commands.setdefault(entry["file"], []).append(entry["command"])
    packages = subprocess.run(["dpkg-query", "--show"], capture_output=True, text=True, check=True).stdout
    libraries = [line for line in packages.splitlines() if re.match(r"clang|\S*-dev\b", line)]
    common = [libraries, (ROOT / ".clang-tidy").read_text(), Path(__file__).read_text()]

    def passes(name: str) -> bool:
        source = Path(name).resolve()
        inputs = json.dumps([common, commands.get(str(source)), with_includes(source, build)], sort_keys=True)
        note = PASSES / hashlib.sha256(inputs.replace(str(ROOT), "").encode()).hexdigest()
        if not note.exists():
            run = subprocess.run([TIDY, "--quiet", "-p", build, name], capture_output=True, text=True)
            if run.returncode != 0:
                print(run.stdout + run.stderr, flush=True)
                return False
        note.touch()
        return True

    PASSES.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(jobs) as pool:
        passed = list(pool.map(passes, sys.argv[3:]))
    for note in PASSES.iterdir():
        if time.time() - note.stat().st_mtime > KEPT_SECONDS:
            note.unlink(missing_ok=True)
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
