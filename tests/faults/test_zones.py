"""The loss of a whole zone: a third of each role, of the controllers and of etcd."""

import shutil

import pytest

from faults.rig import DEADLINE, NODE_ROLES, Rig

SHAPE = {"write": 6, "merge": 3, "backup": 3, "control": 3, "shards": 16}


def in_zone(cluster, zone):
    return [node["name"] for node in cluster.nodes() if node["zone"] == zone]


def await_spread(cluster):
    return cluster.wait_status(lambda status: status["healthy"] and status["shards"]["zone_exposed"] == 0, DEADLINE,
                               "every shard to be spread over the zones")


def lose(cluster, names, how):
    if how == "cut":
        cluster.cut(names, [*cluster.others(*names), "clients"])
        return
    cluster.kill_together(names)
    for name in names:
        if cluster.node(name)["role"] in NODE_ROLES:
            shutil.rmtree(cluster.data(name))


@pytest.mark.parametrize("how", ["destroyed", "cut"])
def test_the_zone_of_the_leading_controller_is_lost_and_no_shard_stops(tmp_path, how):
    with Rig(tmp_path, zones=3, **SHAPE) as cluster:
        zones = {node["name"]: node["zone"] for node in cluster.nodes()}
        for role in (*NODE_ROLES, "control", "etcd"):
            assert {node["zone"] for node in cluster.nodes(role)} == {"zone-1", "zone-2", "zone-3"}
        assert all(node["zone"] == zones[node["name"]] for node in await_spread(cluster)["nodes"])

        lost = in_zone(cluster, zones[cluster.leader()])
        lose(cluster, lost, how)
        cluster.await_service()
        for node in cluster.nodes("merge"):
            if node["name"] not in lost:
                cluster.await_merges(node["name"])
        cluster.wait_status(lambda status: status["shards"]["zone_exposed"] == SHAPE["shards"], DEADLINE, "a warning")
        cluster.heal()
        await_spread(cluster)


def test_a_running_cluster_that_is_given_zones_outlasts_the_loss_of_one(tmp_path):
    with Rig(tmp_path, **SHAPE) as cluster:
        assert all(node["zone"] == node["name"] for node in cluster.nodes() + cluster.status()["nodes"])
        cluster.run("local", "up", "--zones=3")
        assert {node["zone"] for node in await_spread(cluster)["nodes"]} == {"zone-1", "zone-2", "zone-3"}
        assert cluster.node(cluster.add("backup"))["zone"] == "zone-1"
        await_spread(cluster)
        lose(cluster, in_zone(cluster, "zone-1"), "destroyed")
        cluster.await_service()
