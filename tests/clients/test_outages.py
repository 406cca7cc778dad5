"""What stock libraries make of a time in which slots have no owner."""

import subprocess

import pytest

from clients.conftest import python_with_current_redis_py
from clients.slow_failover import older_writes_that_win
from clients.stock import HERE
from support.cluster import Cluster, wait_until


@pytest.mark.parametrize("way", ["large_value", "scan", "pool_of_two"])
def test_redis_py_with_large_calls_is_served_again_after_an_outage(tmp_path, way):
    python, report = python_with_current_redis_py(), tmp_path / "report"

    def await_word(word, timeout=60):
        wait_until(lambda: word in report.read_text(), timeout, f"the caller to be {word}")

    with Cluster(tmp_path / "cluster", {"hand_off_after": "1s"}, write=1, shards=4) as cluster:
        holders = [node["name"] for node in cluster.nodes("merge") + cluster.nodes("backup")]
        command = [python, HERE / "steady_caller.py", cluster.host, str(cluster.port), way]
        with open(report, "w") as output, subprocess.Popen(command, stdout=output) as caller:
            try:
                await_word("served")
                for name in holders:
                    cluster.pause(name)
                await_word("refused")
                for name in holders:
                    cluster.resume(name)
                await_word("recovered", 40)
            finally:
                caller.kill()


def test_a_pipeline_of_ioredis_keeps_its_order_through_a_slow_failover(tmp_path):
    assert older_writes_that_win(tmp_path / "cluster", request_timeout="5s", held_up_seconds=1) == 0
