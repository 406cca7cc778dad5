"""Both ways to install, tried away from the checkout, by a user who is not root."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.cluster import TERCET, reserve_ports

BUILD = Path(TERCET).parent
NOT_ROOT = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"] * (os.geteuid() == 0)


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=300, **options)
    assert done.returncode == 0, f"{command}:\n{done.stdout}{done.stderr}"
    return done.stdout + done.stderr


@pytest.fixture(scope="module", params=["package", "cmake"])
def prefix(request):
    with tempfile.TemporaryDirectory() as folder:  # pytest's own folders are closed to other users.
        root = Path(folder)
        if request.param == "package":
            run("cpack", "-B", root / "made", cwd=BUILD)
            package, = root.glob("made/tercet_*.deb")
            assert "libc6" in run("dpkg-deb", "--field", package, "Depends")
            run("dpkg-deb", "--extract", package, root)
        else:
            run("cmake", "--install", BUILD, "--strip", "--prefix", root / "usr/local")
        root.chmod(0o777)
        yield root, root / ("usr" if request.param == "package" else "usr/local")


def test_a_local_cluster_and_the_bench_work(prefix):
    root, usr = prefix
    port, claim = reserve_ports()

    def tercet(*arguments):
        return run(*NOT_ROOT, "tercet", *arguments, "--dir", "demo", cwd=root, env={"PATH": f"{usr}/bin:/usr/bin"})

    with claim:
        try:
            tercet("local", "up", "--port", port, "--shards=4")
            assert "none wrong" in tercet("bench", "--meters=100", "--rate=1k", "--duration=1s")
            assert "takes its clients over" in tercet("local", "start", "gateway-1")
            assert (root / "demo/secret").stat().st_uid != 0
        finally:
            tercet("local", "down")


def test_every_link_in_the_manual_leads_to_an_installed_file(prefix):
    manual = prefix[1] / "share/doc/tercet"
    links = {link for page in manual.glob("*.md") for link in re.findall(r"]\((?!https?:)([^)#]+)", page.read_text())}
    assert "runbook.md" in links
    assert [link for link in links if not (manual / link).is_file()] == []


def test_systemd_accepts_the_units(prefix):
    root, usr = prefix
    shutil.copytree("/usr/lib/systemd/system", root / "usr/lib/systemd/system", symlinks=True, dirs_exist_ok=True,
                    ignore=lambda _, names: [name for name in names if not name.endswith((".target", ".slice"))])
    units = [unit.name.replace("@", "@6380") for unit in usr.glob("lib/systemd/system/tercet-*")]
    assert len(units) == 7
    assert run("systemd-analyze", "verify", f"--root={root}", *units) == ""


def test_one_line_of_the_settings_starts_several_nodes(prefix, tmp_path):
    usr = prefix[1]
    example = (usr / "share/tercet/tercet.toml").read_text()

    def wanted(settings):
        folder = Path(tempfile.mkdtemp(dir=tmp_path))
        (folder / "tercet.toml").write_text(settings)
        run(usr / "lib/systemd/system-generators/tercet-generator", folder,
            env={"PATH": "/usr/bin", "TERCET_SETTINGS": folder / "tercet.toml"})
        return {link.name: link.resolve(strict=True).name for link in folder.glob("tercet-nodes.target.wants/*")}

    assert wanted(example) == {}
    assert wanted(example.replace("# machine_nodes", "machine_nodes")) == {
        f"tercet-{role}@{port}.service": f"tercet-{role}@.service"
        for role, port in [("write", 6380), ("write", 6381), ("write", 6382), ("merge", 6480), ("backup", 6580)]}
    assert list(wanted("machine-nodes='write=0, backup = 1'  # write=2\r\n")) == ["tercet-backup@6580.service"]
    assert list(wanted('"machine_nodes" = ["merge=1"]\n')) == ["tercet-merge@6480.service"]


@pytest.mark.parametrize("role", ["write", "merge", "backup", "control"])
def test_each_unit_and_the_example_settings_get_as_far_as_the_secret(prefix, role):
    root, usr = prefix
    example = (usr / "share/tercet/tercet.toml").read_text()
    (root / "tercet.toml").write_text(example.replace("/etc/tercet", str(root)))
    unit = (usr / f"lib/systemd/system/tercet-{role}@.service").read_text()
    command = unit.split("ExecStart=tercet ")[1].splitlines()[0].replace("%i", "6380").replace("/etc/tercet", str(root))
    done = subprocess.run([usr / "bin/tercet", *command.split()], capture_output=True, text=True, timeout=60)
    assert f"--secret-file: can't read {root}/secret" in done.stderr
    assert f"RestartPreventExitStatus={done.returncode}" in unit
    assert "\nAfter=time-sync.target\n" in unit
