"""A load of a module's extra state must not disturb the objects and numbers that the program uses."""

from collections import OrderedDict

import pytest
import torch

import instep.torch
from in_process import run_here
from test_torch_released_programs import LOCAL, Copying, Holding, Scaled, square, train, train_plainly

_ORPHANED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the load has given the model a copy")


@pytest.mark.parametrize("is_compiled", [True, pytest.param(False, marks=_ORPHANED)])
@pytest.mark.parametrize("kind", [Holding, Copying])
def test_a_dict_may_also_be_a_part_of_the_jobs_extra_state(cluster, kind, is_compiled):
    def run(until):
        def lower(_):
            options["scale"] /= 2

        model, options = kind(is_compiled), {"scale": 1.0}
        model.held = {"options": options, "steps": 0}
        train(model, square, {"extra_state": {"options": options}, "on_apply": lower}, until)
        return model.held["options"]["scale"]

    assert [run_here(cluster, run, {"until": until}) for until in (2, 4)] == [1 / 4, 1 / 16]


@pytest.mark.parametrize("options", [{}, LOCAL], ids=["plain", "diloco"])
@pytest.mark.parametrize("kind", [Holding, Copying])
@pytest.mark.parametrize("make", [list, torch.tensor])
def test_a_write_by_the_loops_own_name_is_not_lost_in_silence(make, kind, options):
    def loss(model, number):
        own_name[0] = 1 / number
        return model.held[0]["scales"][0] * square(model, number)

    model, own_name = kind(True), make([1.0])
    model.held = ({"scales": own_name},)
    with pytest.raises(instep.UsageError, match="was changed outside"):
        train(model, loss, options)


@pytest.mark.parametrize("is_compiled", [True, False])
def test_on_apply_may_read_a_dict_by_its_own_name_and_change_another_item(cluster, is_compiled):
    def run(until):
        def count(_):
            model.held["steps"] += options["stride"]

        model, options = Holding(is_compiled), {"stride": 2}
        model.held = {"options": options, "steps": 0}
        assert train(model, square, LOCAL | {"on_apply": count}, until) == train_plainly(Holding(False), square, until)
        return model.held["steps"]

    assert [run_here(cluster, run, {"until": until}) for until in (4, 12)] == [2, 6]


@pytest.mark.parametrize("is_compiled, options", [(True, {}), (False, LOCAL)], ids=["compiled", "diloco"])
def test_a_new_order_is_refused(is_compiled, options):
    def loss(model, number):
        model.held.move_to_end(next(iter(model.held)))
        return next(iter(model.held.values())) * square(model, number)

    model = Copying(is_compiled)
    model.held = OrderedDict(a=1.0, b=0.5, c=0.25)
    with pytest.raises(instep.UsageError, match="was changed outside"):
        train(model, loss, options)


@pytest.mark.parametrize("is_compiled", [True, False])
def test_an_evaluation_in_a_step_leaves_a_layer_the_number_that_the_step_has_set(is_compiled):
    class Sloped(Scaled):
        def set_extra_state(self, state):
            self.scale = self.activation.negative_slope = state["scale"]

    model, slopes = Sloped(is_compiled), []
    model.activation = torch.nn.LeakyReLU(1.0)
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1, **LOCAL) as job:
        for step in job.steps(8):
            model.set_extra_state({"scale": 1 / step.number})
            job.evaluate(lambda share: {"items": len(share)}, 1)
            slopes.append(model.activation.negative_slope)
            square(model, step.number).backward()
            step.advance()
    assert slopes == [1 / number for number in range(1, 9)]
