"""One face for all the stock clients: call(words...), multi(commands), scan(pattern), and a walk in two parts."""

import json
import subprocess
from pathlib import Path

HERE = Path(__file__).parent


class Refused(Exception):
    """The client reported an error."""


class Library:
    """A client library in a process of its own, which takes a request a line and gives a reply a line, in JSON."""

    def __init__(self, driver, cluster, password=None, backups=False, advised=False, timeout=None):
        """The last three options are for redis-py at a node.

        With `advised` it has the settings of docs/clients.md, and otherwise its defaults. `timeout` is for how
        many seconds it waits for a silent node.
        """
        options = json.dumps({"host": cluster.host, "port": cluster.port, "password": password, "backups": backups,
                              "ca": cluster.ca_file, "advised": advised, "timeout": timeout,
                              "seeds": [[node["host"], node["port"]] for node in cluster.nodes("write")]})
        self._process = subprocess.Popen(
            ["timeout", "300", *driver, options], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._process.terminate()
        self._process.communicate()

    def _ask(self, operation, argument):
        print(json.dumps([operation, argument]), file=self._process.stdin, flush=True)
        line = self._process.stdout.readline()
        assert line, "the client's process has ended"
        answer = json.loads(line)
        if "error" in answer:
            raise Refused(answer["error"])
        return answer["reply"]

    def call(self, *words):
        return self._ask("call", [str(word) for word in words])

    def multi(self, commands):
        return self._ask("multi", commands)

    def pipeline(self, commands):
        return self._ask("pipeline", commands)

    def outcomes(self, commands):
        """A pipeline whose errors stand among its replies, as their texts."""
        return self._ask("outcomes", commands)

    def each(self, commands):
        """Sends them as a busy program would, overlapping if the library can do that."""
        return self._ask("each", commands)

    def scan(self, pattern):
        return self._ask("scan", pattern)

    def begin_walk(self):
        """Returns the first keys of a walk over the write nodes that the client knows now."""
        return self._ask("begin_walk", 5)

    def end_walk(self):
        return self._ask("end_walk", None)


class RedisCli:
    def __init__(self, cluster, password=None, backups=False):
        self._cluster = cluster
        self.seed = "gateway-1" if cluster.nodes("gateway") else "backup-1" if backups else "write-1"
        self._login = ["--no-auth-warning", "-a", password] if password else []
        self._login += ["--tls", "--cacert", cluster.ca_file] if cluster.ca_file else []
        self._backups = backups

    def _run(self, node, *arguments, lines=()):
        command = ["redis-cli", "-c", "-h", node["host"], "-p", str(node["port"]), *self._login, *arguments]
        done = subprocess.run(command, input="\n".join(lines), capture_output=True, text=True, timeout=60)
        if done.returncode != 0 or not done.stdout and done.stderr:
            raise Refused(done.stderr)
        return done.stdout.splitlines()

    def _last_reply(self, commands):
        if self._backups:
            commands = [["READONLY"], *commands]
        node = self._cluster.node(self.seed)
        lines = [" ".join(json.dumps(str(word)) for word in words) for words in commands]
        last = self._run(node, "--json", lines=lines)[-1]
        try:
            return json.loads(last)
        except ValueError:
            raise Refused(last) from None

    def call(self, *words):
        return self._last_reply([words])

    def each(self, commands):
        return [self.call(*words) for words in commands]

    def multi(self, commands):
        # The first command takes redis-cli to the slot's owner.
        return self._last_reply([["EXISTS", commands[0][1]], ["MULTI"], *commands, ["EXEC"]])

    def scan(self, pattern):
        return self._run(self._cluster.node(self.seed), "--scan", "--pattern", pattern)


def commands_processed(node):
    """How many commands this node has taken, this question's INFO included."""
    command = ["redis-cli", "-h", node["host"], "-p", str(node["port"]), "INFO", "stats"]
    return int(subprocess.check_output(command, text=True).split("total_commands_processed:")[1].split()[0])
