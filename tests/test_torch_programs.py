"""Programs as libraries and their users write them. Each must end as in plain PyTorch, or be refused."""

import collections
import copy
import os
import random

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils import prune

import instep.torch
from harness import first_to, log
from in_process import Killed, run_here
from instep.torch._format_4.freezing import Changes

STOP, KILL, END = 3, 6, 9


class Program:
    def __init__(self):
        torch.manual_seed(0)
        self.model = nn.Linear(4, 4)
        self.optimizer = torch.optim.SGD(self.model.parameters(), 0.5)
        self.extra = {}

    def compute(self, step):
        self.model(torch.randn(4, generator=torch.Generator().manual_seed(step))).sin().sum().backward()

    def on_apply(self, step):
        pass

    def join(self, **options):
        options |= {"extra_state": self.extra, "on_apply": lambda update: self.on_apply(update.step)}
        return instep.torch.join(self.model, self.optimizer, batch=1, timeout=60, **options)

    def result(self):
        return {name: tensor.tolist() for name, tensor in self.model.state_dict().items()}

    def plain_result(self):
        for step in range(1, END + 1):
            self.compute(step)
            self.optimizer.step()
            self.on_apply(step)
            self.model.zero_grad()
        return self.result()


def train(name, until, killed_in=None):
    program = globals()[name]()
    with program.join() as job:
        for step in job.steps(until):
            if step.number == killed_in:
                raise Killed
            program.compute(step.number)
            step.commit()
    return program.result()


def check_resumed_and_replayed(cluster, kind):
    for until, killed_in in (STOP, None), (END, KILL), (END, None):
        result = run_here(cluster, train, {"name": kind.__name__, "until": until, "killed_in": killed_in})
    assert result == kind().plain_result()


class WrappingAPlateau(Program):
    """Its state has only what that of timm's `PlateauLRScheduler` has."""

    def __init__(self):
        super().__init__()
        self.extra = {"plateau": PartlySaved(torch.optim.lr_scheduler.ReduceLROnPlateau(self.optimizer, patience=3))}
        self.extra["inner"] = self.extra["plateau"].inner

    def on_apply(self, step):
        self.extra["plateau"].inner.step(1.0)


class PartlySaved:
    def __init__(self, inner):
        self.inner = inner

    def state_dict(self):
        return {"best": self.inner.best, "last_epoch": self.inner.last_epoch}

    def load_state_dict(self, state):
        vars(self.inner).update(state)


def test_a_scheduler_whose_wrapper_saves_only_a_part_of_it_must_be_given_too(cluster):
    program = WrappingAPlateau()
    del program.extra["inner"]
    with pytest.raises(instep.UsageError, match=r"inner.* not saved"):
        run(program)
    check_resumed_and_replayed(cluster, WrappingAPlateau)


class Caching(torch.optim.Optimizer):
    """Its own load resets what its steps have worked out, in each of the ways that libraries do."""

    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.masks, self.scales, self.first_norm, self.is_ready = {}, [], None, False

    def load_state_dict(self, state):
        super().load_state_dict(state)
        self.masks.clear()
        self.scales, self.first_norm, self.is_ready = [], None, False
        self.was_loaded = True

    @torch.no_grad()
    def step(self):
        parameters = self.param_groups[0]["params"]
        if not self.is_ready:
            self.masks.update({each: each > 0 for each in parameters})
            self.scales, self.first_norm, self.is_ready = [0.1, 0.2], parameters[0].norm(), True
        for parameter, scale in zip(parameters, self.scales, strict=True):
            parameter.sub_(scale * self.first_norm * self.masks[parameter] * parameter.grad)


class ClearingCachesInALoad(Program):
    def __init__(self):
        super().__init__()
        self.optimizer = Caching(self.model.parameters())


def test_an_optimizers_own_load_may_reset_its_attributes(cluster):
    check_resumed_and_replayed(cluster, ClearingCachesInALoad)


