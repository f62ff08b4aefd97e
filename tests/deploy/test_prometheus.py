"""The alert rules and the dashboard's queries, on a real Prometheus that scrapes a real job."""

import contextlib
import json
import re
import subprocess
import time
from urllib.parse import urlencode

import pytest

import instep
from harness import wait_until
from harness.cluster import ROOT
from test_monitoring import TOKEN, fetch

MONITORING, TOOLS = ROOT / "deploy/monitoring", ROOT / ".tools/deploy/usr/bin"
RULES = MONITORING / "alerts.yaml"

HEALTHY = dict.fromkeys(re.findall(r"instep_(\w+)", RULES.read_text()), "0x40")
HEALTHY |= dict.fromkeys(["leader", "stored", "goodput", "committed_step", "scalar"], "1x40")
HEALTHY["agreed_step"] = "0+100x40"


@pytest.mark.parametrize(
    ("series", "alert"),
    [
        ({}, None),
        ({"finished": "1x40", "since_commit_seconds": "0+60x40", "goodput": "0x40"}, None),
        ({"stopped": "1x40", "since_commit_seconds": "0+60x40", "goodput": "0x40"}, None),
        ({"finished": "0x5 stale", "stopped": "1x5 stale", "leader": "1x5 stale"}, None),
        ({"finished": "1x5 stale", "leader": "1x5 stale"}, None),
        ({"finished": "0x5 stale", "leader": "1x5 stale"}, "HasNoLeader"),
        ({"leader": "0x40"}, "HasNoLeader"),
        ({"data_lost": "1x40"}, "DataIsMissing"),
        ({"since_commit_seconds": "0+60x40"}, "IsStalled"),
        ({"recovering": "1x40"}, "RecoveryIsStuck"),
        ({"commit_lag_seconds": "0+60x40"}, "CommitsLag"),
        ({"save_interval_seconds": "600x40", "commit_lag_seconds": "660x40", "since_commit_seconds": "660x40"}, None),
        ({"save_interval_seconds": "600x40", "commit_lag_seconds": "700x40"}, "CommitsLag"),
        ({"stored": "0x40"}, "StoreIsIncomplete"),
        ({"failed_snapshots": "0+1x40"}, "SnapshotsFail"),
        ({"drifted_workers_total": "0x30 1x10"}, "StateHasDrifted"),
        ({"mismatches_total": "0x30 1x10"}, "SubmissionsDiffer"),
        ({"goodput": "0.3x40"}, "GoodputIsLow"),
        ({"scalar": "1x30" + " NaN" * 10}, "ScalarIsNotFinite"),
        ({"scalar": "1x30" + " Inf" * 10}, "ScalarIsNotFinite"),
        ({"warnings": "1x40"}, "HasAWarning"),
    ],
)
def test_each_fault_sets_off_its_own_alert_and_no_other(tmp_path, series, alert):
    inputs = [{"series": f'instep_{name}{{job="a"}}', "values": values} for name, values in (HEALTHY | series).items()]
    check_firing(tmp_path, inputs, alert)


@pytest.mark.parametrize(
    ("name", "value", "alert"),
    [
        ("agreed_step", "7", "IsStalled"),
        ("data_lost", "1", "DataIsMissing"),
        ("stored", "0", "StoreIsIncomplete"),
        ("warnings", "1", "HasAWarning"),
    ],
)
def test_an_alert_fires_while_the_lead_passes_round(tmp_path, name, value, alert):
    inputs = [{"series": f'instep_{it}{{job="a"}}', "values": values} for it, values in HEALTHY.items() if it != name]
    # Three coordinators lead for a minute each, and then none does for a minute.
    for turn in range(3):
        values = " ".join(value if minute % 4 == turn else "stale" for minute in range(41))
        inputs.append({"series": f'instep_{name}{{job="a", instance="{turn}"}}', "values": values})
    check_firing(tmp_path, inputs, alert)


def check_firing(tmp_path, inputs, alert):
    firing = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "40m",
        "exp_samples": [{"labels": f'{{alertname="Instep{alert}"}}', "value": 1}] if alert else [],
    }
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": [firing]}
    (tmp_path / "test.yaml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    subprocess.run([TOOLS / "promtool", "test", "rules", tmp_path / "test.yaml"], check=True)


def train():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            time.sleep(0.1)
            step.submit("loss", 1 / step.number)
            step.advance()


def test_every_panel_and_rule_gets_data_from_a_running_job(cluster):
    subprocess.run([TOOLS / "promtool", "check", "rules", RULES], check=True)
    cluster.env["INSTEP_TOKEN"] = TOKEN
    page, server = cluster.free_address(), cluster.free_address()
    cluster.coordinator(http=page, store=cluster.store())
    cluster.host(train)
    key = cluster.wait_committed(3)["page"].partition("key=")[2]
    scrape = {"job_name": "run-1", "authorization": {"credentials": key}, "static_configs": [{"targets": [page]}]}
    settings = cluster.dir / "prometheus.yml"
    settings.write_text(json.dumps({"global": {"scrape_interval": "1s"}, "scrape_configs": [scrape]}))
    flags = [f"--config.file={settings}", f"--storage.tsdb.path={cluster.dir}/data", f"--web.listen-address={server}"]
    cluster.spawn("prometheus", [str(TOOLS / "prometheus"), *flags])

    def has_data(query):
        query = query.replace("$job", "run-1").replace("$__rate_interval", "1m")
        with contextlib.suppress(OSError):
            code, text = fetch(f"http://{server}/api/v1/query?{urlencode({'query': query})}")
            return code == 200 and json.loads(text)["data"]["result"]

    panels = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    for query in [*queries, *(f"instep_{name}" for name in HEALTHY)]:
        wait_until(lambda query=query: has_data(query), query)
