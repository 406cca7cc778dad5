"""Adding and removing nodes under load."""

import pytest

from faults.rig import NODE_ROLES, Rig


@pytest.mark.parametrize("role", NODE_ROLES)
def test_adding_and_removing_gives_no_error_but_moved(tmp_path, role):
    with Rig(tmp_path) as cluster:
        cluster.await_useful(cluster.add(role))
        cluster.heal()
        cluster.run("remove", f"{role}-1")
        assert f"{role}-1" not in [node["name"] for node in cluster.heal()["nodes"]]
    # NOTSENT is no reply: the probe could not connect to the node that had been switched off.
    assert cluster.errors <= {"MOVED", "NOTSENT"}


def test_removal_that_would_break_a_promise_is_refused(tmp_path):
    with Rig(tmp_path, write=1, merge=1, backup=1) as cluster:
        for role in NODE_ROLES:
            refusal = cluster.run("remove", f"{role}-1", check=False)
            assert refusal.returncode != 0 and "can't remove" in refusal.stderr