class WarmingUp(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"count": 0})
        self._optimizer_steps = 0

    @torch.no_grad()
    def step(self):
        self._optimizer_steps += 1
        self.defaults["count"] += 1
        for parameter in self.param_groups[0]["params"]:
            parameter.sub_(0.01 * (self._optimizer_steps + self.defaults["count"]) * parameter.grad)


class CountingUnderPyTorchsNames(Program):
    def __init__(self):
        super().__init__()
        self.optimizer = WarmingUp(self.model.parameters())


def test_a_counter_is_saved_if_it_is_in_the_defaults_or_named_like_pytorchs_hooks(cluster):
    check_resumed_and_replayed(cluster, CountingUnderPyTorchsNames)


class FadingIn(Program):
    def __init__(self, first, is_in_a_hook):
        super().__init__()
        self.model.register_buffer("alpha", torch.tensor(first))
        if is_in_a_hook:
            self.optimizer.register_step_post_hook(self.fade_in)
        else:
            self.on_apply = self.fade_in

    def fade_in(self, *_):
        self.model.alpha = self.model.alpha.double() + 0.0625


def run(program, **options):
    with program.join(**options) as job:
        for step in job.steps(END):
            program.compute(step.number)
            step.commit()
    return program.result()


@pytest.mark.parametrize("is_in_a_hook", [False, True])
def test_a_buffer_of_integers_is_not_given_fractions_in_silence(is_in_a_hook):
    with pytest.raises(instep.UsageError, match="alpha was given values"):
        run(FadingIn(0, is_in_a_hook))
    assert run(FadingIn(0.0, is_in_a_hook)) == FadingIn(0.0, is_in_a_hook).plain_result()


class PruningGradually(Program):
    def __init__(self):
        super().__init__()
        prune.identity(self.model, "weight")

    def on_apply(self, step):
        if step in (2, 4, 5, 8):
            prune.l1_unstructured(self.model, "weight", 0.2)


def test_steps_that_prune_can_be_replayed(cluster):
    check_resumed_and_replayed(cluster, PruningGradually)


class ClippingBetweenPasses(Program):
    def __init__(self, limit, first_step):
        super().__init__()
        self.limit, self.first_step = limit, first_step

    def compute(self, step):
        super().compute(step)
        if step >= self.first_step:
            nn.utils.clip_grad_norm_(self.model.parameters(), self.limit)
        super().compute(END + step)


@pytest.mark.parametrize("first_step", [1, 4])
def test_clipping_between_two_passes_is_an_error_once_it_changes_a_value(first_step):
    with pytest.raises(instep.UsageError, match="was changed after backward"):
        run(ClippingBetweenPasses(0.1, first_step))
    for limit, local_edits in (1e9, False), (0.1, True):
        result = run(ClippingBetweenPasses(limit, first_step), local_edits=local_edits)
        assert result == ClippingBetweenPasses(limit, first_step).plain_result()


class ClippingAssignedGradients(Program):
    def compute(self, step):
        parameters = list(self.model.parameters())
        gradients = torch.autograd.grad(self.model(torch.ones(4)).sin().sum(), parameters)
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = gradient
        nn.utils.clip_grad_norm_(parameters, 0.1)


def test_so_is_clipping_gradients_that_the_loop_has_assigned():
    with pytest.raises(instep.UsageError):
        run(ClippingAssignedGradients())


class FreezingInAStep(Program):
    def compute(self, step):
        if step == 2:
            self.model.bias.requires_grad_(False)
        super().compute(step)


def check_refused_until_every_loop_is_run(cluster, program, args):
    with pytest.raises(instep.UsageError, match="run the loop of every epoch"):
        run_here(cluster, program, args)
    run_here(cluster, program, args | {"skips": False})


