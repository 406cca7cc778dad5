"""The metrics of real processes, and the alert rules and the dashboard that read them."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from ops.watch import ROOT
from support.cluster import Cluster, wait_until
from support.feed import feed, page_of

RULES = ROOT / "packaging/alerts.yml"
DASHBOARD = ROOT / "packaging/dashboard.json"
CASES = Path(__file__).with_name("alert_cases.yml")


def promtool(*arguments, **options):
    done = subprocess.run(["promtool", *arguments], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.fixture(scope="module")
def pages(tmp_path_factory):
    """Of a leading controller, two that follow, every role, a gateway and a feed."""
    with Cluster(tmp_path_factory.mktemp("metrics") / "cluster", shards=4, control=3, gateway=1, tls=True) as cluster:
        cluster.run("bench", "--meters=100", "--rate=1k", "--duration=1s")
        names = [node["name"] for node in cluster.nodes() if node["role"] != "etcd"]
        wait_until(lambda: all(map(cluster.is_well, names)), what="every controller to lead or follow")
        found = {name: {path: cluster.page(name, path) for path in ("metrics", "health")} for name in names}
        cluster.run("archive", "start", "--to", cluster.dir.parent / "history")
        with feed("--from", cluster.dir.parent / "history") as port:
            return {**found, "feed": {path: page_of(port, path)[1] for path in ("metrics", "health")}}


def test_every_process_is_healthy_and_has_valid_metrics(pages):
    for page in pages.values():
        assert page["health"].startswith("ok")
        promtool("check", "metrics", input=page["metrics"])


def test_the_metric_names_the_role_to_add_for_as_long_as_status_does(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4, merge=1) as cluster:
        def advice():
            page = cluster.page("control-1", "metrics")
            return dict(re.findall(r'(?m)^tercet_cluster_add_role\{role="(\w+)"\} (\d)$', page))

        cluster.kill("merge-1")
        wait_until(lambda: advice() == {"write": "0", "merge": "1", "backup": "0"}, what="the advice")
        cluster.start("merge-1")
        wait_until(lambda: advice() == {"write": "0", "merge": "0", "backup": "0"}, what="its end")


def test_the_rules_are_valid_and_fire_when_they_should():
    promtool("check", "rules", RULES)
    promtool("test", "rules", CASES)


def test_every_alert_has_a_case_and_a_line_in_the_manual():
    for alert in re.findall(r"alert: (\w+)", RULES.read_text()):
        assert alert in CASES.read_text() and alert in (ROOT / "docs/monitoring.md").read_text()


def test_the_queries_of_the_dashboard_are_valid(tmp_path):
    panels = json.loads(DASHBOARD.read_text().replace("$__rate_interval", "1m"))["panels"]
    rules = [{"record": f"panel_{panel['id']}_{target['refId']}", "expr": target["expr"]}
             for panel in panels for target in panel.get("targets", [])]
    assert rules
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    promtool("check", "rules", tmp_path / "rules.yml")


@pytest.mark.parametrize("path", [RULES, DASHBOARD, ROOT / "docs/monitoring.md"], ids=lambda path: path.name)
def test_only_metrics_that_exist_are_named(pages, path):
    served = set(re.findall(r"(?m)^(?:# TYPE )?(tercet_\w+)", "".join(page["metrics"] for page in pages.values())))
    assert set(re.findall(r"tercet_\w+[a-z]\b", path.read_text())) <= served
