"""Who may see and do what."""

import secrets
import signal
import urllib.error

from known.lab import Lab
from known.marks import known, promised
from known.wire import tally
from support.cluster import tercet


@known("R52", seconds=5)
def test_status_is_not_shown_to_a_client_without_a_password(tmp_path):
    with Lab(tmp_path, shards=1) as lab:
        try:
            page = lab.page("control-1", "status.json")
        except urllib.error.HTTPError as refusal:
            assert refusal.code in (401, 403)
            page = ""
        promised(lab.node("write-1")["host"] not in page, "a request with no password got the nodes' addresses")


@known("R50", seconds=5)
def test_what_a_node_is_given_does_not_let_its_holder_remove_another(tmp_path):
    with Lab(tmp_path, shards=1, backup=3) as lab:
        tercet("remove", "backup-3", *lab.reach(), check=False)
        promised("backup-3" in lab.entries(), "the file with which every node joins was enough to remove one")


@known("R50", seconds=15)
def test_a_new_secret_is_rolled_out_with_no_stop(tmp_path):
    """As a new password is: the file is replaced, and each process is restarted in turn."""
    with Lab(tmp_path, merge=1, backup=1) as lab:
        lab.write_to_every_shard()
        (lab.dir / "secret").write_text(secrets.token_hex(32))
        for name in lab.others("etcd-1"):
            lab.kill(name, signal.SIGTERM)
            lab.by_hand(name, *lab.reach()) if name != "control-1" else lab.run("local", "start", name, check=False)
            refused = lab.refused_writes(8)
            promised(not refused, f"after the restart of {name}, writes get {tally(refused)}")