def train_the_remaining_epochs(epochs, skips=True):
    program = FreezingInAStep()
    with program.join() as job:
        for epoch in range(job.applied // STOP if skips else 0, epochs):
            if epoch == 1:
                program.model.bias.requires_grad_(True)
            for step in job.steps((epoch + 1) * STOP):
                program.compute(step.number)
                step.commit()
    log("ended", is_thawed=program.model.bias.requires_grad)


def test_a_program_that_skips_finished_epochs_may_not_thaw_before_its_first_loop(cluster):
    run_here(cluster, train_the_remaining_epochs, {"epochs": 1})
    check_refused_until_every_loop_is_run(cluster, train_the_remaining_epochs, {"epochs": 2})
    assert [event.is_thawed for event in cluster.events("ended")] == [False, True]


class LookingAhead(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.slow = copy.deepcopy(self.param_groups[0]["params"])

    @torch.no_grad()
    def step(self):
        for parameter, slow in zip(self.param_groups[0]["params"], self.slow, strict=True):
            parameter.copy_(slow.lerp_(parameter - parameter.grad, 0.5))


class KeepingCopiedParameters(Program):
    def __init__(self):
        super().__init__()
        self.optimizer = LookingAhead(self.model.parameters())


def test_an_optimizers_deep_copies_of_the_parameters_are_saved(cluster):
    check_resumed_and_replayed(cluster, KeepingCopiedParameters)


class ThawingGradually(Program):
    def __init__(self):
        super().__init__()
        self.model = nn.Sequential(*(nn.Linear(4, 4) for _ in range(4)))
        self.model[:3].requires_grad_(False)
        self.optimizer = torch.optim.SGD(self.model.parameters(), 0.5)

    def compute(self, step):
        if step == 5:
            self.thaw()
        super().compute(step)

    def thaw(self):
        next(each for each in reversed(self.model) if not each.weight.requires_grad).requires_grad_(True)


class ThawingOnlyOnce(ThawingGradually):
    has_thawed = False

    def thaw(self):
        if not self.has_thawed:
            super().thaw()
        self.has_thawed = True


def with_step_5_done_again(kind):
    program, attempts = kind(), []
    with program.join() as job:
        for step in job.steps(END):
            program.compute(step.number)
            attempts.append(step.number)
            if step.number == 5 and attempts.count(5) == 1:
                # The step is refused, and the loop learns of it only in `commit`, as when another member is lost.
                step._step.abort()
            step.commit()
    return program.result()


def test_a_step_that_is_done_again_thaws_no_further_layer():
    assert with_step_5_done_again(ThawingGradually) == ThawingGradually().plain_result()


def train_epochs_from_where_the_job_is(flags, until, skips=True):
    """`flags` has the bias's `requires_grad` by the epoch before which it is set, or by "join"."""
    program = Program()
    with program.join() as job:
        if "join" in flags:
            program.model.bias.requires_grad_(flags["join"])
        for epoch in range(job.applied // 2 if skips else 0, until // 2):
            if str(epoch) in flags:
                program.model.bias.requires_grad_(flags[str(epoch)])
            for step in job.steps(2 * epoch + 2):
                program.compute(step.number)
                step.commit()
    log("ended", is_thawed=program.model.bias.requires_grad)


@pytest.mark.parametrize(
    ("flags", "is_refused", "is_thawed"),
    [
        ({"join": False, "1": True}, True, True),
        ({"1": False, "2": True}, True, True),
        ({"0": False, "1": True, "2": False}, True, False),
        ({"join": True, "1": False}, True, False),
        ({"join": False}, False, False),
        ({"1": False}, False, False),
    ],
)
def test_a_resumed_program_has_the_last_change_between_loops(cluster, flags, is_refused, is_thawed):
    run_here(cluster, train_epochs_from_where_the_job_is, {"flags": flags, "until": 4})
    resume = check_refused_until_every_loop_is_run if is_refused else run_here
    resume(cluster, train_epochs_from_where_the_job_is, {"flags": flags, "until": 6})
    assert cluster.events("ended")[-1].is_thawed == is_thawed


class MakingASchedulerLate(Program):
    def on_apply(self, step):
        if step == 2:
            self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.5)
        if step > 2:
            self.scheduler.step()


def test_a_scheduler_that_is_made_after_join_is_refused():
    with pytest.raises(instep.UsageError):
        run(MakingASchedulerLate())


def fill_a_queue(until):
    state = {"queue": collections.OrderedDict()}
    with instep.join(state, lambda update: state["queue"].update({update.step: 0}), batch=1, timeout=60) as job:
        for step in job.steps(until):
            step.commit()
    log("ended", keys=list(state["queue"]))


def test_an_ordered_dict_keeps_its_order(cluster):
    for until in 11, 12:
        run_here(cluster, fill_a_queue, {"until": until})
    assert cluster.events("ended")[-1].keys == list(range(1, 13))


class HandingABufferOn(Program):
    def __init__(self):
        super().__init__()
        self.model.register_buffer("current", torch.zeros(()))
        self.model.register_buffer("previous", torch.zeros(()))
        self.optimizer.register_step_post_hook(self.hand_on)

    def hand_on(self, *_):
        self.model.previous, self.model.current = self.model.current, self.model.current + 1


def test_a_hook_may_give_one_buffer_the_tensor_of_another():
    assert run(HandingABufferOn()) == HandingABufferOn().plain_result()


def test_a_hook_may_not_give_the_optimizer_more_parameters():
    program = Program()
    optimizer = torch.optim.SGD([program.model.weight], 0.5)
    optimizer.register_step_post_hook(lambda *_: optimizer.add_param_group({"params": [program.model.bias]}))
    with (
        pytest.raises(instep.UsageError, match="which parameters an optimizer has"),
        instep.torch.join(program.model, optimizer, batch=1) as job,
    ):
        for step in job.steps(1):
            program.compute(step.number)
            step.commit()


class AveragingAPart(Program):
    def __init__(self):
        super().__init__()
        self.model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4), nn.Linear(4, 3))
        self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.01)
        self.average = self.model[0].weight.detach().clone()

    def on_apply(self, step):
        self.average.lerp_(self.model[0].weight.detach(), 0.1)


