"""Later writes without a version that `tercet rollback` can't see."""

from known.marks import known, promised
from ops.test_rollback import at_first, counts, make_mistake, new_cluster, next_second, relay, send, set_all, values
from support.cluster import tercet


@known("RK1", seconds=15)
def test_a_key_that_was_deleted_again_stays_deleted(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    keys = ["plain", "versioned"]
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, keys, "old")
        to = next_second()
        send(cluster, [("DEL", key) for key in keys])
        until = next_second()
        send(cluster, [("DEL", "plain"), ("DELIFNEWER", "versioned", 1)])
        cluster.run("rollback", "--from=history", f"--to={to}", f"--until={until}", "--match=*")
        plain, versioned = values(cluster, keys)
    assert versioned is None
    promised(plain is None, "the key came back after a later DEL")


@known("RK2", seconds=15)
def test_a_last_write_of_the_same_value_is_kept(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, ["key"], "old")
        command = make_mistake(cluster, ["key"])
        with relay(cluster, at_first({b"GET": lambda: set_all(cluster, ["key"], "bad")})) as connect:
            said = tercet(*command, "--match=*", connect).stdout
    promised(said == counts(0, 1), said)
