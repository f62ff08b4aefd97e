"""Ordinary loops that once gave another model than plain PyTorch in silence, or were refused without cause."""

import contextlib
import copy
import sys
import time

import pytest
import torch

import instep
import instep.torch
from harness import await_flag, flagged, log


def network():
    torch.manual_seed(0)
    return torch.nn.Sequential(torch.nn.Linear(3, 3), torch.nn.Linear(3, 1))


def backward(model):
    model(torch.arange(6.0).view(2, 3) / 6).square().mean().backward()


def join(model, optimizer=None, **options):
    return instep.torch.join(model, optimizer or torch.optim.SGD(model.parameters(), lr=0.1), batch=1, **options)


def error_unless(is_sound, message):
    return contextlib.nullcontext() if is_sound else pytest.raises(instep.UsageError, match=message)


def weights(model):
    return [parameter.tolist() for parameter in model.parameters()]


def with_a_kept_group(model):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    (group,) = optimizer.param_groups
    return optimizer, lambda rate: group.update(lr=rate)


def with_a_tensor_for_the_rate(model):
    rate = torch.tensor(0.1)
    return torch.optim.AdamW([{"params": layer.parameters()} for layer in model], lr=rate), rate.fill_


class Wrapper(torch.optim.Optimizer):
    """It shares the groups and the state of another optimizer, as Lookahead and SAM do."""

    def __init__(self, base):
        super().__init__(base.param_groups, base.defaults)
        self.base, self.param_groups, self.state = base, base.param_groups, base.state

    def step(self):
        self.base.step()


class RelinkingWrapper(Wrapper):
    def load_state_dict(self, state):
        super().load_state_dict(state)
        self.base.param_groups, self.base.state = self.param_groups, self.state


def with_a_wrapper(model, kind=Wrapper):
    optimizer = kind(torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9))
    return optimizer, lambda rate: optimizer.param_groups[0].update(lr=rate)


def with_a_relinking_wrapper(model):
    return with_a_wrapper(model, RelinkingWrapper)


@pytest.mark.parametrize(
    "make", [with_a_kept_group, with_a_tensor_for_the_rate, with_a_wrapper, with_a_relinking_wrapper]
)
def test_what_the_program_holds_of_its_optimizer_is_still_the_optimizers_after_joining(make):
    plain, model = network(), network()
    optimizer, set_rate = make(plain)
    for step in range(1, 5):
        backward(plain)
        optimizer.step()
        optimizer.zero_grad()
        set_rate(0.1 / step)
    entries = len(optimizer.state_dict()["state"])
    optimizer, set_rate = make(model)
    with join(model, optimizer, on_apply=lambda update: set_rate(0.1 / update.step)) as job:
        for step in job.steps(until=4):
            backward(model)
            step.advance()
    assert weights(model) == weights(plain) and len(optimizer.state_dict()["state"]) == entries


@pytest.mark.parametrize("where", ["on_apply", "loop"])
def test_giving_an_optimizer_more_parameters_is_an_error(where):
    model = network()
    optimizer = torch.optim.SGD(model[1].parameters(), lr=0.1)

    def on_apply(update):
        if where == "on_apply" and update.step == 2:
            optimizer.add_param_group({"params": model[0].parameters()})

    with pytest.raises(instep.UsageError, match="param"), join(model, optimizer, on_apply=on_apply) as job:
        for step in job.steps(until=4):
            if where == "loop" and step.number == 2:
                optimizer.param_groups[0]["params"].append(model[0].weight)
            backward(model)
            step.advance()
    assert job.applied == 1


@pytest.mark.parametrize("kind", [torch.optim.LBFGS, torch.optim.SparseAdam])
def test_an_optimizer_that_can_take_no_step_is_refused_before_one_is_logged(kind):
    model = network()
    with pytest.raises(instep.UsageError, match=kind.__name__):
        join(model, kind(model.parameters()))


def test_an_exit_in_the_middle_of_apply_is_not_taken_for_a_change_by_the_loop():
    model = network()
    # A handler of SIGTERM may run anywhere.
    with pytest.raises(SystemExit), join(model, on_apply=lambda _: sys.exit(0)) as job:
        for step in job.steps(until=2):
            backward(model)
            step.advance()


