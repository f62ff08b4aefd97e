"""The live page, `/metrics`, `/health`, timelines and JSON logs, all of a real job."""

import contextlib
import json
import re
import shutil
import socket
import statistics
import subprocess
import time
import urllib.error
import urllib.request
from collections import defaultdict
from itertools import pairwise

import numpy as np
import pytest

import instep
from harness import host_name, log, wait_until

TOKEN = "correct horse battery staple"
BROWSER = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")


def train():
    """host-0 takes 100 ms a step, and host-1 twice that."""
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            offered = time.monotonic()
            time.sleep(0.2 if host_name() == "host-1" else 0.1)
            step.submit("w", np.ones(1000, np.float32))
            closing = time.monotonic()
            step.commit()
            log("step", step=step.number, offered=offered, closing=closing, receipt=time.monotonic())


def start(cluster, token=TOKEN, names=("host-0", "host-1")):
    """Returns the page's address and its query, as `instep status` prints them."""
    cluster.env |= {"INSTEP_TOKEN": token}
    cluster.coordinator(http=cluster.free_address(), min_workers=4, patience=600)
    for name in names:
        cluster.host(train, workers=2, name=name)
    page, _, query = cluster.wait_committed(12)["page"].partition("?")
    return page, f"?{query}"


def fetch(url, method="GET", **headers):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(urllib.request.Request(url, method=method, headers=headers), timeout=10) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_only_the_key_opens_the_page_and_the_key_opens_nothing_else(cluster):
    page, query = start(cluster)
    key = query.removeprefix("?key=")
    assert f"{page}{query}" in cluster.command("status", "--join", cluster.addresses()).stdout
    assert key not in cluster.coordinators[0].output()
    for path in "", "status.json", "metrics", "timeline.json":
        assert fetch(page + path + query)[0] == fetch(page + path, Authorization=f"Bearer {key}")[0] == 200
        for wrong in "", "?key=", query[:-1]:
            assert fetch(page + path + wrong)[0] == 401
        assert fetch(page + path, Authorization=f"Bearer {TOKEN}")[0] == 401
        assert fetch(page + path + query, method="POST")[0] == 405
    assert fetch(page + "health") == (200, "ok\n")
    assert cluster.command("stop", "--join", cluster.addresses(), env={"INSTEP_TOKEN": key}).returncode == 1


def test_without_a_token_only_loopback_is_served_under_its_own_name(cluster):
    listen = cluster.free_address()
    result = cluster.command("coordinator", "--listen", listen, "--dir", cluster.dir / "c", "--http", "0.0.0.0:0")
    assert result.returncode == 1 and "only loopback" in result.stderr
    address = cluster.free_address()
    cluster.host(train, http=address)
    wait_until(lambda: "has 1 members" in cluster.hosts[0].output(), "the embedded job")
    assert fetch(f"http://{address}/status.json")[0] == 200
    assert fetch(f"http://{address}/status.json", Host="rebound.example")[0] == 401


def test_idle_and_garbled_connections_keep_out_neither_a_health_check_nor_a_step(cluster):
    page, _ = start(cluster)
    host, port = page.removeprefix("http://").strip("/").split(":")
    with contextlib.ExitStack() as stack:
        for index in range(500):
            stranger = stack.enter_context(socket.create_connection((host, int(port))))
            stranger.sendall([b"", b"GET / HT", b"\xff" * 100][index % 3])
        assert fetch(page + "health")[0] == 200
        sockets = subprocess.check_output(["ls", f"/proc/{cluster.coordinators[0].pid}/fd"]).split()
        assert len(sockets) < 150
        cluster.wait_committed(cluster.status()["committed"] + 3)


