#!/usr/bin/env python3
"""Fails if a Markdown page links to a file or a heading that does not exist, or if code names a page that does not."""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def files(*patterns: str) -> list[Path]:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "--", *patterns]
    paths = (ROOT / name for name in subprocess.check_output(command, cwd=ROOT, text=True).splitlines())
    return [path for path in paths if path.is_file()]


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


@functools.cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them from headings."""
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
            yield link


def missing_pages(source: Path) -> Iterator[str]:
    names = re.findall(r"\b(?:docs|journal)/[\w./-]+\.md", source.read_text())
    return (name for name in names if not (ROOT / name).is_file())


def main() -> int:
    faults = [(page, link) for page in files("*.md") for link in broken_links(page)]
    faults += [(path, name) for path in files("*.h", "*.cc", "*.py", "*.sh", "*.pml") for name in missing_pages(path)]
    for path, link in faults:
        print(f"{path.relative_to(ROOT)}: {link} leads nowhere", file=sys.stderr)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
