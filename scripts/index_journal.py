#!/usr/bin/env python3
"""Writes the journal's indexes from the line under each page's title. With --check, it fails if they are out of date.

An index is written by hand down to its marker, and generated from there on.
"""

import os
import re
import sys
from dataclasses import dataclass
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
AREAS = sorted(index.stem for index in (JOURNAL / "index").glob("*.md"))
MARKER = "<!-- scripts/index_journal.py writes the rest of this page. -->\n"
HEAD = re.compile(r"# (.+)\n\nArea: ([a-z, ]+)\. Kind: ([^.\n]+)\. State: (.+?)\.(?: |\n|$)")
PATCH_HEAD = re.compile(r"Base: (\w+)\. Result: (.+)")


@dataclass
class Page:
    path: Path
    text: str
    title: str
    areas: list[str]
    kind: str
    state: str

    def link(self, folder: str) -> str:
        return f"[{self.title}]({os.path.relpath(self.path, JOURNAL / folder)})"

    def is_bug(self) -> bool:
        return self.kind == "bug"


def read_pages(faults: list[str]) -> list[Page]:
    pages = []
    for path in sorted(JOURNAL.rglob("*.md")):
        if path.name == "README.md" or path.parent.name == "index":
            continue
        text = path.read_text()
        head = HEAD.match(text)
        if head and set(head[2].split(", ")) <= set(AREAS):
            state = re.sub(r"\[([^]]*)\]\([^)]*\)", r"\1", head[4])
            pages.append(Page(path, text, head[1], head[2].split(", "), head[3], state))
        else:
            faults.append(f"{path}: the title needs an empty line and then one such as "
                          f"'Area: log. Kind: decision. State: current.' The areas are {', '.join(AREAS)}.")
    return pages


def table(heading: str, columns: list[str], rows: list[list[str]]) -> str:
    lines = ["| " + " | ".join(cell.replace("|", "\\|") for cell in row) + " |\n" for row in [columns, *rows]]
    return f"\n## {heading}\n\n{lines[0]}{'|---' * len(columns)}|\n{''.join(lines[1:])}" if rows else ""


def area_index(pages: list[Page]) -> str:
    def bugs(fixed: bool) -> list[list[str]]:
        return [[page.link("index"), page.state] for page in pages
                if page.is_bug() and (page.state == "fixed") == fixed]

    others = [[page.link("index"), page.kind, page.state] for page in pages if not page.is_bug()]
    return (table("Pages", ["Page", "Kind", "State"], sorted(others, key=lambda row: row[1]))
            + table("Bugs that are not wholly fixed", ["Bug", "State"], bugs(fixed=False))
            + table("Fixed bugs", ["Bug"], [row[:1] for row in bugs(fixed=True)]))


def patch_index(pages: list[Page]) -> str:
    rows = []
    for patch in sorted((JOURNAL / "patches").glob("*.patch")):
        head = PATCH_HEAD.match(patch.read_text(errors="replace"))
        mention = re.compile(rf"(?<![\w-]){re.escape(patch.name)}")
        links = [page.link("patches") for page in pages if mention.search(page.text)]
        rows.append([f"[{patch.stem}]({patch.name})", *(head.groups() if head else ("", "")), "; ".join(links[:3])])
    return table("Patches", ["Patch", "Base", "Result", "Pages"], rows)


def main() -> int:
    faults: list[str] = []
    pages = read_pages(faults)
    details = [[page.link("details"), ", ".join(page.areas), page.kind] for page in pages
               if page.path.parent.name == "details"]
    indexes = {f"index/{area}.md": area_index([page for page in pages if area in page.areas]) for area in AREAS}
    indexes["patches/README.md"] = patch_index(pages)
    indexes["details/README.md"] = table("Pages", ["Page", "Area", "Kind"], details)
    for name, generated in indexes.items():
        path = JOURNAL / name
        present = path.read_text()
        wanted = present.partition(MARKER)[0] + MARKER + generated
        if "--check" not in sys.argv[1:]:
            path.write_text(wanted)
        elif wanted != present:
            faults.append(f"{path} is out of date: run scripts/index_journal.py")
    for fault in faults:
        print(fault, file=sys.stderr)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
