"""Debian's Redis exporter and redis-py, as an operator points them at a gateway of several threads."""

import re
import subprocess
import urllib.request
from contextlib import ExitStack, contextmanager

import pytest
import redis

from ops.watch import ROOT
from support.cluster import PORTS_PER_CLUSTER, Cluster, wait_until

KEYS, EXPIRING = 20_000, 300
ODD_NAME = '<b>"x\\y=é'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("exporter")
    rules = re.search(r"user exporter on \S+ (.*)", (ROOT / "docs/monitoring.md").read_text())[1]
    (folder / "users").write_text(f"user exporter on >p {rules}\nuser app on >p ~* +@all\n"
                                  f"user {ODD_NAME} on >p ~* +@all\n")
    with Cluster(folder / "cluster", shards=16, gateway=1, **{"users-file": folder / "users"}) as running:
        yield running


@contextmanager
def connect(cluster, user="app", **options):
    """Its commands share one connection, and its pipelines another."""
    pool = redis.ConnectionPool(host=cluster.host, port=cluster.port, username=user, password="p", **options)
    try:
        yield redis.Redis(connection_pool=pool, single_connection_client=True)
    finally:
        pool.disconnect()


@pytest.fixture
def scrape(cluster):
    address = f"{cluster.host}:{cluster.port + PORTS_PER_CLUSTER - 1}"

    def fetch():
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics") as page:
                series = re.findall(r"(?m)^(redis_.*) (\S+)$", page.read().decode())
                return {name: float(value) for name, value in series}
        except OSError:
            return {}

    with subprocess.Popen(["prometheus-redis-exporter", f"-redis.addr={cluster.host}:{cluster.port}",
                           "-redis.user=exporter", "-redis.password=p", f"-web.listen-address={address}"]) as exporter:
        yield fetch
        exporter.terminate()


def test_the_exporter_gets_true_figures(cluster, scrape):
    with connect(cluster) as client:
        for first in range(0, KEYS, 100):
            pipeline = client.pipeline(transaction=False)
            for number in range(first, first + 100):
                pipeline.set(f"{{m{number % 700}}}:{number}", "v", exat=2**32 if number < EXPIRING else None)
            pipeline.execute()
        client.set("{m1}:701", "again")
        client.delete("{m2}:702")
        wanted = {"redis_up": 1, 'redis_db_keys{db="db0"}': KEYS - 1, 'redis_db_keys_expiring{db="db0"}': EXPIRING,
                  'redis_commands_total{cmd="set"}': KEYS + 1, 'redis_commands_total{cmd="del"}': 1,
                  "redis_connected_clients": 3, 'redis_exporter_last_scrape_error{err=""}': 0}
        figures = {}
        try:
            wait_until(lambda: figures.update(scrape()) or wanted.items() <= figures.items())
        finally:
            assert {name: figures.get(name) for name in wanted} == wanted
    assert figures["redis_memory_used_bytes"] > 0 and "redis_cpu_user_seconds_total" in figures
    assert figures['redis_commands_duration_seconds_total{cmd="set"}'] > 0
    assert "redis_slowlog_length" in figures and 'redis_db_avg_ttl_seconds{db="db0"}' not in figures


def test_a_library_finds_and_ends_the_clients_that_scan(cluster):
    with connect(cluster) as operator, ExitStack() as stack:
        assert operator.config_set("slowlog-log-slower-than", 0)
        assert operator.config_get("slowlog-log*") == {"slowlog-log-slower-than": "0"}
        scanners = [stack.enter_context(connect(cluster, ODD_NAME, client_name=f"job-{number}")) for number in range(8)]
        for scanner in scanners:
            assert scanner.execute_command("PREFIX", "{none}") == []
        found = [client for client in operator.client_list() if client["tot-scans"] != "0"]
        assert [client["name"] for client in found] == [f"job-{number}" for number in range(8)]
        assert found[0]["user"] == r'<b>"x\x5cy\x3dé'
        assert operator.client_info()["cmd"] == "client|info"
        wait_until(lambda: [entry["command"] for entry in operator.slowlog_get(-1)].count(b"PREFIX {none}") == 8)
        assert cluster.metrics("gateway-1")[r'tercet_commands_total{command="prefix",user="<b>\"x\\y=é"}'] == 8
        assert operator.client_kill_filter(user=ODD_NAME) == 8
        for scanner in scanners:
            with pytest.raises(redis.ConnectionError):
                scanner.connection.read_response()
