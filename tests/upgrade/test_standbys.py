"""Earlier controllers spread an owner's standbys, so they are gathered into one only once none can lead again."""

import pytest
from support.cluster import TERCET, Cluster, wait_until
from upgrade.rolling import NEWEST_VERSION, VERSION_OF, program_of, restart, upgrade


@pytest.mark.parametrize("release", VERSION_OF)
def test_standbys_are_gathered_only_by_tercet_upgrade(tmp_path, release):
    cluster = Cluster(tmp_path / "cluster")

    def moves():
        return cluster.metrics("control-1").get('tercet_events_total{event="control.moved_for_balance"}', 0)

    try:
        cluster.run("local", "up", "--port", cluster.port, "--shards=64", "--write=5", "--control=1", "--gateway=0",
                    program=program_of(release))
        cluster.wait_settled()
        restart(cluster, "control-1", TERCET)
        assert moves() == 0
        cluster.stop()  # A rolling restart would gather some by chance.
        cluster.run("local", "up")
        cluster.wait_settled()
        before = moves()
        upgrade(cluster, NEWEST_VERSION)
        wait_until(lambda: moves() >= before + 10, what="the standbys to gather")
        cluster.run("status", "--wait")
    finally:
        cluster.down()
