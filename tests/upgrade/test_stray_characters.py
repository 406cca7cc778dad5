"""A cluster that release 0.3.0 left, whose names and secret have characters that later programs read past."""

from ops.watch import load
from support.cluster import TERCET
from upgrade.rolling import assert_only_redirected, in_upgrade_order, program_of, restart
from upgrade.stored import AT_STORED_PORT, unpack


@AT_STORED_PORT
def test_stray_characters_survive_the_upgrade(tmp_path):
    cluster = unpack("0.3.0", "stray", tmp_path)
    try:
        cluster.run("local", "up", program=program_of())
        cluster.wait_settled()
        cluster.run("upgrade", program=program_of())

        names = in_upgrade_order(cluster)
        with load(cluster) as report:
            # Some nodes go before the controller, and some after it.
            for name in names[1::2] + names[::2]:
                restart(cluster, name, TERCET)
                assert {node["zone"] for node in cluster.status()["nodes"]} == {"Hall-A", "hall-b", "K\u00f6ln"}
        assert_only_redirected(report)
    finally:
        cluster.print_logs()
        cluster.down()


@AT_STORED_PORT
def test_they_survive_a_start_on_this_program(tmp_path):
    with unpack("0.3.0", "stray", tmp_path) as cluster:
        assert {node["zone"] for node in cluster.status()["nodes"]} == {"Hall-A", "hall-b", "K\u00f6ln"}
