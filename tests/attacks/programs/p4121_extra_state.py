"""Trains a model with extra state, and notes its weights. HABIT says what that state is, and what changes it:

- `svd`: `on_apply` stores the weight's singular vectors, which lie column by column. `svd_copy`: row by row.
- `slice`: a constant that is every second element of a tensor. `slice_copy`: a contiguous copy of that.
- `tuple`: each step sets a window, which begins as an equal list. `list`: it sets a list.
- `mean`: the forward pass keeps a running mean. `mean_buffer`: it keeps it in a buffer. Step BAD has an infinite input.
- `count`: the forward pass counts its calls, for a warm-up.
- `options`: `on_apply` lowers a scale in a dict that is also in `extra_state=`.
- `report`: `on_apply` prints that scale, by the program's own name for the dict. `report_by_model`: by the model's.
- `permuted`: each step sets a table with three axes, two of them swapped. `permuted_copy`: a contiguous copy of that.
- `slope`: each step sets a number of a layer, which the model's extra state includes.
- `loader`: each step sets the window, and gives the model an iterator that is not saved. `loader_list`: a list.
- `best`: step 3 gives two items one tensor, to which later steps write. `best_write`: they write to two tensors.

With ASSIGNS=1, `set_extra_state` makes no copy. NONE_IS_FROZEN=1 answers what a DiLoCo job of 0.2.0 asks. With APART=1
the model saves a copy of the options, and its forward pass reads the program's.

With LOCAL_STEPS=0 the loop is a plain one, and the model has a compiled block. The run ends after step LAST. One worker
kills itself in the first step from KILL on that has MEMBERS members and is the third of four.
"""

import contextlib
import copy
import os
import signal

import torch
from notes import LAB, note, setting

import instep.torch

HABIT, LOCAL_STEPS, KILL = setting("HABIT"), int(setting("LOCAL_STEPS")), int(setting("KILL", "0"))


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        layer = torch.nn.Linear(4, 4)
        self.block = layer if LOCAL_STEPS else torch.compile(layer, backend="eager")
        self.activation = torch.nn.LeakyReLU(1.0)
        self.register_buffer("mean", torch.zeros(4))
        rates = torch.linspace(1, 0.3, 8)[::2]
        self.kept = {"basis": torch.eye(4), "rates": rates if HABIT == "slice" else rates.clone(), "window": [0, 4]}
        self.kept |= {"mean": torch.zeros(4), "best": torch.zeros(4), "calls": 0, "table": torch.zeros(2, 2, 2)}
        self.options = {"scale": 1.0}

    def get_extra_state(self):
        return {"kept": self.kept, "options": self.options, "slope": self.activation.negative_slope}

    def set_extra_state(self, state):
        self.kept = state["kept"] if setting("ASSIGNS") == "1" else copy.deepcopy(state["kept"])
        self.options, self.activation.negative_slope = state["options"], state["slope"]

    def forward(self, x):
        kept = self.kept
        if HABIT in ("mean", "mean_buffer"):
            (kept["mean"] if HABIT == "mean" else self.mean).lerp_(x.mean(0), 0.1)
        kept["calls"] += HABIT == "count"
        x = (x - kept["mean"] - self.mean - kept["best"]) * kept["rates"] @ kept["basis"]
        y = self.activation(self.block(x + kept["table"].mean()))[:, slice(*kept["window"])] * (options if IS_APART else self.options)["scale"]
        return y * min(1, kept["calls"] / 20) if HABIT == "count" else y


def store_basis(_):
    basis = torch.linalg.svd(model.block.weight.detach()).U
    model.kept["basis"] = basis if HABIT == "svd" else basis.contiguous()


def lower_scale(_):
    options["scale"] *= 0.9


def report(update):
    print(update.step, options["scale"])


def report_by_model(update):
    print(update.step, model.options["scale"])


def set_up(number):
    if HABIT in ("tuple", "list"):
        window = 0, 4 if number <= 12 else 3
        model.kept["window"] = window if HABIT == "tuple" else list(window)
    elif HABIT in ("permuted", "permuted_copy"):
        table = torch.linspace(0, 1 / number, 8).view(2, 2, 2).transpose(0, 1)
        model.kept["table"] = table if HABIT == "permuted" else table.contiguous()
    elif HABIT == "slope":
        model.activation.negative_slope = 1 / number
    elif HABIT in ("loader", "loader_list"):
        prompts = torch.utils.data.DataLoader(range(4))
        model.prompts = iter(prompts) if HABIT == "loader" else list(prompts)
        model.kept["window"] = [0, 2 + number % 3]
    elif HABIT in ("best", "best_write"):
        if number == 3:
            model.kept["best"] = model.kept["mean"] if HABIT == "best" else model.kept["mean"].clone()
        model.kept["mean"] += 0.05
        if HABIT == "best_write" and number >= 3:
            model.kept["best"] += 0.05


def die_if_due(step):
    if KILL and step.number >= KILL and step.number % 4 == 3 and len(step.membership.members) == MEMBERS:
        with contextlib.suppress(FileExistsError):
            (LAB / "flag.killed").touch(exist_ok=False)
            os.kill(os.getpid(), signal.SIGKILL)


torch.manual_seed(0)
model, MEMBERS = Model(), int(setting("MEMBERS", "1"))
IS_APART = setting("APART") == "1"
options = dict(model.options) if IS_APART else model.options
more = {"local_steps": LOCAL_STEPS, "outer_optimizer": torch.optim.SGD(model.parameters(), 1)} if LOCAL_STEPS else {}
more |= {"extra_state": {"options": options}} if HABIT == "options" else {}
more |= {"frozen": []} if setting("NONE_IS_FROZEN") == "1" else {}
callbacks = {"svd": store_basis, "svd_copy": store_basis, "options": lower_scale}
more["on_apply"] = (callbacks | {"report": report, "report_by_model": report_by_model}).get(HABIT)

with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.01), global_batch=4, **more) as job:
    for step in job.steps(int(setting("LAST"))):
        set_up(step.number)
        x = torch.tensor([[i % 2, i % 3, i % 5, i % 7] for i in step.samples], dtype=torch.float32)
        if step.number == int(setting("BAD", "0")):
            x[0, 0] = torch.inf
        (model(x) - 1).square().mean().backward()
        die_if_due(step)
        step.commit()
note("weights", values=[each.tolist() for each in model.parameters()], mean=model.kept["mean"].tolist())
