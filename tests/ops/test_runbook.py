"""The runbook's procedures, as they are written, with the Debian package on three machines."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from ops.machines import Machines, blocks
from support.cluster import TERCET, wait_until
from support.needs import need

KEYS = 200
REDIS = "REDISCLI_AUTH=$(cat password) redis-cli"


def steps(heading):
    pages = {"Deploy": "deployment.md", "Gateways": "deployment.md", "Salvage": "troubleshooting.md"}
    return blocks(pages.get(heading, "runbook.md"), heading)


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    need(os.geteuid() == 0, "root, to install a package in namespaces")
    folder = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "-B", folder], cwd=Path(TERCET).parent, check=True, capture_output=True)
    made, = folder.glob("tercet_*.deb")
    return made


def deploy(machines, package, edit=lambda script: script, settings=""):
    """All but the last step, which creates the cluster. `settings` is a script for sed."""
    credentials, etcd, install, start, helpers, _ = map(edit, steps("Deploy"))
    desk = machines[0].home / "desk"
    machines[0].run(f"mkdir {desk}; cd {desk}\n{credentials}")
    for n, machine in enumerate(machines, 1):
        shutil.copytree(desk / f"db{n}", machine.home, dirs_exist_ok=True)
        shutil.copy(package, machine.home)
        shutil.copy(desk / "admin.key", machine.home)
        machine.remember(f"ip={machine.address}\n{helpers}")
        machine.run(etcd.replace("ip=10.0.0.1\n", "") + install)
        machine.run(f"sed -i '{settings}' /etc/tercet/tercet.toml\n{start}")
    wait_until(lambda: machines[0].run("t status", check=False).count(" up ") == 9, what="every node")


@pytest.fixture(scope="module")
def machines(package, tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("runbook"), 3) as machines:
        deploy(machines, package)
        machines[0].run(steps("Deploy")[-1])
        for machine in machines:
            assert machine.run(steps("Gateways")[0]).endswith("OK\n")
        machines[0].run(f"t status --wait; for n in $(seq {KEYS}); do echo SET key$n value$n; done | {REDIS}")
        yield machines


def expect_all_well(machines):
    machines[1].run("ready 6380; t status --wait")
    replies = machines[1].run(f"for n in $(seq {KEYS}); do echo GET key$n; done | {REDIS}").splitlines()
    assert replies == [f"value{n + 1}" for n in range(KEYS)]


def test_the_deployment_is_closed_to_strangers(machines):
    def answers(*flags):
        return '"header"' in machines[1].run(f"curl -s -d '{{\"key\": \"AA==\"}}' {' '.join(flags)}", check=False)

    etcd = "10.0.0.1:2379/v3/kv/range"
    assert answers("--cacert etcd-ca.pem --cert etcd.pem --key etcd.key", f"https://{etcd}")
    assert not answers("--cacert etcd-ca.pem --cert cert.pem --key key.pem", f"https://{etcd}")
    assert not answers("--cacert etcd-ca.pem", f"https://{etcd}")
    assert not answers(f"http://{etcd}")
    assert "TLS" in machines[1].run("REDISCLI_AUTH=$(cat password) redis-cli -h 10.0.0.1 -p 6380 PING", check=False)
    assert "NOAUTH" in machines[1].run("redis-cli --tls --cacert ca.pem -h 10.0.0.1 -p 6380 GET key1", check=False)
    for page, code in {"7380/status.json": 401, "7380/metrics": 401, "6380/metrics": 401, "6380/health": 200}.items():
        ask = f"curl -s -o /dev/null -w '%{{http_code}}' --cacert ca.pem https://10.0.0.1:{page}"
        wait_until(lambda: machines[1].run(ask) == str(code), what=f"{code} from {page}")


def test_prometheus_can_scrape_from_another_machine(machines):
    for port in (7380, 6380):
        ask = f"curl -s --cacert ca.pem -u operator:$(cat desk/operator.password) https://10.0.0.2:{port}/metrics"
        assert "tercet_build_info" in machines[0].run(ask)


def test_the_user_of_the_nodes_can_give_no_order(machines):
    for command in ("purge", "confirm-time", "confirm-nodes", "upgrade"):
        assert "needs an admin key" in machines[0].run(
            f"! sudo -u tercet tercet {command} --config /etc/tercet/tercet.toml")
        machines[0].run(f"t {command}")


def test_a_gateway_is_reloaded_under_a_client_and_survives_a_wrong_file(machines):
    reload = steps("Gateways")[1]
    counted = machines[2].run(f"""
        {REDIS} -r 1500 -i 0.002 INCR reloads >counted 2>&1 &
        until test -s counted; do sleep 0.1; done
        {reload}
        sed -i s/ca.pem/none.pem/ /etc/tercet/gateway.toml
        if {reload.strip()}; then exit 1; fi
        sed -i s/none.pem/ca.pem/ /etc/tercet/gateway.toml
        {reload}
        wait $!; cat counted""")
    assert counted.split() == [str(n + 1) for n in range(1500)]
    wait_until(lambda: "db3-gateway-6379 at 10.0.0.3" in machines[0].run("t status"), what="its line in status")


def test_nodes_are_added_and_removed(machines):
    add, remove = steps("Add or remove a node")
    machines[0].run(add + "ready 6381; ready 6481; ready 6581; t status --wait\n" + remove)
    status = machines[0].run("t status")
    assert "db1-write-6381" in status and "db1-backup-6581" not in status
    expect_all_well(machines)


@pytest.mark.parametrize("heading", ["Restart or upgrade", "Replace a disk", "Salvage"])
def test_a_procedure_loses_no_key(machines, heading):
    procedure, = steps(heading)
    machines[0].run(procedure)
    expect_all_well(machines)


def test_one_etcd_member_is_replaced_and_then_all(machines):
    one, every = steps("Replace an etcd member")
    machines[0].run(one)
    expect_all_well(machines)
    for script in ("systemctl stop etcd", every, "systemctl start etcd"):
        for machine in machines:
            machine.run(script)
    wait_until(lambda: any("rebuilding cluster" in m.run("cat /var/log/tercet-control*") for m in machines))
    expect_all_well(machines)


def test_a_disk_is_restored_and_then_the_cluster_becomes_a_copy(machines):
    disk, copy = steps("Restore a disk image")
    machines[0].run(f"systemctl stop tercet-write@6380\n{disk}systemctl start tercet-write@6380; ready 6380")
    expect_all_well(machines)
    identity = "t status --json | grep cluster_id"
    original = machines[0].run(identity)
    each = "for d in $(ls /var/lib/tercet | grep -Ex '(control|write|merge|backup)-[0-9]+'); do\n{}\ndone\nwait\n"
    for script in (each.format("systemctl stop tercet-${d/-/@} &") + "systemctl stop etcd",
                   each.format(copy.replace("write-6380", "$d")) + steps("Replace an etcd member")[1],
                   "systemctl start etcd\n" + each.format("systemctl start tercet-${d/-/@}"),
                   "systemctl restart tercet-gateway@6379"):
        for machine in machines:
            machine.run(script)
    expect_all_well(machines)
    assert machines[0].run(identity) != original


def test_a_cluster_in_the_clear_is_created_only_on_the_operators_word(package, tmp_path):
    def in_the_clear(script):
        return script.replace("https:", "http:").replace("for side in ETCD ETCD_PEER", "for side in")

    def restart_controllers(edit):
        for machine in machines:
            machine.run(f"sed -i '{edit}' /etc/tercet/tercet.toml; systemctl restart tercet-control@7380")

    with Machines(tmp_path, 3) as machines:
        deploy(machines, package, in_the_clear, "/^tls_/d; /^etcd_/d; /^admins_/d; s/https:/http:/g")
        refusal = machines[0].run("! t create")
        assert all(gap in refusal for gap in ("no TLS", "--admins-file", "etcd is reached in the clear", "--insecure"))
        restart_controllers("1i insecure = true")
        machines[0].run("t create; ready 6380; t status --wait")
        restart_controllers("1d")
        machines[0].run("ready 6380; t status --wait")
