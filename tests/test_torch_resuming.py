"""Many habits in one job, through a restart from a snapshot, a replay after a kill, and a join.

Each habit has a small model and an optimizer of its own, so that they share processes. Every worker computes the same
gradients, so each step must give the very bits that plain PyTorch does.
"""

import hashlib
import os
import signal
import time
from collections import defaultdict
from functools import partial

import torch
from torch import nn
from torch.optim.lr_scheduler import ExponentialLR, ReduceLROnPlateau
from torch.optim.swa_utils import AveragedModel
from torch.utils.checkpoint import checkpoint

import instep.torch
from harness import await_flag, first_to, log

STOP, KILL, JOIN, END = 4, 9, 11, 50
EPOCH_ENDS = 2, 4, 6, 10, END


class Habit:
    def __init__(self):
        torch.manual_seed(0)
        self.model = nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3), nn.Linear(3, 3))
        self.schedulers, self.extra = [], {}
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=0.01)

    def loss(self, step):
        return self.model(torch.randn(4, 3, generator=torch.Generator().manual_seed(step))).sin().mean()

    def before_epoch(self, epoch):
        pass

    def in_step(self, step):
        self.loss(step).backward()

    def on_apply(self, step):
        pass


class FreezingOnce(Habit):
    def in_step(self, step):
        if step == STOP:
            self.model[0].requires_grad_(False)
        super().in_step(step)


class ThawingOnceWhatWasFrozenAfterJoining(Habit):
    def before_epoch(self, epoch):
        if epoch == 0:
            self.model[0].requires_grad_(False)

    def in_step(self, step):
        if step == 3:
            self.model[0].requires_grad_(True)
        super().in_step(step)


class ThawingInOnApplyWhatWasFrozenAfterJoining(ThawingOnceWhatWasFrozenAfterJoining):
    in_step = Habit.in_step

    def on_apply(self, step):
        if step == 3:
            self.model[0].requires_grad_(True)


class FreezingByEpochs(Habit):
    def before_epoch(self, epoch):
        if epoch in (1, 2, 3):
            self.model[0].requires_grad_(epoch == 2)


class ThawingBetweenEpochsWhatAStepHasFrozen(FreezingOnce):
    def before_epoch(self, epoch):
        if epoch == 3:
            self.model[0].requires_grad_(True)


class Lookahead(torch.optim.Optimizer):
    """Written as its authors wrote it: no call of `Optimizer.__init__`, and only the inner optimizer is saved."""

    def __init__(self, inner):
        self.inner, self.param_groups, self.defaults = inner, inner.param_groups, inner.defaults
        self.count, self.state = 0, defaultdict(dict)

    def zero_grad(self, set_to_none=True):
        self.inner.zero_grad(set_to_none)

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state):
        self.inner.load_state_dict(state)

    @torch.no_grad()
    def step(self):
        self.inner.step()
        self.count += 1
        if self.count % 3 == 0:
            for parameter in self.param_groups[0]["params"]:
                parameter.copy_(self.state[parameter].setdefault("slow", parameter.clone()).lerp_(parameter, 0.5))


class WrappingAnOptimizer(Habit):
    def __init__(self):
        super().__init__()
        self.optimizer = Lookahead(self.optimizer)
        self.schedulers = [ExponentialLR(self.optimizer, 0.9)]


class Averaging(torch.optim.Optimizer):
    """It keeps its counter and its sums in attributes, which `state_dict` knows nothing of."""

    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.count, self.sums = 0, None

    @torch.no_grad()
    def step(self):
        parameters = self.param_groups[0]["params"]
        self.count += 1
        self.sums = self.sums or [torch.zeros_like(parameter) for parameter in parameters]
        for parameter, total in zip(parameters, self.sums, strict=True):
            parameter.sub_(total.add_(parameter.grad) / self.count)


class WritingAnOptimizer(Habit):
    def __init__(self):
        super().__init__()
        self.optimizer = Averaging(self.model.parameters())


class ClampingTheAverageInAHook(Habit):
    def __init__(self):
        super().__init__()
        self.optimizer.register_step_pre_hook(lambda *_: nn.utils.clip_grad_value_(self.model.parameters(), 0.01))


class ReducingOnAPlateauAndAveragingWeights(Habit):
    def __init__(self):
        super().__init__()
        self.extra = {"plateau": ReduceLROnPlateau(self.optimizer, patience=2), "average": AveragedModel(self.model)}

    def on_apply(self, step):
        self.extra["plateau"].step(step % 5)
        self.extra["average"].update_parameters(self.model)


