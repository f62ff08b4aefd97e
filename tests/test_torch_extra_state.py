"""A load of a module's extra state must not disturb the objects and numbers that the program uses."""

from collections import OrderedDict

import pytest
import torch

import instep.torch
from in_process import run_here
from test_torch_released_programs import LOCAL, Copying, Holding, Scaled, square, train, train_plainly


@pytest.mark.parametrize("is_compiled", [True, False])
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
def test_an_evaluation_in_a_step_does_not_hide_that_the_step_has_set_a_number(is_compiled):
    class Sloped(Scaled):
        def set_extra_state(self, state):
            self.scale = self.activation.negative_slope = state["scale"]

    model, slopes = Sloped(is_compiled), []
    model.activation = torch.nn.LeakyReLU(1.0)
    refused = pytest.raises(instep.UsageError, match=r"Sloped\.scale was changed outside")
    with refused, instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), batch=1, **LOCAL) as job:
        for step in job.steps(8):
            model.set_extra_state({"scale": 1 / step.number})
            job.evaluate(lambda share: {"items": len(share)}, 1)
            slopes.append(model.activation.negative_slope)
            square(model, step.number).backward()
            step.advance()
    assert slopes == [1, 1 / 2] and job.applied == 0


def test_a_layer_that_is_handed_the_loaded_dict_shares_it_with_its_parent():
    class Sharing(Copying):
        def set_extra_state(self, state):
            super().set_extra_state(state)
            self.block.held = self.held

    model = Sharing(False)
    own_name = model.held = model.block.held = {"scale": 1.0}
    train(model, square, LOCAL)
    assert model.held is model.block.held is own_name


def test_what_a_module_derives_from_an_array_follows_a_load_in_place(cluster):
    class Deriving(Holding):
        def set_extra_state(self, state):
            self.held, self.total = state, state["table"].sum().item()

    def run(until):
        model = Deriving(False)
        model.set_extra_state({"table": torch.zeros(2)})
        train(model, square, {"on_apply": lambda _: model.held["table"].add_(1)}, until)
        return model.total

    run_here(cluster, run, {"until": 2})
    assert run_here(cluster, run, {"until": 3}) == 4


@pytest.mark.parametrize("options", [{}, LOCAL], ids=["plain", "diloco"])
def test_a_shared_dict_with_two_saved_values_is_refused_and_the_hint_leads_on(cluster, options):
    def run(until, is_shared):
        def lower(_):
            settings["scale"] /= 2

        model, settings = Holding(False), {"scale": 1.0}
        model.held, model.in_use = settings if is_shared else dict(settings), settings
        train(model, square, options | {"extra_state": {"settings": settings}, "on_apply": lower}, until)
        return model.in_use["scale"]

    # Earlier versions gave the module a copy, as this does.
    after_four = run_here(cluster, run, {"until": 4, "is_shared": False})
    with pytest.raises(instep.StateMismatch, match="extra/settings is also in the extra state of Holding"):
        run_here(cluster, run, {"until": 8, "is_shared": True})
    assert run_here(cluster, run, {"until": 8, "is_shared": False}) == after_four**2


def test_a_change_by_the_programs_own_name_is_refused_after_a_load_and_goes_on_through_the_model(cluster):
    def run(until, by_model):
        def lower(_):
            (model.held if by_model else own_name)["scale"] /= 2

        model = Holding(False)
        model.held = own_name = {"scale": 1.0}
        train(model, square, {"on_apply": lower}, until)
        return model.held["scale"]

    assert run_here(cluster, run, {"until": 2, "by_model": False}) == 1 / 4
    with pytest.raises(instep.UsageError, match=r"own_name.*is not saved"):
        run_here(cluster, run, {"until": 4, "by_model": False})
    assert run_here(cluster, run, {"until": 4, "by_model": True}) == 1 / 16


@pytest.mark.parametrize("options", [{"frozen": []}, LOCAL | {"frozen": ["weight"]}])
def test_frozen_takes_parameters_and_only_with_local_steps(options):
    with pytest.raises(instep.UsageError, match="frozen= "):
        train(Scaled(False), square, options)
