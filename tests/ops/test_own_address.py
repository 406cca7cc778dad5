"""A process whose own address is of no use to others says so."""

import subprocess

from support.cluster import TERCET, tercet, wait_until
from support.isolated import IsolatedCluster


def test_a_follower_says_why_it_can_not_point_to_a_leader_on_a_wildcard(tmp_path):
    with IsolatedCluster(tmp_path / "cluster", shards=2) as cluster:
        cluster.kill("control-1")
        secret = f"--secret-file={cluster.dir / 'secret'}"
        command = [*cluster.enter, TERCET, "control", f"--listen=0.0.0.0:{cluster.port + 90}", secret,
                   f"--etcd={cluster.url('etcd-1')}", f"--data={tmp_path / 'wild'}"]
        with subprocess.Popen(command) as wild:
            try:
                wait_until(lambda: tercet("status", "--json", f"--control=127.0.0.1:{cluster.port + 90}", secret,
                                          launcher=cluster.enter, check=False).stdout)
                for node in cluster.nodes("write") + cluster.nodes("merge") + cluster.nodes("backup"):
                    cluster.kill(node["name"])  # They would draw the lead to the controller that they know.
                cluster.start("control-1")
                assert "has no --advertise" in cluster.run("status", check=False).stderr
            finally:
                wild.kill()


def test_a_host_name_that_resolves_to_loopback_is_named(tmp_path):
    (tmp_path / "hosts").write_text("127.0.1.1 db1\n")
    launcher = ["unshare", "--map-root-user", "--mount", "--net", "sh", "-c",
                'ip link set lo up && mount --bind "$0" /etc/hosts && exec timeout 3 "$@"', tmp_path / "hosts"]
    done = tercet("control", "--listen=db1:7380", "--etcd=127.0.0.1", f"--data={tmp_path / 'data'}",
                  launcher=launcher, check=False)
    assert "db1 resolves only to a loopback address" in done.stderr
