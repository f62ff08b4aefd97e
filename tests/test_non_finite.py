"""Gradients that are not finite: a faulty worker is given up, and a job that learns nothing gets an error."""

import numpy as np
import pytest

import instep
from harness import host_name, local_rank, log


def train(faulty, value="nan", op="mean", size=3):
    """Every step also has a metric and a mask that are not finite."""

    def apply(update):
        log("applied", step=update.step, is_finite=bool(np.isfinite(update["w"]).all()))

    is_faulty = f"{host_name()[-1]}.{local_rank()}" in faulty
    with instep.join({}, apply, batch=2) as job:
        log("joined")
        for step in job.steps(until=150):
            step.submit("w", np.full(size, float(value) if is_faulty and step.number > 5 else 1.0), op)
            step.submit("best", np.full(9, np.inf), "min")
            if size > 1:
                step.submit("accuracy", np.nan)
                step.submit("mask", np.array([0, -np.inf]))
            step.advance()
    log("ended", outcome=job.outcome)


def steps_that_were_not_finite(cluster):
    return sorted({event.step for event in cluster.events("applied", is_finite=False)})


@pytest.mark.parametrize(
    "args",
    [
        {"faulty": ["1.1"]},
        {"faulty": ["0.0", "1.0", "1.1"], "value": "inf", "op": "sum"},
        {"faulty": ["1.0"], "value": "-inf", "op": "sample_mean", "size": 1},
    ],
)
def test_faulty_workers_are_given_up_for_good_and_the_others_finish(cluster, args):
    leader = cluster.coordinator(min_workers=4, patience=600, store=cluster.store())
    hosts = [cluster.host(train, 2, args, restarts=3) for _ in range(2)]
    cluster.wait_committed(1)
    cluster.operate("resize", "--min-workers", 1)
    assert hosts[1].wait() == 1
    hosts[0].wait()
    assert steps_that_were_not_finite(cluster) == list(range(6, 26))
    assert len(cluster.events("ended", outcome="finished")) == 4 - len(args["faulty"])
    assert len(cluster.events("joined")) == 4
    assert 'HostError: this worker\'s gradients, such as "w", were not finite' in hosts[1].output()
    assert 'in step 6, "w" was not finite on rank' in leader.output()


def test_metrics_and_masks_need_not_be_finite(cluster):
    cluster.run(train, hosts=1, args={"faulty": []}, patience=600)
    assert len(cluster.events("ended", outcome="finished")) == 2
    assert "not finite" not in cluster.coordinators[0].output()


def test_a_job_without_a_finite_gradient_fails_despite_restarts_and_goes_on_once_it_is_mended(cluster):
    leader = cluster.coordinator(store=cluster.store())
    host = cluster.host(train, args={"faulty": ["0.0"]}, restarts=1)
    assert host.wait() == 1
    assert "MismatchError: step 134" in host.output() and "not been finite for 128 steps" in host.output()
    assert steps_that_were_not_finite(cluster) == list(range(6, 134))
    cluster.finish(cluster.host(train, args={"faulty": []}))
    assert leader.running and cluster.events("ended", outcome="finished")


def train_with_a_scaler(init_scale, faulty=None, until=150):
    """The gradients of worker 1 are 1,000 times as large, so they overflow for ten steps longer."""
    import torch

    import instep.torch

    model = torch.nn.Linear(2, 1)
    model.register_buffer("least", torch.full((2,), torch.inf))
    scaler = torch.amp.GradScaler("cpu", init_scale=init_scale)
    optimizer = torch.optim.SGD(model.parameters())
    with instep.torch.join(model, optimizer, batch=1, scaler=scaler, wire_dtype=torch.float16) as job:
        for step in job.steps(until):
            loss = model(torch.ones(2)).sum() * 1000 ** local_rank()
            scaler.scale(loss + model.bias.sum() * (torch.nan if local_rank() == faulty else 0)).backward()
            if step.advance():
                log("applied", step=step.number, is_finite=not job.skipped)


def test_a_scaler_has_room_to_back_off_also_if_one_worker_overflows_for_longer(cluster):
    cluster.run(train_with_a_scaler, hosts=1, args={"init_scale": 2.0**120}, patience=600)
    assert steps_that_were_not_finite(cluster) == list(range(1, 115))


def test_one_small_gradient_of_a_pytorch_worker_is_enough(cluster):
    cluster.coordinator(min_workers=2, patience=600, store=cluster.store())
    host = cluster.host(train_with_a_scaler, 2, {"init_scale": 1.0, "faulty": 0})
    cluster.wait_committed(1, 120)
    cluster.operate("resize", "--min-workers", 1)
    assert host.wait() == 1 and '"torch/grad/bias", were not finite' in host.output()
    assert steps_that_were_not_finite(cluster) == list(range(1, 21))
    assert cluster.events("applied", step=150, is_finite=True)


def test_a_scale_that_is_too_low_to_unscale_by_is_an_error(cluster):
    host = cluster.host(train_with_a_scaler, args={"init_scale": 2.0**-140, "until": 200}, restarts=3)
    assert host.wait(120) != 0 and "160 steps in a row were skipped from step 1 on" in host.output()
