#!/usr/bin/env python3
"""The rename that journal/names.md describes. Run it from the root of a checkout that still has the old names.

It changes C++ names, comments and paths. It leaves string literals alone, and so every stored path, counter and key.
"""

import functools
import re
import subprocess
from pathlib import Path
from typing import NamedTuple


class Rename(NamedTuple):
    header: str  # Where the type is defined, under src/.
    old: str
    new: str
    # The word is also replaced inside other names and in comments, in the files under these folders.
    everywhere_in: tuple[str, ...] = ()


ALL = ("src/", "tests/", "benchmarks/")
RENAMES = [
    Rename("log/wal/synced_mark.h", "SyncedMark", "SyncWatermark", ALL),
    Rename("log/replication/mark_book.h", "MarkBook", "WatermarkStore", ALL),
    Rename("log/recovery/mark_courier.h", "MarkCourier", "WatermarkGossip", ALL),
    Rename("log/recovery/testimony.h", "Testimony", "WatermarkCheck", ALL),
    Rename("log/recovery/bystanders.h", "Bystanders", "CommitProbe"),
    Rename("log/recovery/lookout.h", "Lookout", "SuccessorProbe", ("src/log/",)),
    Rename("log/replication/track.h", "Track", "LogProgress"),
    Rename("log/replication/track.h", "Audience", "ReplicaSet", ("src/log/",)),
    Rename("log/replication/echoes.h", "Echoes", "ReadIndex"),
    Rename("log/protocol/messages.h", "Standing", "EpochStatus"),
    Rename("cluster/owner_lease.h", "SalvageMarks", "EpochFloors", ALL),
    Rename("cluster/cluster_map.h", "Reached", "CommitPoint"),
    Rename("cluster/enactment.h", "Enactment", "EpochAnnouncement", ALL),
    Rename("cluster/ailment.h", "Ailment", "HealthFault", ALL),
    Rename("control/leader.h", "Leader", "ControlLeader"),
    Rename("control/lease/messages.h", "Keepsake", "ControllerState", ALL),
    Rename("control/lease/lessor.h", "Lessor", "LeaseGranter", ALL),
    Rename("control/state/legacy.h", "Legacy", "InheritedEpochs", ("src/control/",)),
    Rename("control/nodes/canvass.h", "Canvass", "ReachabilityPoll", ("src/",)),
    Rename("control/status/muster.h", "Muster", "LivenessPoll", ALL),
    Rename("control/status/outlook.h", "Outlook", "StatusInput", ALL),
    Rename("control/placement/fleet.h", "Fleet", "ClusterModel"),
    Rename("gateway/order.h", "Order", "PendingRequest"),
    Rename("gateway/orders.h", "Orders", "RequestQueue"),
    Rename("gateway/trail.h", "Trail", "ConnectionTracker", ("src/gateway/",)),
    Rename("gateway/fences.h", "Fences", "SenderQuarantine"),
    Rename("gateway/gate.h", "Gate", "QuarantineCheck", ("src/gateway/",)),
    Rename("gateway/lookout.h", "Lookout", "SocketInspector", ("src/gateway/", "src/cli/gateway/", "tests/whole/")),
    Rename("gateway/account.h", "Account", "LinkPool", ("src/gateway/",)),
    Rename("gateway/caller.h", "Errand", "LocalTask", ("src/gateway/",)),
    Rename("resp/link/chart.h", "Chart", "SlotTable",
           ("src/gateway/", "src/node/", "src/resp/", "tests/fuzz/")),
    Rename("resp/protocol/door.h", "Door", "AdmissionQueue"),
    Rename("resp/connection/link_guest.h", "Guest", "RemoteSession", ("src/resp/",)),
    Rename("resp/commands/roster.h", "Roster", "ClientRegistry"),
    Rename("archive/place.h", "Place", "Repository"),
    Rename("archive/read/moment.h", "Moment", "ArchivedState"),
    Rename("archive/restore/follower.h", "Follower", "LogTailer"),
    Rename("archive/restore/cargo.h", "Cargo", "LoadBatch", ALL),
    Rename("archive/ship/standing.h", "Standing", "ChainTip", ("src/archive/ship/",)),
    Rename("archive/format.h", "Fence", "PromotionFence"),
    Rename("deep/merge/shadows.h", "Shadows", "GarbageEstimator"),
    Rename("deep/holder/remnants.h", "Remnants", "OrphanFiles", ALL),
    Rename("deep/merge/intake.h", "Intake", "HandOffThrottle"),
    Rename("deep/common/manifest.h", "TimeMark", "ClockSample"),
    Rename("deep/common/messages.h", "TreeMark", "TreeVersion"),
]

