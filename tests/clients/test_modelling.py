"""Runs the examples of docs/modelling.md."""

import re
import shlex
import subprocess
import sys

import pytest

from clients.running import DEBIANS_PYTHON
from clients.stock import HERE
from known.wire import Link


def shown(reply):
    if isinstance(reply, list):
        return f"[{', '.join(map(shown, reply))}]"
    if isinstance(reply, bytes):
        return f'"{reply.decode()}"'
    return "nil" if reply is None else str(reply)


@pytest.mark.parametrize("cluster", [1], ids=["gateway"], indirect=True)
def test_each_example_replies_as_the_page_shows(cluster):
    page = (HERE.parents[1] / "docs/modelling.md").read_text()
    blocks = re.findall(r"^```(\w*)\n(.*?)^```$", page, re.M | re.S)
    lines = "".join(text for language, text in blocks if not language).splitlines()
    assert lines
    with Link((cluster.host, cluster.port)) as link:
        for line in lines:
            command, expected = line.split("  ->  ")
            assert shown(link.call(*shlex.split(command))) == expected, line
        program, = (text for language, text in blocks if language == "python")
        for python in (sys.executable, DEBIANS_PYTHON):
            subprocess.run([python, "-c", program.replace("6380", str(cluster.port))], check=True)
            link.call("MSET", "{m3}:fw", "queued")  # This clears its version.
