"""Mistakes of a program that no check sees. Each should be refused, or train as if it were not made."""

import contextlib
import ctypes

import numpy as np
import pytest
import torch

import instep.torch
from harness import local_rank, log
from in_process import run_here

_UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no check sees this mistake")


@_UNSEEN
@pytest.mark.parametrize("place", ["file", "native memory", "variable", "local array"])
def test_what_steps_keep_outside_the_state_outlasts_a_restart(cluster, place):
    def run(until, machine):
        torch.manual_seed(0)
        model, path, native = torch.nn.Linear(8, 8), cluster.dir / machine, ctypes.c_int()
        address, variable, average = ctypes.addressof(native), 0, np.zeros((8, 8), np.float32)
        path.write_text("")

        def on_apply(_):
            if place == "file":
                path.write_text(path.read_text() + ".")
            elif place == "native memory":
                ctypes.c_int.from_address(address).value += 1

        with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1, on_apply=on_apply) as job:
            for step in job.steps(until):
                model(torch.arange(8.0).roll(step.number) / 8).square().mean().backward()
                step.commit()
                variable += place == "variable"
                if place == "local array":
                    average += 0.1 * (model.weight.detach().numpy() - average)
        return path.read_text(), native.value, variable, average.tolist()

    with contextlib.suppress(instep.UsageError):
        run_here(cluster, lambda: run(6, "first"))
        assert run_here(cluster, lambda: run(12, "second")) == run(12, "undisturbed")


def train_one_step(mistake):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 1), global_batch=2) as job:
        for step in job.steps(1):
            rows = [[1.0, 1.0, 1.0], [5.0]] if mistake == "mean over tokens" else [[1.0], [3.0]]
            if mistake == "another order" and local_rank():
                rows.reverse()
            model(torch.tensor(rows[step.samples[0]])[:, None]).mean().backward()
            if step.commit():
                log("trained", weight=model.weight.item())


@_UNSEEN
@pytest.mark.parametrize("mistake", ["mean over tokens", "another order"])
def test_two_workers_train_as_one_would(cluster, mistake):
    cluster.host(train_one_step, 2, {"mistake": mistake}, min_workers=2, patience=600).wait(300)
    assert all(each.weight == -2 for each in cluster.events("trained"))
