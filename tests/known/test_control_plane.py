"""Faults of the leading controller and of etcd."""

import shutil
import signal
import time

from known.lab import Lab
from known.marks import known, promised


def container(lab, host_name, boot_id):
    """A launcher that gives a process its own host name, on the kernel with this boot id."""
    (lab.dir / boot_id).write_text(boot_id)
    script = f'hostname {host_name}; mount --bind {lab.dir / boot_id} /proc/sys/kernel/random/boot_id; exec "$@"'
    return ["unshare", "--uts", "--mount", "sh", "-ec", script, "sh"]


@known("R43", seconds=40)
def test_a_running_container_outlasts_the_loss_of_etcd(tmp_path):
    """Three hosts each run one container of each role. etcd loses its data, and one container restarts meanwhile. It
    reports before the others of its host, whose way to the controller opens 3 s later."""
    with Lab(tmp_path, write=3, merge=3, backup=3) as lab:
        def start(name):
            return lab.by_hand(name, *lab.reach(), launcher=container(lab, f"container-{name}", f"host-{name[-1]}"))

        processes = {}
        for name in lab.others("control-1", "etcd-1"):
            lab.kill(name, signal.SIGTERM)
            processes[name] = start(name)
            lab.wait_settled()
        assert len({node["machine"] for node in lab.entries().values()}) == 3

        lab.kill_together(["etcd-1", "control-1"])
        shutil.rmtree(lab.data("etcd-1") / "member")
        processes["merge-1"].kill()
        processes["merge-1"].wait()
        processes["merge-1"] = start("merge-1")
        lab.cut(["write-1", "backup-1"], ["control-1"])
        lab.start("etcd-1")
        lab.start("control-1")
        lab.leader()
        time.sleep(3)
        lab.mend()
        time.sleep(10)
        stopped = {name: lab.log(name).splitlines()[-1] for name in processes if processes[name].poll() is not None}
        promised(not stopped, f"these nodes had no fault, and stopped: {stopped}")
