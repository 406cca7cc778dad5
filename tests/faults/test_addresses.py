"""A node that others can't reach where it says that they can."""

from faults.rig import DEADLINE, Rig, entry


def await_blame(cluster, name):
    def blamed(status):
        return any(name in str(trouble) and "--advertise" in str(trouble) for trouble in status["troubles"])

    status = cluster.wait_status(lambda status: blamed(status) and entry(status, name)["shards"] == 0, DEADLINE,
                                 f"{name} to be blamed and to have no shard")
    assert status["degraded"]


def test_a_node_that_advertises_a_closed_port_gets_no_slots(tmp_path):
    with Rig(tmp_path) as cluster:
        cluster.launch("node", "--role=write", "--name=lost", "--machine=lost", "--data", tmp_path / "lost",
                       f"--listen=127.0.0.90:{cluster.port + 90}", f"--advertise=127.0.0.90:{cluster.port + 91}",
                       *cluster.reach())
        await_blame(cluster, "lost")
        cluster.await_service()
        assert entry(cluster.status(), "lost")["shards"] == 0
        cluster.run("remove", "lost")
    assert cluster.errors <= {"MOVED"}


def test_a_node_whose_address_stops_taking_connections_loses_its_slots(tmp_path):
    with Rig(tmp_path) as cluster:
        node = cluster.node("write-2")
        cluster.inside("nft", f"add rule ip faults cuts ip daddr {node['host']} tcp dport {node['port']} "
                              "tcp flags syn drop")
        await_blame(cluster, "write-2")
        cluster.await_service()
        cluster.heal()
        cluster.await_useful("write-2")
