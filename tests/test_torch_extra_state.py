"""A step changes a module's extra state, under DiLoCo or with a compiled block."""

import types

import pytest
import torch

import instep.torch
from harness import local_rank, log, wait_until
from in_process import Killed, run_here
from test_diloco import weights
from test_torch_released_programs import _SETTABLE, LOCAL, Copying, Holding, square, train, train_plainly


class Updating(Holding):
    def set_extra_state(self, state):
        self.held["number"] = state["number"]
        self.held["tensor"].copy_(state["tensor"])


def entry(value):
    return {"number": value, "tensor": torch.full((2,), value)}


def program(kind, habit, is_compiled):
    """A model, and a loss that changes its extra state."""
    model, table = kind(is_compiled), [entry(1.0), entry(0.5), entry(0.25)]
    own_name = model.held = table[0]
    tensor = own_name["tensor"]

    def loss(model, number):
        if habit == "table":
            model.held = table[number % 3]
        elif habit == "own name":
            own_name["number"] = tensor[0] = 1 / number
        elif habit == "running":
            model.held["number"] *= 0.9
            model.held["tensor"].copy_(0.9 * model.held["tensor"] + 0.01 * number)
        elif number == 2:
            model.held = table[1]
        return model.held["number"] * model.held["tensor"].mean() * square(model, number)

    return model, loss


@pytest.mark.parametrize("is_compiled, options", [(True, {}), (False, LOCAL)], ids=["compiled", "diloco"])
@pytest.mark.parametrize("kind", [Holding, Updating])
@pytest.mark.parametrize("habit", ["table", "own name", "running", "once"])
def test_it_is_right_through_aborts_evaluations_a_kill_and_a_load(cluster, kind, habit, is_compiled, options):
    def run(until, kill=0):
        (model, loss), aborts = program(kind, habit, is_compiled), {2, 7, 14, 19}
        with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1, **options) as job:
            for step in job.steps(until):
                loss(model, step.number).backward()
                if step.number == kill:
                    raise Killed
                if step.number in aborts:
                    aborts.remove(step.number)
                    step.abort()
                    continue
                step.commit()
                job.evaluate(lambda _: {"loss": loss(model, 2).item()}, 1)
                with job.evaluation():
                    loss(model, 2)
        return weights(model)

    run_here(cluster, run, {"until": 16, "kill": 10})
    run_here(cluster, run, {"until": 16})
    assert run_here(cluster, run, {"until": 24}) == train_plainly(*program(kind, habit, False), 24)


@_SETTABLE
def test_a_step_that_is_left_by_break_leaves_no_change(cluster, is_compiled, options):
    def run(breaks):
        model, loss = program(Holding, "running", is_compiled)
        with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1, **options) as job:
            for last in breaks:
                for step in job.steps(12):
                    loss(model, step.number).backward()
                    if step.number == last:
                        break
                    step.advance()
        return weights(model)

    run_here(cluster, run, {"breaks": [3, 6]})
    assert run_here(cluster, run, {"breaks": [0]}) == train_plainly(*program(Holding, "running", False))


@_SETTABLE
def test_a_change_between_steps_is_refused(is_compiled, options):
    model, loss = program(Copying, "own name", is_compiled)
    with pytest.raises(instep.UsageError, match=r"Copying\.number was changed outside a step"):
        train(model, loss, options, between=lambda: model.held.update(number=7))


@_SETTABLE
def test_a_change_that_the_module_could_not_load_is_refused_before_its_step(is_compiled, options):
    class Ignoring(Holding):
        def set_extra_state(self, state):
            pass

    with pytest.raises(instep.UsageError, match="can't undo or repeat"):
        train(*program(Ignoring, "running", is_compiled), options, between=pytest.fail)


def member(has_local_steps, differs):
    model, loss = program(Updating, "running", is_compiled=not has_local_steps)
    options, aborts = LOCAL if has_local_steps else {}, {6} if local_rank() else set()
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), global_batch=2, **options) as job:
        for step in job.steps(12):
            model.held["number"] += differs * local_rank() + (not step.samples)
            loss(model, step.number).backward()
            if step.number in aborts:
                aborts.clear()
                step.abort()
            step.advance()
    log("end", weights=weights(model))


@pytest.mark.parametrize("has_local_steps, workers", [(False, 3), (True, 2)])
def test_members_agree_on_it_and_an_idle_one_has_no_say(cluster, has_local_steps, workers):
    args = {"has_local_steps": has_local_steps, "differs": False}
    cluster.finish(cluster.host(member, workers, args=args, min_workers=workers, patience=120))
    right = train_plainly(*program(Updating, "running", False))
    assert [each.weights for each in cluster.events("end")] == [right] * workers


@pytest.mark.parametrize("has_local_steps", [False, True])
def test_members_that_differ_are_refused(cluster, has_local_steps):
    args = {"has_local_steps": has_local_steps, "differs": True}
    host = cluster.host(member, 2, args=args, min_workers=2, patience=120)
    wait_until(lambda: "different values in step 1," in host.output(), "the error", 200)
    assert not cluster.events("end")


def test_a_module_that_copies_what_it_loads_keeps_the_objects_that_the_loop_writes_to():
    assert train(*program(Copying, "own name", True), {}) == train_plainly(*program(Copying, "own name", False))


@_SETTABLE
@pytest.mark.parametrize("by_function", [False, True])
def test_what_a_module_builds_on_a_loaded_object_stays_tied_to_it(cluster, by_function, is_compiled, options):
    class Building(Holding):
        def get_extra_state(self):
            return self.held, self.helper.count

        def set_extra_state(self, state):
            held = self.held = dict(state[0])
            self.helper = types.SimpleNamespace(held=held, count=state[1])
            self.read = (lambda: held) if by_function else None

    def run(until):
        def on_apply(_):
            model.helper.count += 1

        model = Building(is_compiled)
        model.set_extra_state(({"scale": 1.0}, 0))
        train(model, square, options | {"on_apply": on_apply}, until)
        assert model.held is (model.read() if by_function else model.helper.held)

    for until in 4, 8:
        run_here(cluster, run, {"until": until})


@pytest.mark.xfail(strict=True, raises=instep.UsageError, reason="no step has that change, so it can't be saved")
def test_a_value_that_no_step_reads_may_be_set_between_steps():
    model, loss = program(Copying, "own name", False)
    train(model, loss, LOCAL, between=lambda: model.held.update(number=7))
