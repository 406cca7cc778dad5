"""A local cluster in network and mount namespaces of its own, where packets can be dropped and disks mounted.

Nothing outside can reach it, so clients run through `run`, `spawn` or `inside`.
"""

import json
import os
import signal
import subprocess
import sys

from support.cluster import TERCET, Cluster, wait_until

# Left to itself, the kernel would send the clients' packets from the first write node's address.
CLIENT_HOST = "127.0.255.1"
_SET_UP = f"""
PATH=$PATH:/usr/sbin
ip link set lo up
for hosts in 127.0.0.0/8 127.0.0.1; do ip route replace local $hosts dev lo src {CLIENT_HOST} table local; done
nft 'add table ip faults; add chain ip faults cuts {{ type filter hook input priority 0; }}'
echo ready
exec cat
"""
_FETCH = "import sys, urllib.request as u; print(u.build_opener(u.ProxyHandler({})).open(sys.argv[1]).read().decode())"


class Job:
    """`tercet bench` or `tercet probe` in the background, with --json."""

    def __init__(self, command, output):
        self._out, self._err = output.with_suffix(".out"), output.with_suffix(".err")
        with self._out.open("w") as out, self._err.open("w") as err:
            self._process = subprocess.Popen([*command, "--json"], stdout=out, stderr=err)

    def stderr(self):
        return self._err.read_text(errors="replace")

    def await_output(self, condition, what, timeout=90):
        def met():
            assert self._process.poll() is None, f"{self._out.stem} ended early:\n{self.stderr()[-4000:]}"
            return condition()

        return wait_until(met, timeout, what)

    def totals(self):
        """The probe's latest line, or an empty dict."""
        lines = self._out.read_text().split("\n")[:-1]
        return json.loads(lines[-1]) if lines else {}

    def end(self):
        """Ends the load, waits for the read-back, and returns the exit code."""
        self._process.send_signal(signal.SIGTERM)
        return self._process.wait(300)

    def finish(self):
        """Like end(), for a job that must succeed. Returns what was printed."""
        code = self.end()
        assert code == 0, f"{self._out.stem} exited with {code}:\n{self.stderr()[-4000:]}"
        return self._out.read_text()

    def abandon(self):
        self._process.kill()
        self._process.wait()


class IsolatedCluster(Cluster):
    def __init__(self, folder, settings=None, **shape):
        super().__init__(folder, settings, **shape)
        as_root = os.geteuid() == 0
        # The namespaces last while this process reads its input.
        self._keeper = subprocess.Popen(
            ["unshare", "--net", "--mount", *([] if as_root else ["--map-root-user"]), "sh", "-ec", _SET_UP],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self._keeper.stdout.readline() == "ready\n", "can't set up a network namespace with nftables"
        self.enter = ["nsenter", f"--target={self._keeper.pid}", "--net", "--mount",
                      *([] if as_root else ["--user", "--preserve-credentials"])]
        self._jobs = []
        self._by_hand = []

    def run(self, *arguments, environment=(), **options):
        """`environment` holds NAME=VALUE words, which the processes that the command starts inherit."""
        return super().run(*arguments, launcher=[*self.enter, "env", *environment], **options)

    def inside(self, *command, check=True):
        """Runs any program in the namespaces, and returns its output."""
        done = subprocess.run([*self.enter, *map(str, command)], capture_output=True, text=True, timeout=180,
                              env={**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"})
        assert not check or done.returncode == 0, f"{command} exited with {done.returncode}:\n{done.stderr}"
        return done.stdout

    def begin(self, *command):
        """Starts any program in the namespaces, with pipes for its input and output."""
        return subprocess.Popen([*self.enter, *map(str, command)], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                text=True)

    def page(self, name, path):
        return self.inside(sys.executable, "-I", "-c", _FETCH, self.url(name, path))

    def spawn(self, command, *flags):
        job = Job([*self.enter, TERCET, command, f"--dir={self.dir}", *flags],
                  self.dir.parent / f"{command}-{len(self._jobs)}")
        self._jobs.append(job)
        return job

    def launch(self, *arguments):
        """Starts a server process by hand. It ends with the cluster."""
        with (self.dir / "logs/by-hand.log").open("a") as log:
            self._by_hand.append(subprocess.Popen([*self.enter, TERCET, *map(str, arguments)], stderr=log))

    def others(self, *names):
        return [node["name"] for node in self.nodes() if node["name"] not in names]

    def cut(self, senders, receivers, both_ways=True):
        """Drops the packets between two lists of processes. "clients" may be among them."""
        hosts = {node["name"]: node["host"] for node in self.nodes()} | {"clients": CLIENT_HOST}
        sides = [", ".join(hosts[name] for name in side) for side in (senders, receivers)]
        ways = [sides, sides[::-1]] if both_ways else [sides]
        self.inside("nft", ";".join(f"add rule ip faults cuts ip saddr {{{a}}} ip daddr {{{b}}} drop" for a, b in ways))

    def limit(self, name, rate):
        """Caps all that a process sends, at a rate such as "40mbit". A cluster has one such cap."""
        self.inside("tc", "qdisc", "replace", "dev", "lo", "root", "handle", "1:", "htb", check=False)
        self.inside("tc", *f"class replace dev lo parent 1: classid 1:1 htb rate {rate} burst 256k".split())
        self.inside("tc", *"qdisc replace dev lo parent 1:1 sfq".split(), check=False)
        self.inside("nft",
                    "add chain ip faults caps { type filter hook output priority 0; }; flush chain ip faults caps;"
                    f"add rule ip faults caps ip saddr {self.node(name)['host']} meta priority set 1:1")

    def mend(self):
        self.inside("nft", "flush chain ip faults cuts")

    def down(self):
        for job in self._jobs:
            job.abandon()
        for process in self._by_hand:
            process.kill()
            process.wait()
        if (self.dir / "cluster.json").exists():
            self.stop()
        self._keeper.communicate()  # Unmounts the disks.
        self.enter = []
        super().down()
