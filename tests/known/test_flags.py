"""Mistakes on the command line."""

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
