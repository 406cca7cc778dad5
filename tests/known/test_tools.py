"""The operator's tools."""

from known.lab import Lab
from known.marks import known, promised
from support.cluster import tercet


@known("O24", seconds=1, strict=True)
def test_a_mistake_in_a_flag_exits_with_the_code_that_the_units_do_not_restart(tmp_path):
    secret = tmp_path / "secret"
    secret.touch(0o600)
    secret.write_text("a secret that is long enough")
    done = tercet("control", "--etcd=ftp://127.0.0.1/path", f"--data={tmp_path}/data", f"--secret-file={secret}",
                  "--listen=127.0.0.1:7380", check=False)
    assert "ftp://" in done.stderr, done.stderr
    promised(done.returncode == 2, f"it exited with {done.returncode}: {done.stderr}")


@known("R6", seconds=5)
def test_the_bench_changes_no_real_counter(tmp_path):
    with Lab(tmp_path) as lab:
        lab.client.insist([("SET", "count:{m00000007}", 4711)])
        lab.run("bench", "--meters=20", "--ops=set,incr", "--rate=1k", "--duration=2s", check=False)
        count = int(lab.send("GET", "count:{m00000007}"))
        promised(count == 4711, f"the bench changed a real counter from 4711 to {count}")
