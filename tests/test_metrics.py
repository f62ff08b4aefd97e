"""The loop's scalars, removals by cause, drift and commit lag, in `/metrics` and on the live page."""

import math
import os
import re
import signal
import subprocess
import time

import ml_dtypes
import numpy as np
import pytest

import instep
from harness import first_to, flagged, host_name, wait_until
from test_monitoring import BROWSER, fetch

ODD_NAME = '<img src=x> "a\\b"\n'


def train(until=None):
    state = {"w": np.zeros(4)}

    def apply(update):
        state["w"] += update["w"]
        if host_name() == "host-0" and flagged("drift") and first_to("drifted"):
            state["w"] += 1

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until):
            time.sleep(0.05)
            step.submit("w", np.ones(4))
            step.submit("grad/bias", 1.0)
            step.submit("loss", np.float32(step.number + int(host_name()[-1])))
            step.submit("tokens", 100, "sum")
            step.submit("norm", math.inf, "max")
            step.submit(ODD_NAME, np.array([0.5], ml_dtypes.bfloat16))
            if step.number == 2:
                step.submit("accuracy", np.float16(0.25))
            step.advance()


def start(cluster, hosts, until=None, **options):
    """Returns the page's address."""
    address = cluster.free_address()
    cluster.coordinator(http=address, store=cluster.store(), min_workers=2, **options)
    for _ in range(hosts):
        cluster.host(train, args={"until": until})
    return f"http://{address}/"


def scrape(page):
    lines = [line.rsplit(" ", 1) for line in fetch(page + "metrics")[1].splitlines() if line.startswith("instep_")]
    return {name.removeprefix("instep_"): float(value) for name, value in lines}


def family(metrics, name):
    return {key.partition('"')[2][:-2]: value for key, value in metrics.items() if key.startswith(name + "{")}


def test_the_combined_scalars_of_the_last_step_are_metrics(cluster):
    page = start(cluster, 2, until=10, patience=600)
    cluster.finish()
    wait_until(lambda: scrape(page).get("finished"), "the end")
    expected = {"loss": 10.5, "tokens": 200, "norm": math.inf, "accuracy": 0.25, r"<img src=x> \"a\\b\"\n": 0.5}
    assert family(scrape(page), "scalar") == expected
    losses = {report["step"]: report["values"]["loss"] for report in cluster.status()["scalars"]}
    assert losses == {step: step + 0.5 for step in range(1, 11)}


def test_each_removal_is_counted_under_its_cause(cluster):
    page = start(cluster, 6, patience=600)
    cluster.wait_committed(cluster.wait_members(6)["committed"] + 3)
    faults = {
        "drift": lambda: cluster.flag("drift"),
        "left": cluster.hosts[1].terminate,
        "exited": lambda: os.kill(cluster.hosts[2].children()[0], signal.SIGKILL),
        "host_lost": cluster.hosts[3].kill,
        "evicted": lambda: cluster.operate("evict", "host-4"),
    }
    for cause, inflict in faults.items():
        inflict()
        wait_until(lambda cause=cause: family(scrape(page), "removals_total").get(cause), cause)
    assert cluster.status()["removals_by_cause"] == dict.fromkeys(faults, 1)
    assert scrape(page)["drifted_workers_total"] == 1


def test_the_commit_lag_follows_an_outage_of_the_store(cluster):
    page = start(cluster, 2, patience=600)
    cluster.wait_committed(5)
    os.rename(cluster.dir / "store", cluster.dir / "unmounted")
    wait_until(lambda: scrape(page).get("commit_lag_seconds", 0) > 3, "a lag")
    assert scrape(page)["commit_lag_steps"] >= 1
    os.rename(cluster.dir / "unmounted", cluster.dir / "store")
    wait_until(lambda: scrape(page).get("commit_lag_seconds", 9) < 2, "its end")


@pytest.mark.skipif(not BROWSER, reason="needs Chromium")
def test_a_browser_charts_the_scalars_and_takes_no_name_for_markup(cluster):
    page = start(cluster, 2, until=10, patience=600)
    wait_until(lambda: scrape(page).get("finished"), "the end")
    flags = ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"]
    flags += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", f"--user-data-dir={cluster.dir / 'browser'}"]
    flags += ["--enable-logging=stderr", "--virtual-time-budget=2500", "--dump-dom"]
    browser = subprocess.run([BROWSER, *flags, page], capture_output=True, text=True, timeout=200)
    assert "CONSOLE" not in browser.stderr
    assert re.search(r"<h2>loss <small>10.500 at step 10</small></h2><svg.*?<path d=\"M[\d. ]+h0L", browser.stdout)
    assert "<h2>&lt;img src=x&gt;" in browser.stdout and "<h2>norm <small>not finite" in browser.stdout
