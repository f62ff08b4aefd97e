"""A program that is started again with other settings is refused, unless the job is told to adopt them."""

import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler

import instep.torch
from harness import log
from in_process import Killed, run_here


class Noam:
    def __init__(self, optimizer, steps):
        self.optimizer, self.warmup, self.count = optimizer, steps, 0

    def step(self):
        self.count += 1
        for group in self.optimizer.param_groups:
            group["lr"] = 0.01 * self.count / self.warmup


def warm_then_cosine(optimizer, steps):
    parts = [lr_scheduler.LinearLR(optimizer, total_iters=2), lr_scheduler.CosineAnnealingLR(optimizer, steps)]
    return lr_scheduler.SequentialLR(optimizer, parts, [2])


def of_transformers(optimizer, steps):
    from transformers import get_cosine_schedule_with_warmup

    return get_cosine_schedule_with_warmup(optimizer, 2, steps)


SCHEDULES = {
    "transformers": of_transformers,
    "none": lambda *_: None,
    "cosine": lr_scheduler.CosineAnnealingLR,
    "cycle": lambda optimizer, steps: lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=steps),
    "milestones": lambda optimizer, steps: lr_scheduler.MultiStepLR(optimizer, [steps // 4]),
    "function": lambda optimizer, steps: lr_scheduler.LambdaLR(optimizer, lambda count: 1 - count / steps),
    "nested": warm_then_cosine,
    "hand-written": Noam,
}


def build(schedule="cosine", steps=12, bias_decay=0.0, kind="AdamW", **settings):
    torch.manual_seed(0)
    model = nn.Linear(3, 3)
    groups = [{"params": [model.weight]}, {"params": [model.bias], "weight_decay": bias_decay}]
    settings = {"lr": 0.01} | settings
    if settings.pop("is_tensor", False):
        settings["lr"] = torch.tensor(settings["lr"])
    optimizer = getattr(torch.optim, kind)(groups, **settings)
    return model, optimizer, SCHEDULES[schedule](optimizer, steps)


def plain_steps(count, model, optimizer, scheduler):
    rates = []
    for _ in range(count):
        rates.append(optimizer.param_groups[0]["lr"])
        model(torch.ones(3)).sin().sum().backward()
        for part in filter(None, [optimizer, scheduler]):
            part.step()
        optimizer.zero_grad()
    return rates


def train(until, settings, killed_in=None, checkpoint_of=0):
    """Returns the rate at the top of each step, and the weights."""
    model, optimizer, scheduler = parts = build(**settings)
    if checkpoint_of:
        plain_steps(checkpoint_of, *(saved := build(**settings)))
        for part, other in zip(filter(None, parts), saved, strict=False):
            part.load_state_dict(other.state_dict())
    rates = []
    # A large state keeps the log short beside it, so that no snapshot is taken and a kill leaves steps to replay.
    options = {"scheduler": scheduler, "extra_state": {"ballast": nn.Linear(512, 512)}}
    with instep.torch.join(model, optimizer, batch=1, **options) as job:
        for step in job.steps(until):
            if step.number == killed_in:
                raise Killed
            rates.append(optimizer.param_groups[0]["lr"])
            model(torch.ones(3)).sin().sum().backward()
            step.commit()
    log("ended", until=until, weights=model.weight.tolist())
    return rates, model.weight.tolist()


def adopted_after_4(old, new, until):
    """The new program from its start, with the old one's weights and moments after step 4."""
    plain_steps(4, *(first := build(**old)))
    plain_steps(4, *(second := build(**new)))
    second[0].load_state_dict(first[0].state_dict())
    for ours, theirs in zip(second[1].state.values(), first[1].state.values(), strict=True):
        ours.update(theirs)
    return plain_steps(until - 4, *second), second[0].weight.tolist()


@pytest.mark.parametrize(
    ("schedule", "change", "name"),
    [
        ("none", {"lr": 0.001}, "lr is 0.001 here but 0.01 in the job"),
        ("none", {"betas": (0.5, 0.9)}, "betas"),
        ("cosine", {"bias_decay": 0.5}, "param_groups/1/weight_decay"),
        ("cosine", {"lr": 0.001, "steps": 24}, "initial_lr.*T_max is 24 here but 12"),
        ("cycle", {"steps": 24}, "total_steps"),
        ("milestones", {"steps": 24}, "milestones"),
        ("function", {"lr": 0.001, "steps": 24}, "initial_lr"),
        ("transformers", {"steps": 24}, "num_training_steps is 24 here"),
        ("none", {"schedule": "cosine"}, "number of schedulers"),
        ("cycle", {"schedule": "none"}, "number of schedulers"),
        ("cycle", {"schedule": "cosine"}, "CosineAnnealingLR"),
        ("nested", {"steps": 24}, "T_max"),
        ("hand-written", {"steps": 24}, "warmup"),
        ("function", {"schedule": "nested"}, "SequentialLR"),
        ("nested", {"schedule": "cycle"}, "OneCycleLR"),
    ],
    ids=str,
)
def test_other_settings_are_refused_by_name_until_they_are_adopted(cluster, schedule, change, name):
    old, new = {"schedule": schedule}, {"schedule": schedule} | change
    run_here(cluster, train, {"until": 4, "settings": old})
    for env in {}, {"INSTEP_ADOPT_SETTINGS": "3"}:
        with pytest.raises(instep.StateMismatch, match=rf"(?s){name}.*--adopt-settings.*step 4"):
            run_here(cluster, train, {"until": 9, "settings": new}, env=env)
    run_here(cluster, train, {"until": 9, "settings": new, "killed_in": 7}, env={"INSTEP_ADOPT_SETTINGS": "4"})
    assert run_here(cluster, train, {"until": 9, "settings": new})[1] == adopted_after_4(old, new, 9)[1]
    with pytest.raises(instep.StateMismatch, match="other settings"):
        run_here(cluster, train, {"until": 10, "settings": old})
    assert run_here(cluster, train, {"until": 10, "settings": new})[1] == adopted_after_4(old, new, 10)[1]


def test_the_loop_sees_the_new_rate_in_the_first_step_and_a_kill_in_that_step_adopts_nothing(cluster):
    new, env = {"lr": 0.001, "steps": 24}, {"INSTEP_ADOPT_SETTINGS": "4"}
    run_here(cluster, train, {"until": 4, "settings": {}})
    run_here(cluster, train, {"until": 7, "settings": new, "killed_in": 5}, env=env)
    with pytest.raises(instep.StateMismatch, match="other settings"):
        run_here(cluster, train, {"until": 7, "settings": new})
    assert run_here(cluster, train, {"until": 7, "settings": new}, env=env) == adopted_after_4({}, new, 7)


def test_the_flag_reaches_every_worker_of_a_host(cluster):
    new = {"lr": 0.001, "steps": 24}
    run_here(cluster, train, {"until": 4, "settings": {}})
    options = {"dir": cluster.dir / "job", "adopt_settings": 4, "min_workers": 2}
    cluster.finish(cluster.host(train, 2, {"until": 8, "settings": new}, **options))
    assert [event.weights for event in cluster.events("ended", until=8)] == [adopted_after_4({}, new, 8)[1]] * 2
    assert "after step 4" in cluster.hosts[0].output()


@pytest.mark.parametrize("change", [{"amsgrad": True}, {"kind": "Adamax"}], ids=str)
def test_settings_that_need_other_moments_are_not_adopted(cluster, change):
    run_here(cluster, train, {"until": 4, "settings": {}})
    with pytest.raises(instep.StateMismatch, match=r"amsgrad|Adamax"):
        run_here(cluster, train, {"until": 6, "settings": change}, env={"INSTEP_ADOPT_SETTINGS": "4"})
    assert run_here(cluster, train, {"until": 6, "settings": {}}) == adopted_after_4({}, {}, 6)


@pytest.mark.parametrize("schedule", ["none", "cosine", "cycle", "nested"])
def test_the_current_rates_of_a_checkpoint_are_no_settings(cluster, schedule):
    settings = {"schedule": schedule}
    run_here(cluster, train, {"until": 4, "settings": settings})
    resumed = run_here(cluster, train, {"until": 6, "settings": settings, "checkpoint_of": 3})
    assert resumed == adopted_after_4(settings, settings, 6)
    with pytest.raises(instep.StateMismatch, match="lr"):
        run_here(cluster, train, {"until": 8, "settings": settings | {"lr": 0.5}, "checkpoint_of": 3})


@pytest.mark.parametrize("schedule", ["none", "cosine", "function", "transformers"])
def test_a_rate_in_a_tensor_is_refused_until_it_is_adopted(cluster, schedule):
    old = {"schedule": schedule, "is_tensor": True}
    new = old | {"lr": 0.001}
    run_here(cluster, train, {"until": 2, "settings": old})
    run_here(cluster, train, {"until": 4, "settings": old})
    with pytest.raises(instep.StateMismatch, match=r"lr is 0.001 here but 0.01 in the job"):
        run_here(cluster, train, {"until": 9, "settings": new})
    run_here(cluster, train, {"until": 9, "settings": new, "killed_in": 7}, env={"INSTEP_ADOPT_SETTINGS": "4"})
    assert run_here(cluster, train, {"until": 9, "settings": new})[1] == adopted_after_4(old, new, 9)[1]


def test_so_is_another_function_of_such_a_rate(cluster):
    old = {"schedule": "function", "is_tensor": True}
    new = old | {"steps": 24}
    run_here(cluster, train, {"until": 4, "settings": old})
    adopted = run_here(cluster, train, {"until": 9, "settings": new}, env={"INSTEP_ADOPT_SETTINGS": "4"})
    assert adopted[1] == adopted_after_4(old, new, 9)[1]


def migrate(until, schedule, loads=True, lr=0.01, written=None, halves=False):
    """Begins with the checkpoint of three steps, and writes into its groups. Returns each step's rate and decay."""
    model, optimizer, scheduler = parts = build(schedule, 20, lr=lr)
    if loads:
        plain_steps(3, *(saved := build(schedule, 20)))
        for part, other in zip(filter(None, parts), saved, strict=False):
            part.load_state_dict(other.state_dict())
    for group in optimizer.param_groups:
        group.update(written or {})

    def halve(update):
        for group in optimizer.param_groups if update.step == 2 else ():
            group["lr"] /= 2

    seen = []
    with instep.torch.join(model, optimizer, batch=1, scheduler=scheduler, on_apply=halve if halves else None) as job:
        for step in job.steps(until):
            seen += [optimizer.param_groups[0][key] for key in ("lr", "weight_decay")]
            model(torch.ones(3)).sin().sum().backward()
            step.commit()
    return seen


@pytest.mark.parametrize(
    ("program", "written", "expected"),
    [
        ({"schedule": "none"}, {"lr": 0.001}, [0.001, 0.01]),
        ({"schedule": "none", "halves": True}, {"lr": 0.001}, [0.0005, 0.01]),
        ({"schedule": "milestones"}, {"lr": 0.002}, [0.0002, 0.01]),
        ({"schedule": "function"}, {"weight_decay": 0.5}, [0.0065, 0.5]),
    ],
    ids=str,
)
def test_what_is_written_into_loaded_groups_is_refused_until_it_is_adopted(cluster, program, written, expected):
    for until in 3, 4:
        run_here(cluster, migrate, program | {"until": until})
    new = program | {"until": 5, "written": written}
    with pytest.raises(instep.StateMismatch, match=f"param_groups/0/{min(written)}"):
        run_here(cluster, migrate, new)
    assert run_here(cluster, migrate, new, env={"INSTEP_ADOPT_SETTINGS": "4"}) == pytest.approx(expected)
    assert run_here(cluster, migrate, new | {"until": 6})


@pytest.mark.parametrize(
    ("program", "rate"),
    [
        ({"schedule": "none"}, 0.001),
        ({"schedule": "none", "halves": True}, 0.0005),
        ({"schedule": "function"}, 0.00065),
    ],
    ids=str,
)
def test_a_job_that_began_with_a_checkpoint_adopts_a_rate_once_the_hint_is_followed(cluster, program, rate):
    run_here(cluster, migrate, program | {"until": 4})
    new, env = program | {"until": 5, "lr": 0.001}, {"INSTEP_ADOPT_SETTINGS": "4"}
    with pytest.raises(instep.UsageError, match="take the loading of the checkpoint out"):
        run_here(cluster, migrate, new, env=env)
    assert run_here(cluster, migrate, new | {"loads": False}, env=env) == pytest.approx([rate, 0.01])
    assert run_here(cluster, migrate, new | {"loads": False, "until": 6})


def start_with_a_rate_in_a_tensor(until, rate=0.01, loads=False):
    """SGD has no moments, so its only sign of a checkpoint is that the group's rate is no longer the constructor's."""
    model = torch.nn.Linear(3, 1)
    optimizer = torch.optim.SGD(model.parameters(), torch.tensor(rate, dtype=torch.float64))
    if loads:
        optimizer.load_state_dict(optimizer.state_dict())
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until):
            model(torch.ones(3)).sum().backward()
            step.commit()
    return optimizer.param_groups[0]["lr"].item()


@pytest.mark.parametrize("loads", [True, False])
def test_a_rate_in_a_tensor_may_be_loaded_in_one_run_and_not_in_the_next(cluster, loads):
    program, env = start_with_a_rate_in_a_tensor, {"INSTEP_ADOPT_SETTINGS": "4"}
    run_here(cluster, program, {"until": 2, "loads": loads})
    assert run_here(cluster, program, {"until": 4, "loads": not loads}) == 0.01
    with pytest.raises(instep.StateMismatch, match=r"lr is 0.001 here but 0.01 in the job"):
        run_here(cluster, program, {"until": 6, "rate": 0.001})
    assert run_here(cluster, program, {"until": 6, "rate": 0.001}, env=env) == 0.001
    assert run_here(cluster, program, {"until": 8, "rate": 0.001}) == 0.001
