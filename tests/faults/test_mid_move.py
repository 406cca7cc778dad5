"""A crash in the middle of a move. Stalled syncs keep the move from ending before the crash has landed."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.rig import DEADLINE, NODE_ROLES, Rig, entry
from support.cluster import TERCET, wait_until
from support.held_syncs import HeldSyncs

# Stretches the copy of old files over seconds, so that it is still under way when the victim returns.
SLOW_COPIES = {"copy_bytes_per_second": "512KiB"}
# Every move is a change of epoch, and then a copy of log or files.
PHASES = ("epoch", "copy")


class Move:
    """Make it before the move begins. No epoch can change until `reach` lets it, as a seal is answered after a sync."""

    def __init__(self, cluster, syncs):
        self._cluster, self._syncs = cluster, syncs
        cluster.heal()
        syncs.hold_only(cluster.nodes("write") + cluster.nodes("backup"))
        self._proposed, self._activated = self._count("proposed"), self._count("activated")

    def _count(self, event):
        return self._cluster.metric("control-1", f'event="control.{event}"')

    def reach(self, phase, receivers):
        wait_until(lambda: self._count("proposed") > self._proposed, DEADLINE, "a proposal")
        assert self._count("activated") == self._activated
        if phase == "copy":
            self._syncs.hold_only(map(self._cluster.node, receivers))
            wait_until(lambda: self._count("activated") > self._activated, DEADLINE, "a new epoch")
            self._cluster.wait_status(
                lambda status: status["shards"]["fully_copied"] < status["shards"]["total"], what="a copy to begin")

    def crash(self, victim, leaver=None):
        cluster = self._cluster
        assert not cluster.status()["healthy"]
        # Only an owner lets a leaver drop a shard. With them frozen, what it says now still holds at the crash.
        frozen = [node["name"] for node in cluster.nodes("write") if leaver and node["name"] != leaver]
        for name in frozen:
            cluster.pause(name)
        assert not leaver or cluster.metric(leaver, "tercet_node_kept_shards") > 0, "the drain has ended already"
        cluster.kill(victim)
        for name in set(frozen) - {victim}:
            cluster.resume(name)
        self._syncs.hold_only([])


@pytest.mark.parametrize("phase", PHASES)
@pytest.mark.parametrize("crashing", ["newcomer", "source", "controller"])
@pytest.mark.parametrize("role", NODE_ROLES)
def test_crash_while_a_node_joins(tmp_path, monkeypatch, role, crashing, phase):
    syncs = HeldSyncs(tmp_path, monkeypatch)
    with Rig(tmp_path, SLOW_COPIES) as cluster:
        move = Move(cluster, syncs)
        newcomer = cluster.add(role)
        cluster.await_node(newcomer, lambda node: node["shards"] + node["log_shards"] > 0, "to get a shard")
        move.reach(phase, [newcomer])
        source = "write-1" if role == "write" else "backup-1"
        move.crash({"newcomer": newcomer, "source": source, "controller": "control-1"}[crashing])
        cluster.heal()
        cluster.await_useful(newcomer)


@pytest.mark.parametrize("phase", PHASES)
@pytest.mark.parametrize("crashing", ["leaver", "heir", "controller"])
@pytest.mark.parametrize("role", NODE_ROLES)
def test_crash_while_a_node_drains(tmp_path, monkeypatch, role, crashing, phase):
    syncs = HeldSyncs(tmp_path, monkeypatch)
    # Two stalled write nodes in one log would keep its epoch from opening.
    count = 2 if (role, phase) == ("write", "copy") else 3
    with ThreadPoolExecutor() as background, Rig(tmp_path, SLOW_COPIES, **{role: count}) as cluster:
        leaver, *heirs = [node["name"] for node in cluster.nodes(role)]
        move = Move(cluster, syncs)
        # Without --dir, the command leaves the process alone, so the crash can't race with that.
        controller = cluster.node("control-1")
        removal = background.submit(cluster.inside, TERCET, "remove", leaver, f"--secret-file={cluster.dir}/secret",
                                    f"--control={controller['host']}:{controller['port']}")
        move.reach(phase, heirs)
        leaving = entry(cluster.status(), leaver)
        assert leaving["state"] == "draining" and leaving["shards_kept"] > 0 and not removal.done()
        victim = {"leaver": leaver, "heir": heirs[0], "controller": "control-1"}[crashing]
        move.crash(victim, leaver)
        if victim != leaver:
            cluster.start(victim)
        removal.result()
        cluster.run("remove", leaver)
        assert leaver not in [node["name"] for node in cluster.heal()["nodes"]]
