"""A joiner that the job can't use is told why, and `instep status` says the same once its host is gone."""

import math
import os
import subprocess
import time
from pathlib import Path

import pytest

import instep
from harness import await_flag


def train_on_a_cosine(horizon, rate=1e-3):
    import torch

    import instep.torch

    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.AdamW(model.parameters(), lr=rate)
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda count: 1 + math.cos(math.pi * count / horizon))
    with instep.torch.join(model, optimizer, scheduler=scheduler, global_batch=12) as job:
        for step in job.steps():
            time.sleep(0.05)
            model(torch.ones(len(step.samples), 4)).square().mean().backward()
            step.advance()


def refusal(cluster, host):
    assert host.wait(200) == 1
    status = cluster.wait_status(lambda it: it["refused"] and it["refused"][0]["host"] == host.name, "the refusal")
    return status["refused"][0]["reason"]


def test_a_joiner_with_another_schedule_is_told_the_setting_and_status_shows_it(cluster):
    coordinator = cluster.coordinator(store=cluster.store(), patience=600, keep_every=5)
    cluster.host(train_on_a_cosine, 2, {"horizon": 100_000})
    cluster.wait_status(lambda status: status["kept"], "a snapshot of a trained state", 200)
    other_function = cluster.host(train_on_a_cosine, 1, {"horizon": 1_000}, restarts=0)
    words = "the `lr_lambda` of scheduler"
    assert words in refusal(cluster, other_function) and words in other_function.output()
    assert "refused      host-1" in (screen := cluster.attempt("status").stdout) and words in screen
    assert words in coordinator.output()
    other_rate = cluster.host(train_on_a_cosine, 1, {"horizon": 100_000, "rate": 0.5}, restarts=0)
    assert "lr is 0.5 here but 0.001 in the job" in refusal(cluster, other_rate)


def train(error=None, at=0):
    with instep.join({}, lambda update: None, batch=1) as job:
        for count, step in enumerate(job.steps()):
            time.sleep(0.02)
            if error and count == at:
                raise ValueError(error)
            step.advance()


def fail_before_joining():
    await_flag("go")
    raise SystemExit(7)


def test_status_lists_failed_joiners_as_plain_text_and_no_member_that_failed_later(cluster):
    cluster.coordinator(store=cluster.store(), patience=600)
    cluster.host(train)
    cluster.wait_committed(3)
    assert cluster.host(train, 1, {"error": "late", "at": 20}, restarts=0).wait() == 1
    assert cluster.status()["refused"] == []
    joiner = cluster.host(train, 1, {"error": "no\n\x1b[2J<b>data"}, restarts=0)
    assert refusal(cluster, joiner) == "ValueError: no  [2J<b>data"
    early = cluster.host(fail_before_joining, restarts=0)
    cluster.wait_status(lambda status: any(host["name"] == early.name for host in status["hosts"]), "the host")
    cluster.flag("go")
    assert "exit status: 7" in refusal(cluster, early)


@pytest.mark.skipif("INSTEP_LAST_RELEASE" not in os.environ, reason="needs `make releases`")
def test_this_build_and_a_release_refuse_each_other_by_name(cluster):
    release = Path(os.environ["INSTEP_LAST_RELEASE"]) / ".venv/bin/instep"
    coordinator = cluster.coordinator(store=cluster.store())
    asked = subprocess.run([release, "status", "--join", coordinator.address], capture_output=True, text=True)
    assert asked.returncode == 1 and "protocol version" in asked.stderr

    address = cluster.free_address()
    cluster.spawn("released", [release, "coordinator", "--listen", address, "--dir", cluster.dir / "released"])
    names = "the other end runs instep 0.2.0 (protocol version 7), and this one instep "
    cluster.wait_status(lambda _: names in cluster.command("status", "--join", address).stderr, "the refusal")
    assert names in coordinator.output()