@pytest.mark.parametrize("when", ["before the loop", "after a step", "after the last step"])
def test_a_change_to_a_buffer_that_the_next_step_would_undo_is_an_error(when):
    model = network()
    model.register_buffer("temperature", torch.ones(()))
    with pytest.raises(instep.UsageError, match="buffer temperature"), join(model) as job:
        if when == "before the loop":
            model.temperature /= 2
        for step in job.steps(until=3):
            backward(model)
            step.advance()
            if step.number == {"after a step": 1, "after the last step": 3}.get(when):
                model.temperature /= 2
    assert job.applied == {"before the loop": 0, "after a step": 1, "after the last step": 3}[when]


def test_an_evaluation_in_training_mode_may_move_statistics_if_it_says_so():
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.utils.spectral_norm(torch.nn.Linear(3, 3)), torch.nn.BatchNorm1d(3))
    with join(model) as job:
        with job.evaluation():
            model(torch.rand(2, 3))
        for step in job.steps(until=3):
            backward(model)
            with job.evaluation():
                model(torch.rand(2, 3))
            step.advance()
            with job.evaluation():
                model(torch.rand(2, 3))
    assert job.outcome == "finished" and model[1].num_batches_tracked == 3


def test_a_buffer_that_first_appears_in_a_step_is_an_error():
    model = network()
    model.register_buffer("centre", None)
    with pytest.raises(instep.UsageError, match="buffer was added"), join(model) as job:
        for step in job.steps(until=3):
            model.centre = torch.rand(3)
            step.advance()
    assert job.applied == 0


@pytest.mark.parametrize("is_put_back", [True, False])
@pytest.mark.parametrize("where", ["aside", "between loops"])
def test_other_weights_may_be_loaded_for_an_evaluation_if_the_same_bits_are_put_back(where, is_put_back):
    model = torch.nn.Sequential(torch.nn.Linear(3, 300), torch.nn.Linear(300, 300))
    average = copy.deepcopy(model.state_dict())

    def evaluate():
        own = copy.deepcopy(model.state_dict())
        model.load_state_dict(average)
        if not is_put_back:
            own["1.weight"][-1, -2] += 1
        model.load_state_dict(own)

    with contextlib.nullcontext() if is_put_back else pytest.raises(instep.UsageError, match=r"1\.weight was changed"):
        with join(model, torch.optim.SGD(model.parameters())) as job:
            for until in 1, 2:
                for step in job.steps(until):
                    backward(model)
                    step.advance()
                    if where == "aside":
                        with job.aside():
                            evaluate()
                if where == "between loops":
                    evaluate()
    assert job.applied == (2 if is_put_back else 1)


def test_a_loop_that_calls_backward_only_after_advance_is_an_error():
    model = network()
    with pytest.raises(instep.UsageError, match="after advance"), join(model) as job:
        for step in job.steps(until=3):
            step.advance()
            backward(model)


@pytest.mark.parametrize("is_cleared", [False, True])
def test_a_further_backward_after_advance_is_an_error_unless_its_gradients_are_cleared(is_cleared):
    model = network()
    with error_unless(is_cleared, "after advance"), join(model) as job:
        for step in job.steps(until=1):
            backward(model)
            step.advance()
            backward(model)
            if is_cleared:
                model.zero_grad(set_to_none=False)