def test_metrics_agree_with_the_job_and_blame_the_straggler(cluster):
    page, query = start(cluster)

    def scrape():
        lines = fetch(page + "metrics" + query)[1].splitlines()
        assert lines[-1] == "# EOF"
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}

    wait_until(lambda: scrape()["instep_committed_step"] >= 20, "twenty steps")
    metrics = scrape()
    # A step is timed when it is agreed, and its samples count when it is committed. A scrape may fall in between.
    steps, committed = metrics["instep_agreed_step"], metrics["instep_committed_step"]
    assert steps - committed == metrics["instep_commit_lag_steps"] <= 1
    assert (metrics["instep_leader"], metrics["instep_members"], metrics["instep_hosts"]) == (1, 4, 2)
    assert (metrics["instep_step_seconds_count"], metrics["instep_samples_total"]) == (steps, 4 * committed)
    assert sum(value for name, value in metrics.items() if name.startswith("instep_workers{")) == 4
    assert 0.05 < metrics['instep_step_part_seconds_total{part="stragglers"}'] / steps < 0.2
    # Half of every step is spent waiting for host-1, and a busy machine only adds to the rest.
    assert 0.2 < metrics["instep_goodput"] < 0.65
    assert cluster.status()["figures"]["stragglers"][0]["host"] == "host-1"


def seconds_within(step, slices) -> dict[str, float]:
    seconds = defaultdict(float)
    for event in slices:
        if step["ts"] <= event["ts"] < step["ts"] + step["dur"]:
            seconds[event["name"]] += event["dur"] / 1e6
    return seconds


def test_a_timeline_of_steps_to_come_tells_the_straggler_from_negotiation(cluster):
    page, query = start(cluster)
    first, out = cluster.status()["committed"] + 3, cluster.dir / "timeline.json"
    result = cluster.command("timeline", "--join", cluster.addresses(), "--from", first, "--steps", 20, "--out", out)
    assert f"steps {first} to {first + 19}" in result.stdout
    events = json.loads(out.read_text())["traceEvents"]
    tracks = {event["tid"]: event["args"]["name"] for event in events if event["name"] == "thread_name"}
    slices = defaultdict(list)
    for event in (event for event in events if event["ph"] == "X"):
        slices[tracks[event["tid"]]].append(event)

    steps = [event["name"] for event in slices["steps"] if event["name"].startswith("step ")]
    assert steps == [f"step {number}" for number in range(first, first + 20)]
    waits, negotiations = [], []
    for step in (event for event in slices["steps"] if event["name"].startswith("step ")):
        recorded = cluster.wait_events("step", 4, step=step["args"]["step"])
        first_receipt = min(it.receipt for it in recorded)
        for host in "host-0", "host-1":
            spent, own = seconds_within(step, slices[host]), [it for it in recorded if it.host == host]
            # The workers hear of an entry after the leader, and it hears of their calls after they are made.
            assert spent["compute"] >= max(it.closing - it.offered for it in own)
            after_compute = spent["waiting for a straggler"] + spent["negotiation"] + spent["exchange and save"]
            assert after_compute <= first_receipt - max(it.closing for it in own)
        spent = seconds_within(step, slices["host-0"])
        waits.append(spent["waiting for a straggler"])
        negotiations.append(spent["negotiation"])
    # One stall of the machine moves a mean. The means are checked in crates/sim/tests/scripts/paces.rs.
    assert statistics.median(waits) > 0.05 and statistics.median(negotiations) < 0.02
    assert sum(event["args"]["tensors"] for event in slices["rounds"]) == 20
    # Perfetto drops a slice that overlaps another on its track without lying inside it.
    for track in "host-0", "host-1", "rounds":
        spans = sorted((event["ts"], event["ts"] + event["dur"]) for event in slices[track])
        assert all(before[1] <= after[0] for before, after in pairwise(spans))

    def saved():
        return json.loads(fetch(f"{page}timeline.json{query}&from={first}&steps=20")[1])["traceEvents"] == events

    wait_until(saved, "the page to give the same timeline", timeout=10)


