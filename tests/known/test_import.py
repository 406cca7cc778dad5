"""What is still open about imports."""

import socket
import subprocess

from known.marks import known, promised
from support.cluster import TERCET


@known("JO1", seconds=1, strict=True)
def test_an_import_undoes_no_write_that_followed_an_uncertain_row(tmp_path):
    (tmp_path / "rows.csv").write_text("key,value\nk,imported\n")
    values = []
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(30)
        command = [TERCET, "import", f"--connect=127.0.0.1:{server.getsockname()[1]}", tmp_path / "rows.csv"]
        with subprocess.Popen(["timeout", "60", *command]), server.accept()[0] as connection:
            requests = connection.makefile()
            for header in requests:
                words = [requests.readline().strip() for _ in range(2 * int(header[1:]))][1::2]
                if words[0] != "IMPORT":
                    connection.sendall(b"+OK\r\n")
                elif values:
                    values.append(words[-1])
                    connection.sendall(b":1\r\n")
                else:
                    values += [words[-1], "a client's"]
                    connection.sendall(b"-UNCERTAIN the write may or may not be applied\r\n")
    promised(values[-1] == "a client's", "the row was sent again, over a client's later write")
