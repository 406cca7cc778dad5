"""Runs the cases of archive_test.cc, and one of `tercet import`."""

import socket
import subprocess

from known.marks import known, promised
from known.test_simulated import simulate
from support.cluster import TERCET


@known("KN2", seconds=1, strict=True)
def test_a_source_stops_after_a_take_over_though_it_cannot_read_the_place():
    simulate("ASourceThatReachesNoPlaceIsTakenOver")


@known("MA3", seconds=1, strict=True)
def test_an_import_that_goes_on_as_advised_sends_no_acknowledged_row_again(tmp_path):
    def load(refused, *flags):
        with socket.create_server(("127.0.0.1", 0)) as server:
            server.settimeout(30)
            command = ["timeout", "60", TERCET, "import", f"--connect=127.0.0.1:{server.getsockname()[1]}", rows]
            with subprocess.Popen([*command, *flags], stderr=subprocess.PIPE, text=True) as running:
                with server.accept()[0] as connection, connection.makefile() as requests:
                    for header in requests:
                        words = [requests.readline().strip() for _ in range(2 * int(header[1:]))][1::2]
                        if words[0] == "IMPORT" and refused not in words:
                            applied.append(words[1])
                        connection.sendall(b"-READONLY closed\r\n" if refused in words else b":1\r\n")
                return running.stderr.read()

    rows, applied = tmp_path / "rows.csv", []
    rows.write_text("key,value\na,1\nb,2\nc,3\n")
    load(None, *load("b").split(" add ")[-1].split())
    assert set(applied) == {"a", "b", "c"}
    promised(len(applied) == 3, f"it sent {applied}")