@pytest.mark.parametrize(
    ("steps", "is_sound"),
    [
        (["critic generator"], False),
        (["generator critic"], False),
        (["critic", "generator"], False),
        (["critic clear_all generator"], False),
        (["critic clear_all freeze generator"], False),
        (["critic freeze generator"], True),
        (["generator clear_critic critic"], True),
        (["critic", "generator clear_critic"], True),
        (["generator generator"], True),
    ],
    ids=str,
)
@pytest.mark.parametrize("is_meant", [False, True])
def test_a_gan_whose_losses_would_be_mixed_up_is_an_error(steps, is_sound, is_meant):
    generator, critic = model = network()
    actions = {
        "critic": lambda: critic(generator(torch.ones(3)).detach()).backward(),
        "generator": lambda: backward(model),
        "freeze": lambda: critic.requires_grad_(False),
        "clear_critic": lambda: critic.zero_grad(set_to_none=False),
        "clear_all": model.zero_grad,
    }
    optimizers = [torch.optim.SGD(half.parameters()) for half in model]
    with error_unless(is_sound or is_meant, "discriminator"), join(model, optimizers, shared_losses=is_meant) as job:
        for step in job.steps(until=len(steps)):
            for action in steps[step.number - 1].split():
                actions[action]()
            step.advance()
    assert job.applied == len(steps) - (not is_sound and not is_meant)


def change_a_flag_in_step_two(is_thawing, in_every_step):
    model = network()
    model[0].requires_grad_(not is_thawing)
    with join(model) as job:
        log("joined")
        for step in job.steps():
            if flagged("done"):
                break
            if step.number == 2 or (in_every_step and step.number > 2):
                model[0].requires_grad_(is_thawing)
            backward(model)
            # The joiner is to arrive while the frozen layer is still being sent.
            if step.number > 4:
                await_flag("both have joined")
                time.sleep(0.1)
            assert step.number == 1 or (model[0].weight.grad is not None) == is_thawing
            before = weights(model[0])
            if step.commit():
                log("receipt", step=step.number, has_moved=weights(model[0]) != before)


@pytest.mark.parametrize(("is_thawing", "in_every_step"), [(False, False), (True, False), (False, True)])
def test_a_joiner_gets_a_change_of_requires_grad_that_it_has_missed(cluster, is_thawing, in_every_step):
    args = {"is_thawing": is_thawing, "in_every_step": in_every_step}
    cluster.coordinator()
    cluster.host(change_a_flag_in_step_two, args=args)
    cluster.wait_events("receipt", count=3)
    joiner = cluster.host(change_a_flag_in_step_two, args=args)
    cluster.wait_events("joined", count=2)
    cluster.flag("both have joined")
    cluster.wait_events("receipt", count=2, host=joiner.name)
    cluster.flag("done")
    cluster.finish()
    assert {receipt.has_moved for receipt in cluster.events("receipt") if receipt.step > 1} == {is_thawing}


def join_three_times():
    model = network()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for until in 1, 2:
        with join(model, optimizer) as job:
            for step in job.steps(until):
                backward(model)
                step.advance()
    with pytest.raises(instep.UsageError, match="joins again"):
        join(model, torch.optim.SGD(model.parameters(), lr=0.001))
    log("joined", applied=job.applied)


def test_a_second_model_or_optimizer_can_not_join_the_job_that_the_first_has_finished(cluster):
    cluster.finish(cluster.host(join_three_times))
    assert [event.applied for event in cluster.events("joined")] == [2]


def test_a_loop_may_use_its_list_of_samples_up():
    plain, model = network(), network()
    backward(plain)
    torch.optim.SGD(plain.parameters(), lr=0.1).step()
    with join(model) as job:
        for step in job.steps(until=1):
            while step.samples:
                step.samples.pop()
                backward(model)
            step.advance()
    assert weights(model) == weights(plain)


def stop_early_and_join_again():
    model = network()
    with join(model) as job:
        for step in job.steps():
            step.advance()
            break
    with pytest.raises(instep.UsageError, match="joins again"):
        join(network())


def test_nor_can_it_join_after_the_first_has_stopped_early(cluster):
    cluster.finish(cluster.host(stop_early_and_join_again, restarts=0))


class Counting(torch.nn.Identity):
    calls = 0

    def forward(self, inputs):
        self.calls += 1
        return inputs

    def get_extra_state(self):
        return {"calls": self.calls}

    def set_extra_state(self, state):
        self.calls = state["calls"]


def test_a_forward_pass_that_changes_a_modules_extra_state_is_an_error():
    model = network().append(Counting())
    with pytest.raises(instep.UsageError, match="get_extra_state"), join(model) as job:
        for step in job.steps(until=2):
            backward(model)
            step.advance()
    assert job.applied == 0