def test_json_logs_have_one_object_a_line_with_the_epoch(cluster):
    coordinator = cluster.coordinator(log_format="json")
    host = cluster.host(train, env={"INSTEP_LOG_FORMAT": "json"})
    cluster.wait_committed(1)
    host.terminate()
    assert host.wait() == 1 and "keep this disk (" in host.output()
    assert any("notice" in json.loads(line)["message"] for line in host.output().splitlines())
    records = [json.loads(line) for line in coordinator.output().splitlines()]
    assert all({"timestamp", "level", "message"} <= record.keys() for record in records)
    assert any("joined from host-0" in record["message"] and record["epoch"] == 1 for record in records)


@pytest.mark.skipif(not BROWSER, reason="needs Chromium")
def test_a_browser_shows_the_job_and_takes_no_name_for_markup(cluster):
    page, query = start(cluster, names=("<img src=x>", "host-1"))
    cluster.hosts[1].pause()
    wait_until(lambda: '"silent"]' in fetch(f"{page}status.json{query}")[1], "the page to know of the silence")
    flags = ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"]
    flags += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", f"--user-data-dir={cluster.dir / 'browser'}"]
    flags += ["--enable-logging=stderr", "--virtual-time-budget=2500", "--dump-dom"]
    browser = subprocess.run([BROWSER, *flags, page + query], capture_output=True, text=True, timeout=120)
    assert "CONSOLE" not in browser.stderr
    shown = re.search("<main.*</main>", browser.stdout, re.DOTALL)[0]
    assert '<dd id="waiting">a sign of life from host-1</dd>' in shown
    assert '<dd id="program">no version on 2 of 2 hosts</dd>' in shown and "2 silent on host-1" in shown
    assert len(re.findall(r'title="rank \d, \S+: waiting', shown)) == 2
    assert len(re.findall(r'title="rank \d, \S+: silent', shown)) == 2
    assert "<span>&lt;img src=x&gt;</span>" in shown and "<span><img" not in shown
    assert re.search(r'<path d="M[\d. ]+L', shown) and "<title>step 12: " in shown
    assert re.search('id="stragglers">.*<td>host-1</td>.*id="epochs">.*2 joined from host-1', shown, re.DOTALL)


def test_a_paused_host_is_still_named_once_its_peers_have_given_up_on_their_links_to_it(cluster):
    start(cluster)
    cluster.hosts[1].pause()
    status = cluster.wait_status(lambda now: any(host["silent_ms"] > 2500 for host in now["hosts"]), "a long silence")
    assert status["waiting_for"] == "a sign of life from host-1"


def submit_an_extra_tensor():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            step.submit("w", np.ones(1000, np.float32))
            step.submit("<b>loss", 1.0)
            step.commit()


def test_a_mismatch_shows_in_the_metrics_and_on_the_page(cluster):
    page, query = start(cluster)
    before = fetch(page + "metrics" + query)[1]
    assert "\ninstep_mismatches_total 0\n" in before and "last_mismatch_step" not in before
    assert cluster.status()["last_mismatch"] is None
    assert cluster.host(submit_an_extra_tensor).wait() != 0
    # The page is answered from a status that is up to half a second old.
    last = wait_until(lambda: json.loads(fetch(page + "status.json" + query)[1])["status"]["last_mismatch"], "it", 3)
    after = fetch(page + "metrics" + query)[1]
    assert "\ninstep_mismatches_total 1\n" in after and f"\ninstep_last_mismatch_step {last['step']}.0\n" in after
    assert (last["kind"], last["tensor"]) == ("extra", "<b>loss")


def count_steps():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            step.commit()


def test_a_new_leader_has_the_timeline_of_the_last_steps(cluster):
    leader = cluster.coordinator(min_workers=3, store=cluster.store())
    hosts = [cluster.host(count_steps) for _ in range(3)]
    cluster.wait_committed(20)
    hosts[0].kill()
    cluster.wait_members(2)
    leader.kill()
    leader.start()
    out = cluster.dir / "timeline.json"
    command = "timeline", "--join", cluster.addresses(), "--out", out
    wait_until(lambda: cluster.command(*command).returncode == 0, "a timeline", timeout=30)
    names = {event["name"] for event in json.loads(out.read_text())["traceEvents"]}
    assert f"step {cluster.status()['committed'] - 5}" in names
