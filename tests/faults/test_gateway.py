"""Faults as the clients of a gateway see them."""

import signal
import time

import pytest

from faults.rig import DEADLINE, NODE_ROLES, Rig
from support.cluster import wait_until

# These are the loads' own words for a connection that was closed or refused, and the reply after a crash.
ERRORS_OF_A_GATEWAYS_END = {"UNCERTAIN", "LOST", "NOTSENT"}


def test_resizing_gives_no_error(tmp_path):
    with Rig(tmp_path, gateway=1) as cluster:
        for role in NODE_ROLES:
            cluster.add(role)
        cluster.heal()
        for role in NODE_ROLES:
            cluster.run("remove", f"{role}-1")
    assert cluster.errors == set()


@pytest.mark.parametrize("harm", ["kill", "pause"])
def test_the_loss_of_a_node_is_only_a_pause(tmp_path, harm):
    with Rig(tmp_path, gateway=1, write=3, check_flags=["--gateway-deadline=10s"]) as cluster:
        for name, duties in ("write-1", "shards"), ("backup-1", "log_shards"):
            getattr(cluster, harm)(name)
            cluster.await_node(name, lambda node: node["state"] == "down" and node[duties] == 0, "to be replaced")
            cluster.wait_healthy(DEADLINE)  # Without the backup, that takes longer than the gateway's deadline.
            cluster.await_service()
            cluster.heal()
    assert cluster.errors == set()


def test_restarts_of_the_gateway_give_no_error(tmp_path):
    with Rig(tmp_path, gateway=1) as cluster:
        for _ in range(5):
            cluster.start("gateway-1")
        cluster.await_service()
        wait_until(lambda: cluster.metric("gateway-1", "client_taken_over") > 8, DEADLINE, "clients to be passed on")
    assert cluster.errors == set()


def test_a_restart_of_the_gateway_in_a_failover_closes_no_connection(tmp_path):
    with Rig(tmp_path, gateway=1, write=3) as cluster:
        cluster.pause("write-1")
        cluster.start("gateway-1")
        cluster.await_replaced("write-1")
        cluster.await_service()
    assert cluster.errors == set()


def test_a_crash_a_freeze_and_a_stop_of_the_gateway_give_no_wrong_answer(tmp_path):
    with Rig(tmp_path, gateway=1, other_errors=["FENCED"]) as cluster:
        cluster.pause("gateway-1")
        time.sleep(3)
        cluster.resume("gateway-1")
        for how in signal.SIGTERM, signal.SIGKILL:
            cluster.await_service()
            cluster.kill("gateway-1", how)
            cluster.start("gateway-1")
            assert (cluster.metric("gateway-1", "last_crash") > 0) == (how == signal.SIGKILL)
    assert cluster.errors <= ERRORS_OF_A_GATEWAYS_END | {"CLUSTERDOWN", "BACKLOG", "FENCED"}
