"""A controller of 0.5.0 gathers an owner's standbys into two, so they are spread only once none can lead again."""

from support.cluster import TERCET, Cluster, wait_until
from upgrade.rolling import NEWEST_VERSION, program_of, restart, upgrade


def test_standbys_are_spread_only_by_tercet_upgrade(tmp_path):
    cluster = Cluster(tmp_path / "cluster")

    def moves():
        return cluster.metrics("control-1").get('tercet_events_total{event="control.moved_for_balance"}', 0)

    try:
        cluster.run("local", "up", "--port", cluster.port, "--shards=64", "--write=5", "--control=1", "--gateway=0",
                    program=program_of("0.5.0"))
        cluster.wait_settled()
        restart(cluster, "control-1", TERCET)
        assert moves() == 0
        cluster.stop()  # A rolling restart would spread some by chance.
        cluster.run("local", "up")
        cluster.wait_settled()
        before = moves()
        upgrade(cluster, NEWEST_VERSION)
        wait_until(lambda: moves() >= before + 10, what="the standbys to spread")
        cluster.run("status", "--wait")
    finally:
        cluster.down()
