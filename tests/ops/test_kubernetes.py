"""The containers of docs/kubernetes.md as processes, on loopback and with folders for their volumes."""

import json
import re
import shutil
import subprocess
from contextlib import ExitStack, closing

import yaml

from ops.gateways import Client
from ops.watch import ROOT
from support.cluster import TERCET, Cluster, wait_until

PAGE = (ROOT / "docs/kubernetes.md").read_text()
SERVICE, NODES, CLIENT_POD = yaml.safe_load_all("---\n".join(re.findall(r"(?ms)^```yaml\n(.*?)^```$", PAGE)))
GRACE_SECONDS = 30  # The default of Kubernetes.


class Container:
    def __init__(self, stack, spec, pod, port, mounts):
        self._stack, self._spec, self._port = stack, spec, port
        fields = {"metadata.name": pod, "spec.nodeName": f"host-of-{pod}"}
        self._changes = {f"$({each['name']})": fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
                         for each in spec.get("env", [])}
        self._changes |= {f"{pod}.write.db.svc": "127.0.0.1", "0.0.0.0": "127.0.0.1"}
        self._changes |= {f"={each['mountPath']}/": f"={mounts[each['mountPath']]}/" for each in spec["volumeMounts"]}
        self._own_port = re.search(r"--listen=\S+(:\d+)", " ".join(spec["command"]))[1]
        self.start()

    def _local(self, word):
        word = word.replace(self._own_port, f":{self._port}")
        for old, new in self._changes.items():
            word = word.replace(old, new)
        return TERCET if word == "tercet" else word

    def start(self):
        self.process = self._stack.enter_context(subprocess.Popen(list(map(self._local, self._spec["command"]))))
        self._stack.callback(self.process.kill)

    def passes(self, probe):
        assert self.process.poll() is None
        if get := self._spec[probe].get("httpGet"):  # The kubelet checks no certificate, and shows none.
            command = ["curl", "-fsk", f"{get['scheme'].lower()}://127.0.0.1:{get['port']}{get['path']}"]
        else:
            command = self._spec[probe]["exec"]["command"]
        return subprocess.run(list(map(self._local, command)), capture_output=True).returncode == 0

    def await_probe(self, probe):
        wait_until(lambda: self.passes(probe), what=probe)


def write_toml(path, **keys):
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items()))


def test_pods_start_together_and_are_named_before_they_are_ready():
    assert NODES["spec"]["podManagementPolicy"] == "Parallel" and SERVICE["spec"]["publishNotReadyAddresses"]
    labels = NODES["spec"]["template"]["metadata"]["labels"].items()
    assert SERVICE["spec"]["selector"].items() <= labels and NODES["spec"]["selector"]["matchLabels"].items() <= labels
    domain = "{name}.{namespace}.svc".format(**SERVICE["metadata"])
    assert NODES["spec"]["serviceName"] == SERVICE["metadata"]["name"] and f"--advertise=$(POD).{domain}" in PAGE


def test_a_client_of_the_sidecar_counts_on_through_a_rolling_update_and_a_scaling_in(tmp_path):
    with Cluster(tmp_path / "cluster", shards=8, write=1, gateway=1, tls=True) as cluster, ExitStack() as stack:
        def run(spec, pod, port):
            (tmp_path / pod).mkdir()
            return Container(stack, spec, pod, port, {"/data": tmp_path / pod, "/etc/tercet": config})

        config, ports = shutil.copytree(cluster.dir / "tls", tmp_path / "config"), range(cluster.port + 90, 65536)
        _, control, _, secret = cluster.reach()
        write_toml(config / "tercet.toml", control=[control], secret_file=str(secret), tls_ca_file=cluster.ca_file,
                   tls_cert_file=str(config / "gateway-1.pem"), tls_key_file=str(config / "gateway-1.key"))
        write_toml(config / "gateway.toml", cluster=[f"127.0.0.1:{port}" for port in ports[1:3]],
                   tls_ca_file=cluster.ca_file)
        sidecar = run(CLIENT_POD["initContainers"][0], "app", ports[0])
        sidecar.await_probe("livenessProbe")
        assert not sidecar.passes("startupProbe")

        cluster.pause("control-1")
        spec, = NODES["spec"]["template"]["spec"]["containers"]
        pods = [run(spec, f"pod-{number}", ports[number]) for number in (1, 2)]
        for pod in pods:
            pod.await_probe("startupProbe")
            assert pod.passes("livenessProbe") and not pod.passes("readinessProbe")
        cluster.resume("control-1")
        for pod in pods:
            pod.await_probe("readinessProbe")
        sidecar.await_probe("startupProbe")
        client = stack.enter_context(closing(Client(("127.0.0.1", ports[0]))))

        def count(to):
            assert [client.ask(f"INCR key{number}") for number in range(50)] == [f":{to}"] * 50

        count(1)
        for number, pod in enumerate(pods, start=1):
            pod.process.terminate()
            count(2 * number)
            assert pod.process.wait(GRACE_SECONDS) == 0
            pod.start()
            count(2 * number + 1)
            pod.await_probe("readinessProbe")
        cluster.run("remove", "pod-2")
        wait_until(lambda: not pods[1].passes("readinessProbe"), what="the removed pod to be unready")
        assert pods[1].passes("livenessProbe")
        count(6)