# Whole names in the code of the files under a folder, before the types are renamed.
NAMES = {
    "src/log/": {"track": "progress", "track_": "progress_", "bystanders_": "commit_probe_", "echoes_": "read_index_",
                 "courier_": "gossip_", "vouches": "same_disk"},
    "src/control/": {"fleet": "model", "fleet_": "model_", "fleet_version_": "model_version_"},
    "src/gateway/": {"order": "pending", "orders_": "requests_", "fences_": "quarantine_"},
    "src/deep/": {"shadows_": "garbage_estimator_"},
    "src/archive/": {"cargoes_": "batches_", "cargoes": "batches", "cargoes_left": "batches_left"},
}
# Whole names that the rules above would get wrong.
EXCEPTIONS = {"SocketLookout": "KernelInspector", "MakeSocketLookout": "MakeKernelInspector",
              "ServeCharts": "ServeCharts"}
# The fields of SealReply, where they are used.
SEAL_REPLY = {"fresh": "same_process", "vouches": "same_disk", "finished": "clean_shutdown"}
SEAL_REPLY_USERS = ("src/log/protocol/", "src/log/recovery/candidate.cc", "src/log/recovery/testimony.cc",
                    "src/log/shard_log.cc", "tests/log/succession_test.cc", "tests/fuzz/log.cc")
# Files in which the old form of these names means something else.
OTHER_MEANINGS: dict[str, tuple[str, ...]] = {
    "src/archive/": ("EpochStatus",),
    "src/cli/": ("EpochStatus",),
    "src/log/receiver.": ("progress",),
    "src/shard/write/restore_desk.": ("CommitPoint",),
    "src/gateway/written_keys.": ("pending",),
}

# Regular expressions over paths under src/, after each type's own file has taken its new name.
MOVES = {
    r"cluster/(clock_|cluster_clock)": r"time/\1",
    r"gateway/(sender_quarantine|socket_inspector|remains|written_keys|open_transaction|crash_search)\.":
        r"gateway/quarantine/\1.",
    r"log/recovery/": "log/epoch/",
    r"gateway/orders_in_trouble": "gateway/request_queue_in_trouble",
    r"gateway/accounts\.": "gateway/link_pools.",
    r"cli/gateway/socket_lookout": "cli/gateway/kernel_inspector",
    r"resp/connection/link_guest": "resp/connection/remote_session",
}

TOKEN = re.compile(r'''//[^\n]*|/\*.*?\*/|R"(\w*)\(.*?\)\1"|'''
                   r'''"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])*'|\d[\w']*|\w+''', re.S)


def git(*arguments: str) -> list[str]:
    return subprocess.run(["git", *arguments], check=True, capture_output=True, text=True).stdout.splitlines()


def snake(name: str) -> str:
    return re.sub(r"(?<!^)([A-Z])", r"_\1", name).lower()


TEXTS = {path: Path(path).read_text() for path in git("ls-files", "*.h", "*.cc", ":!journal")}


@functools.cache
def included_by(path: str) -> frozenset[str]:
    names = re.findall(r'#include "(.*)"', TEXTS[path])
    direct = [root + name for name in names for root in ("src/", "tests/") if root + name in TEXTS]
    return frozenset([path]).union(*map(included_by, direct))


def other_meanings(path: str) -> list[str]:
    return [name for start, names in OTHER_MEANINGS.items() if path.startswith(start) for name in names]


def means(rename: Rename, path: str, before: str) -> bool:
    """Whether the old name, after the text `before`, is the renamed type."""
    header = "src/" + rename.header
    declared = re.search(rf"^(class|struct) {rename.old};", TEXTS[path], re.M)
    if header not in included_by(path) and not declared and Path(path).parent != Path(header).parent:
        return False
    if rename.new in other_meanings(path) or before.endswith((".", "->")):
        return False
    space = re.findall(r"namespace tercet(?:::(\w+))?", TEXTS[header])[0]
    if qualifier := re.search(r"(\w+)::$", before.removesuffix("~")):
        return qualifier[1] in (space or "tercet", rename.old)
    opened = rf"namespace (tercet::)?{space}\b|using (tercet::)?{space}::{rename.old};"
    return not space or re.search(opened, TEXTS[path]) is not None