def test_an_unsaved_average_of_a_part_of_the_model_is_refused():
    with pytest.raises(instep.UsageError):
        run(AveragingAPart())


def test_so_is_one_of_a_deeper_part():
    program = AveragingAPart()
    program.model = nn.Sequential(program.model)
    program.on_apply = lambda _: program.average.lerp_(program.model[0][0].weight.detach(), 0.1)
    with pytest.raises(instep.UsageError):
        run(program)


class Alternating(Program):
    """The bias is frozen in every other epoch of two steps."""

    def __init__(self, is_first_thawed):
        super().__init__()
        self.is_first_thawed = is_first_thawed

    def begin_epoch(self, epoch):
        self.model.bias.requires_grad_((epoch % 2 == 0) == self.is_first_thawed)


def train_alternating(is_first_thawed, epochs, kill=None, skips=True):
    program = Alternating(is_first_thawed)
    with program.join() as job:
        for epoch in range(job.applied // 2 if skips else 0, epochs):
            program.begin_epoch(epoch)
            for step in job.steps(2 * epoch + 2):
                if step.number == kill and first_to("die"):
                    os._exit(1)
                program.compute(step.number)
                step.commit()
    log("ended", epochs=epochs, result=program.result())


def plain_alternating(is_first_thawed, epochs):
    program = Alternating(is_first_thawed)
    for step in range(1, 2 * epochs + 1):
        program.begin_epoch((step - 1) // 2)
        program.compute(step)
        program.optimizer.step()
        program.model.zero_grad()
    return program.result()


@pytest.mark.parametrize(("is_first_thawed", "kill"), [(True, 7), (False, 5)])
def test_a_worker_that_is_restarted_between_loops_has_the_flags_of_the_others(cluster, is_first_thawed, kill):
    args = {"is_first_thawed": is_first_thawed, "epochs": 5, "kill": kill, "skips": False}
    cluster.finish(cluster.host(train_alternating, 2, args, restarts=1, min_workers=2))
    assert [event.result for event in cluster.events("ended")] == [plain_alternating(is_first_thawed, 5)] * 2


def test_a_job_may_be_resumed_at_a_third_change_between_loops(cluster):
    for epochs in 3, 4:
        args = {"is_first_thawed": True, "epochs": epochs, "skips": False}
        run_here(cluster, train_alternating, args)
    assert cluster.events("ended")[-1].result == plain_alternating(True, 4)


def train_until_refused(**args):
    try:
        train_alternating(**args)
    except instep.UsageError as error:
        log("refused", text=str(error))


def test_a_change_that_may_be_the_first_one_again_is_refused_until_every_loop_is_run(cluster):
    for epochs, skips in (2, True), (3, True), (4, False):
        args = {"is_first_thawed": False, "epochs": epochs, "skips": skips}
        run_here(cluster, train_until_refused, args)
    assert ["run the loop of every epoch" in event.text for event in cluster.events("refused")] == [True]
    assert cluster.events("ended")[-1].result == plain_alternating(False, 4)


class KeepingARunningMean(Program):
    def compute(self, step):
        for done in range(3):
            for parameter in self.model.parameters() if done else ():
                parameter.grad.mul_(done / (done + 1))
            (self.model(torch.full([4], step / 9 + done)).sin().sum() / (done + 1)).backward()


def test_a_loop_may_keep_a_running_mean_of_its_micro_batches():
    assert run(KeepingARunningMean()) == KeepingARunningMean().plain_result()


class MeasuringAssignedGradients(Program):
    def compute(self, step):
        self.model.bias.grad = torch.full([4], 1 / step)
        nn.utils.clip_grad_norm_(self.model.parameters(), float("inf"))
        self.model.bias.grad += 1


def test_with_local_edits_assigned_gradients_may_be_measured_or_clipped():
    assert run(MeasuringAssignedGradients(), local_edits=True) == MeasuringAssignedGradients().plain_result()
    assert run(ClippingAssignedGradients(), local_edits=True) == ClippingAssignedGradients().plain_result()


class ClampingAssignedGradients(Program):
    def compute(self, step):
        self.model.bias.grad = torch.ones(4)
        self.model.bias.grad.clamp_(max=0.1)


def test_clipping_assigned_gradients_by_hand_is_an_error():
    with pytest.raises(instep.UsageError):
        run(ClampingAssignedGradients())


def test_a_scheduler_that_is_made_between_join_and_the_loop_is_refused():
    program = Program()
    with pytest.raises(instep.UsageError, match="has a ReduceLROnPlateau"), program.join() as job:
        program.plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(program.optimizer)
        next(job.steps(1))


class ProbingWithAScheduler(Program):
    def on_apply(self, step):
        self.probe = torch.optim.lr_scheduler.StepLR(torch.optim.SGD(nn.Linear(1, 1).parameters(), 0.1), 1)


def test_another_optimizer_may_get_a_scheduler_after_join():
    assert run(ProbingWithAScheduler(), local=["probe"]) == ProbingWithAScheduler().plain_result()


class ThawingInBothWays(ThawingGradually):
    has_thawed = False

    def thaw(self):
        if not self.has_thawed:
            self.model[0].requires_grad_(True)
        self.has_thawed = True
        super().thaw()


class DrawingFromPython(Program):
    def on_apply(self, step):
        self.optimizer.param_groups[0]["lr"] = random.uniform(0.1, 0.5)


class Noisy(torch.optim.SGD):
    def step(self):
        super().step()
        self.param_groups[0]["params"][0].data += np.random.normal()


class DrawingFromNumPy(Program):
    def __init__(self):
        super().__init__()
        self.optimizer = Noisy(self.model.parameters(), 0.5)


@pytest.mark.parametrize("kind", [DrawingFromPython, DrawingFromNumPy])
def test_a_step_that_draws_from_a_global_generator_is_refused(kind):
    with pytest.raises(instep.UsageError, match=r"step 1 .*random"):
        run(kind())


class SeedingByItself(Program):
    def on_apply(self, step):
        np.random.seed(step)
        self.optimizer.param_groups[0]["lr"] = np.random.rand()

    def compute(self, step):
        self.model(torch.ones(4) * (np.random.rand() if step > 1 else 1)).sin().sum().backward()


def test_an_on_apply_that_seeds_a_global_generator_is_left_alone():
    assert run(SeedingByItself(), local=[np.random]) == SeedingByItself().plain_result()


class Caches:
    def __init__(self):
        self.state = {1e-5: [collections.OrderedDict(b=0, a=0)], "recent": collections.OrderedDict(b=0, a=0, c=0)}

    def apply(self, step):
        self.state["recent"].move_to_end("ba"[step % 2])
        self.state.setdefault("late", collections.OrderedDict())[10 - step, "x"] = np.full(2, step)

    def state_dict(self):
        return self.state

    def load_state_dict(self, state):
        self.state = state

    def orders(self):
        return repr([list(each) for each in (self.state[1e-5][0], self.state["recent"], self.state["late"])])


def use_caches(until, is_dict):
    caches = Caches()
    state = caches.state if is_dict else caches
    with instep.join(state, lambda update: caches.apply(update.step), batch=1, timeout=60) as job:
        for step in job.steps(until):
            if step.number == KILL and first_to("die"):
                os._exit(1)
            step.commit()
    log("ended", orders=caches.orders())


@pytest.mark.parametrize("is_dict", [True, False])
def test_ordered_dicts_keep_their_order_through_a_load_and_a_replay(cluster, is_dict):
    for until in STOP, END:
        args = {"until": until, "is_dict": is_dict}
        cluster.finish(cluster.host(use_caches, 1, args, dir=cluster.dir / "job", restarts=1))
    plain = Caches()
    for step in range(1, END + 1):
        plain.apply(step)
    assert cluster.events("ended")[-1].orders == plain.orders()


class ClippingInScratch(Program):
    def compute(self, step):
        self.model.bias.grad = torch.ones(4)
        torch.compile(lambda: nn.utils.clip_grad_norm_([self.model.bias], 1.0), backend="eager", fullgraph=True)()
        nn.utils.clip_grad_norm_([self.model.bias], 0.1)
        self.model.bias.grad = self.model.bias.grad * 2


def test_a_loop_may_clip_a_gradient_that_it_replaces_and_may_compile_that():
    assert run(ClippingInScratch(), local_edits=True) == ClippingInScratch().plain_result()


def train_alternating_by_a_counter(epochs, loop_end):
    """The bias is trained in odd epochs, and the first epoch comes from a scheduler's saved count of steps."""
    program = Alternating(is_first_thawed=False)
    counter = torch.optim.lr_scheduler.ExponentialLR(program.optimizer, 1.0)
    try:
        with program.join(scheduler=counter) as job:
            for epoch in range(counter.last_epoch // 2, epochs):
                program.begin_epoch(epoch)
                until = job.applied + 2 if loop_end == "relative" else 2 * epoch + 2
                for step in job.steps(None if loop_end == "break" else until):
                    program.compute(step.number)
                    step.commit()
                    if loop_end == "break" and step.number == until:
                        break
    except instep.UsageError as error:
        log("refused", text=str(error))
    else:
        log("ended", result=program.result())


@pytest.mark.parametrize("loop_end", ["absolute", "relative"])
def test_an_ambiguous_change_is_refused_also_if_the_epoch_comes_from_a_counter(cluster, loop_end):
    for epochs in 2, 3:
        run_here(cluster, train_alternating_by_a_counter, {"epochs": epochs, "loop_end": loop_end})
    assert ["run the loop of every epoch" in event.text for event in cluster.events("refused")] == [True]
    assert [event.result for event in cluster.events("ended")] == [plain_alternating(False, 2)]


def test_a_change_after_a_break_is_refused_without_any_restart(cluster):
    run_here(cluster, train_alternating_by_a_counter, {"epochs": 2, "loop_end": "break"})
    assert ["run the loop of every epoch" in event.text for event in cluster.events("refused")] == [True]


def train_after_a_line_that_changes_nothing(epochs, skips=True):
    program = FreezingInAStep()
    with program.join() as job:
        first_epoch = job.applied // STOP if skips else 0
        program.model.requires_grad_(True)
        for epoch in range(first_epoch, epochs):
            for step in job.steps((epoch + 1) * STOP):
                program.compute(step.number)
                step.commit()
    log("ended", is_thawed=program.model.bias.requires_grad)


def test_a_line_of_the_setup_undoes_no_change_that_a_step_has_made(cluster):
    run_here(cluster, train_after_a_line_that_changes_nothing, {"epochs": 1})
    check_refused_until_every_loop_is_run(cluster, train_after_a_line_that_changes_nothing, {"epochs": 2})
    assert [event.is_thawed for event in cluster.events("ended")] == [False, False]


class ThawingAtRandom(ThawingGradually):
    def __init__(self):
        super().__init__()
        self.draws = iter([0, 1])

    def thaw(self):
        frozen = [each for each in self.model if not each.weight.requires_grad]
        frozen[next(self.draws)].requires_grad_(True)


@pytest.mark.parametrize("kind", [ThawingOnlyOnce, ThawingInBothWays, ThawingAtRandom])
def test_a_thaw_that_is_remembered_or_drawn_is_refused_when_its_step_is_done_again(kind):
    with pytest.raises(instep.UsageError, match=r"(?s)step 5 was done again.*step\.number"):
        with_step_5_done_again(kind)


class MakingASchedulerInEveryCall(Program):
    def on_apply(self, step):
        self.scheduler = torch.optim.lr_scheduler.LambdaLR(self.optimizer, lambda _: 0.9**step)


class DroppingItsSchedulers(MakingASchedulerInEveryCall):
    def on_apply(self, step):
        super().on_apply(step)
        del self.scheduler


def test_on_apply_may_make_a_scheduler_that_it_does_not_keep():
    assert run(DroppingItsSchedulers()) == DroppingItsSchedulers().plain_result()


def test_on_apply_may_replace_its_scheduler_in_every_call():
    assert run(MakingASchedulerInEveryCall(), local=["scheduler"]) == MakingASchedulerInEveryCall().plain_result()


def test_a_thaw_that_an_older_version_has_logged_keeps_its_date():
    freezing = Changes(["weight"])
    # A freeze and a thaw outside the loops, as a5b0a7f4 submitted them: without the last column.
    freezing.apply(1, np.array([[1], [0]]))
    freezing.apply(11, np.array([[0], [1]]))
    assert freezing.state_dict() == {"weight": (True, 0)}


class FreezingInEvenSteps(Program):
    def compute(self, step):
        self.model.bias.requires_grad_(step % 2 == 1)
        super().compute(step)


def thaw_before_each_epoch(epochs, skips=True):
    program = FreezingInEvenSteps()
    with program.join() as job:
        for epoch in range(job.applied // 2 if skips else 0, epochs):
            program.model.requires_grad_(True)
            for step in job.steps(min(2 * epoch + 2, END)):
                program.compute(step.number)
                step.commit()
    log("ended", result=program.result())


def test_a_change_before_each_loop_may_be_one_that_the_next_step_makes_too(cluster):
    run_here(cluster, thaw_before_each_epoch, {"epochs": 2})
    check_refused_until_every_loop_is_run(cluster, thaw_before_each_epoch, {"epochs": 5})
    assert cluster.events("ended")[-1].result == FreezingInEvenSteps().plain_result()