class AccumulatingWithCheckpointsAndTiedWeights(Habit):
    def __init__(self):
        super().__init__()
        self.model[2].weight = self.model[0].weight
        self.optimizer = torch.optim.AdamW(self.model.parameters())

    def in_step(self, step):
        self.optimizer.zero_grad()
        for _ in range(1 + (step > 6)):
            checkpoint(self.loss, step, use_reentrant=False).backward()


class DividingGradientsAndLoggingTheirNorm(Habit):
    def in_step(self, step):
        for _ in range(2):
            super().in_step(step)
        for parameter in self.model.parameters():
            parameter.grad /= 2
        nn.utils.clip_grad_norm_(self.model.parameters(), torch.inf)


class Compiling(Habit):
    def __init__(self):
        super().__init__()
        self.model = torch.compile(self.model, backend="aot_eager")


HABITS = [
    FreezingOnce,
    ThawingOnceWhatWasFrozenAfterJoining,
    ThawingInOnApplyWhatWasFrozenAfterJoining,
    FreezingByEpochs,
    ThawingBetweenEpochsWhatAStepHasFrozen,
    WrappingAnOptimizer,
    WritingAnOptimizer,
    ClampingTheAverageInAHook,
    ReducingOnAPlateauAndAveragingWeights,
    AccumulatingWithCheckpointsAndTiedWeights,
    DividingGradientsAndLoggingTheirNorm,
    Compiling,
]


def digest(habit):
    modules = [habit.model, *(part for part in habit.extra.values() if isinstance(part, nn.Module))]
    return hashlib.sha1(repr([each.tolist() for module in modules for each in module.state_dict().values()]).encode())


def train(run):
    habits = {kind.__name__: kind() for kind in HABITS}
    sizes = set()
    with instep.torch.join(
        nn.ModuleDict({name: habit.model for name, habit in habits.items()}),
        [habit.optimizer for habit in habits.values()],
        scheduler=[scheduler for habit in habits.values() for scheduler in habit.schedulers],
        extra_state={name: part for habit in habits.values() for name, part in habit.extra.items()},
        on_apply=lambda update: [habit.on_apply(update.step) for habit in habits.values()],
        on_commit=lambda receipt: sizes.add(len(receipt.members)),
        batch=1,
    ) as job:
        first_to(f"the {run} run has begun")
        for epoch, until in enumerate(EPOCH_ENDS[:2] if run == "stopped" else EPOCH_ENDS):
            for habit in habits.values():
                habit.before_epoch(epoch)
            for step in job.steps(until):
                if run == "killed" and step.number > KILL:
                    job.flush()
                    os.killpg(0, signal.SIGKILL)
                if step.number >= JOIN and 2 not in sizes:
                    await_flag("the joining run has begun")
                    # Ever longer, so that the job can't end before a slow joiner is in.
                    time.sleep(0.1 * (step.number - JOIN + 1))
                for habit in habits.values():
                    habit.in_step(step.number)
                if step.advance():
                    digests = {name: digest(habit).hexdigest() for name, habit in habits.items()}
                    log("applied", step=step.number, run=run, digests=digests)


def test_each_habit_trains_as_in_plain_pytorch_through_restarts_and_a_join(cluster, request):
    # The workers have one thread, and the number changes the rounding.
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(1)
    cluster.coordinator()
    first = cluster.host(train, args={"run": "stopped"})
    cluster.finish(first)
    cluster.host(train, args={"run": "killed"}, dir=first.dir).wait()
    member = cluster.host(train, args={"run": "replaying"}, dir=first.dir)
    cluster.wait_events("applied", run="replaying")
    cluster.finish(member, cluster.host(train, args={"run": "joining"}))
    assert cluster.events("applied", run="joining") and cluster.events("applied", run="killed", step=KILL)

    wrong = {}
    for kind in HABITS:
        habit = kind()
        for step in range(1, END + 1):
            if step - 1 in (0, *EPOCH_ENDS):
                habit.before_epoch((0, *EPOCH_ENDS).index(step - 1))
            habit.in_step(step)
            for part in habit.optimizer, *habit.schedulers:
                part.step()
            habit.on_apply(step)
            habit.model.zero_grad()
            found = {event.digests[kind.__name__] for event in cluster.events("applied", step=step)}
            if found != {digest(habit).hexdigest()}:
                wrong.setdefault(kind.__name__, step)
    assert wrong == {}