def in_name(rename: Rename, name: str) -> str:
    name = re.sub(rename.old + r"(?=s?([A-Z_]|$))", rename.new, name)
    return re.sub(rf"(?<![A-Za-z]){snake(rename.old)}(?=s?(_|$))", snake(rename.new), name)


def in_comment(rename: Rename, comment: str) -> str:
    old, new = snake(rename.old).replace("_", " "), snake(rename.new).replace("_", " ")
    comment = re.sub(r"\w*(?:_|[a-z][A-Z])\w*|`\w+`", lambda name: in_name(rename, name[0]), comment)
    comment = re.sub(rf"`{old}`", f"`{snake(rename.new)}`", comment)
    article = "n " if new[0] in "aeiou" else " "
    comment = re.sub(rf"\b([Aa])n? (?={old}\b)", rf"\1{article}", comment)
    comment = re.sub(rf"\b{old}(?=s?\b)", new, comment)
    comment = re.sub(rf"(?<=[a-z,] ){rename.old}\b", rename.new, comment)
    return re.sub(rf"\b{rename.old}(?=s?\b)", new.capitalize(), comment)


def rewrite(path: str) -> str:
    text = TEXTS[path]
    renames = [rename for rename in RENAMES if re.search(f"{rename.old}|{snake(rename.old)}", text, re.I)]
    names = {old: new for folder, pairs in NAMES.items() if path.startswith(folder) for old, new in pairs.items()
             if new not in other_meanings(path)}

    def replace(match: re.Match[str]) -> str:
        token, before = match[0], text[max(0, match.start() - 40):match.start()]
        if token[-1] in "\"'" and not token.startswith("/"):
            return token
        if token.startswith("/"):
            for rename in renames:
                if path.startswith(rename.everywhere_in):
                    token = in_comment(rename, token)
                elif means(rename, path, ""):
                    token = re.sub(rf"(?<=[a-z,] ){rename.old}\b|\b{rename.old}(?=::)", rename.new, token)
            return re.sub(r"`(\w+)`", lambda name: f"`{names.get(name[1], name[1])}`", token)
        is_field = before.endswith((".", "  bool ", "SealReply::")) and not before.endswith("identity.")
        if token in SEAL_REPLY and is_field and path.startswith(SEAL_REPLY_USERS):
            return SEAL_REPLY[token]
        if token in EXCEPTIONS:
            return EXCEPTIONS[token]
        token = names.get(token, token)
        for rename in renames:
            if path.startswith(rename.everywhere_in):
                token = in_name(rename, token)
            elif token == rename.old and means(rename, path, before):
                token = rename.new
        return token

    return TOKEN.sub(replace, text)


def new_path(path: str) -> str:
    if not path.startswith("src/"):
        return path
    name = path.removeprefix("src/")
    for rename in RENAMES:
        if Path(name).with_suffix(".h") == Path(rename.header) and Path(name).stem == snake(rename.old):
            name = str(Path(name).with_stem(snake(rename.new)))
    for old, new in MOVES.items():
        name = re.sub("^" + old, new, name)
    return "src/" + name


def main() -> None:
    moved = {path: new_path(path) for path in TEXTS if new_path(path) != path}
    inner = {old.removeprefix("src/"): new.removeprefix("src/") for old, new in moved.items()}
    mention = re.compile(r"(?<![\w-])(" + "|".join(map(re.escape, inner)) + r")\b")
    pages = {path: Path(path).read_text() for path in git("ls-files", "*.md", "*.pml", "*.py", ":!journal")}
    for path, text in {**pages, **{path: rewrite(path) for path in TEXTS}}.items():
        Path(path).write_text(mention.sub(lambda found: inner[found[0]], text))
    for old, new in moved.items():
        Path(new).parent.mkdir(exist_ok=True)
        git("mv", old, new)
    changed = "\n".join(git("diff", "HEAD", "--name-only", "--diff-filter=d", "*.h", "*.cc"))
    subprocess.run(["xargs", "-P16", "-n16", "clang-format-16", "-i"], input=changed, text=True, check=True)


if __name__ == "__main__":
    main()
