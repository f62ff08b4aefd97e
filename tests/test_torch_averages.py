"""An average of the weights that the state leaves out is refused. Copies of the weights are not."""

import base64
import collections
import copy
import gc
import json
import threading
import time
import types
import weakref
import zlib

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import swa_utils

import instep
import instep.torch
from in_process import run_here
from instep.torch._checks import is_average, unsaved_averages

STEPS = 8


def stock(model):
    average = swa_utils.AveragedModel(model, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.999))
    return average.state_dict, lambda: average.update_parameters(model)


def replacing(model):
    shadow = {name: each.detach().clone() for name, each in model.named_parameters()}

    def update():
        for name, each in model.named_parameters():
            shadow[name] = 0.99 * shadow[name] + 0.01 * each.detach()

    return lambda: copy.deepcopy(shadow), update


def late(model):
    updates = []

    def update():
        if not updates:
            updates.append(stock(model)[1])
        updates[0]()

    return None, update


def flattened(model):
    state_dict, update = replacing(model)
    return lambda: torch.cat([each.flatten() for each in state_dict().values()]), update


def copying(model):
    best = copy.deepcopy(model).bfloat16()
    return None, lambda: best.load_state_dict(model.state_dict())


def one_step_behind(model):
    older, newer = copy.deepcopy(model), copy.deepcopy(model)
    return None, lambda: (older.load_state_dict(newer.state_dict()), newer.load_state_dict(model.state_dict()))


def train(keep, where, *, is_saved=False):
    # An earlier test's tensors would cause further searches when they are freed.
    gc.collect()
    torch.manual_seed(0)
    model = nn.Linear(6, 6)
    state_dict, update = keep(model)
    extra_state = {"average": types.SimpleNamespace(state_dict=state_dict, load_state_dict=id)} if is_saved else {}
    on_apply = (lambda _: update()) if where == "on_apply" else None
    optimizer = torch.optim.AdamW(model.parameters())
    with instep.torch.join(model, optimizer, batch=1, extra_state=extra_state, on_apply=on_apply) as job:
        for step in job.steps(STEPS):
            model(torch.randn(4, 6)).square().mean().backward()
            if where == "before":
                update()
            step.advance()
            if where == "after":
                update()
    assert job.applied == STEPS


@pytest.mark.parametrize("where", ["before", "on_apply", "after"])
@pytest.mark.parametrize("keep", [stock, replacing, late])
def test_an_average_outside_the_state_is_refused(keep, where):
    error = "which is not saved" if where == "on_apply" else "an average of weight that is not in the state"
    with pytest.raises(instep.UsageError, match=error):
        train(keep, where)


@pytest.mark.parametrize("keep", [stock, replacing, flattened])
def test_an_average_in_the_state_is_not_refused_in_whatever_form_it_is_saved(keep):
    train(keep, "on_apply", is_saved=True)


@pytest.mark.parametrize("where", ["before", "after"])
@pytest.mark.parametrize("keep", [copying, one_step_behind])
def test_a_copy_is_not_refused(keep, where):
    train(keep, where)


def run(model, optimizer, before, steps=STEPS, **options):
    """Every step has the same samples."""
    gc.collect()
    samples = torch.randn(4, 6)
    with instep.torch.join(model, optimizer, batch=1, **options) as job:
        for step in job.steps(steps):
            before(step.number)
            model(samples).square().mean().backward()
            step.advance()


def linear():
    torch.manual_seed(0)
    return nn.Linear(6, 6)


@pytest.mark.parametrize("saved", ["settings " * 20, [0.5] * 100], ids=["text", "losses"])
def test_other_things_in_the_extra_state_hide_no_average(saved):
    model = linear()
    _, update = stock(model)
    extra_state = {"run": types.SimpleNamespace(state_dict=lambda: {"saved": saved}, load_state_dict=id)}
    with pytest.raises(instep.UsageError, match="an average of weight"):
        run(model, torch.optim.AdamW(model.parameters()), lambda _: update(), extra_state=extra_state)


def test_a_tensor_that_is_saved_as_lists_is_not_refused():
    def keep(model):
        state_dict, update = replacing(model)
        return lambda: {name: each.tolist() for name, each in state_dict().items()}, update

    train(keep, "on_apply", is_saved=True)


def test_a_tensor_that_is_saved_as_text_is_not_refused():
    def keep(model):
        state_dict, update = replacing(model)
        return lambda: {name: json.dumps(each.tolist()) for name, each in state_dict().items()}, update

    train(keep, "on_apply", is_saved=True)


FORMS = {
    "rounded": lambda tensor: [round(each, 4) for each in tensor.flatten().tolist()],
    "three digits": lambda tensor: ",".join(f"{each:.2e}" for each in tensor.flatten().tolist()),
    "strings": lambda tensor: [f"{each:g}" for each in tensor.flatten().tolist()],
    "base64": lambda tensor: base64.b64encode(tensor.numpy().tobytes()).decode(),
    "hex": lambda tensor: tensor.numpy().tobytes().hex(),
    "compressed": lambda tensor: zlib.compress(tensor.numpy().tobytes() * 2).hex(),
}


@pytest.mark.parametrize("form", FORMS)
def test_a_tensor_that_is_rounded_or_encoded_is_not_refused(form):
    def keep(model):
        state_dict, update = replacing(model)
        return lambda: {name: FORMS[form](each) for name, each in state_dict().items()}, update

    train(keep, "on_apply", is_saved=True)


@pytest.mark.parametrize("write", [lambda tensor: json.dumps(tensor.tolist()), lambda tensor: [0.0] * 100])
def test_the_weights_as_text_or_a_list_of_zeros_hide_no_average(write):
    model = linear()
    _, update = stock(model)
    part = types.SimpleNamespace(state_dict=lambda: {"saved": write(model.weight)}, load_state_dict=id)
    with pytest.raises(instep.UsageError, match="an average of weight"):
        run(model, torch.optim.AdamW(model.parameters()), lambda _: update(), extra_state={"run": part})


def test_a_numpy_copy_in_every_step_hides_no_average_that_is_seldom_replaced():
    model, logged = linear(), {}
    _, update = replacing(model)

    def before(step):
        logged["weight"] = model.weight.numpy(force=True).copy()
        if step % 20 == 0:
            update()

    with pytest.raises(instep.UsageError, match="an average of weight"):
        run(model, torch.optim.AdamW(model.parameters(), 0.01), before, steps=130)


def test_an_array_with_the_shape_of_an_average_can_be_resized():
    model, losses = linear(), np.zeros(42)
    run(model, torch.optim.AdamW(model.parameters()), lambda step: losses.resize(42 + step, refcheck=False))
    assert len(losses) == 42 + STEPS


def test_a_teacher_that_is_copied_from_a_saved_average_is_not_refused():
    model, teacher = linear(), linear()
    average = swa_utils.AveragedModel(model, multi_avg_fn=swa_utils.get_ema_multi_avg_fn(0.9))
    run(
        model,
        torch.optim.AdamW(model.parameters()),
        lambda _: teacher.load_state_dict(average.module.state_dict()),
        extra_state={"average": average},
        on_apply=lambda _: average.update_parameters(model),
    )


def test_a_saved_average_with_its_bias_corrected_is_not_refused():
    model, corrected = linear(), torch.zeros(6, 6)
    average = nn.Module()
    average.register_buffer("weight", torch.zeros(6, 6))
    run(
        model,
        torch.optim.AdamW(model.parameters()),
        lambda number: number > 1 and corrected.copy_(average.weight / (1 - 0.9 ** (number - 1))),
        extra_state={"average": average},
        on_apply=lambda _: average.weight.lerp_(model.weight.detach(), 0.1),
    )


def test_an_old_copy_of_weights_that_move_in_a_straight_line_is_not_refused():
    model, stale = linear(), linear()
    history = collections.deque(maxlen=3)

    def before(_):
        history.append(copy.deepcopy(model.state_dict()))
        stale.load_state_dict(history[0])

    run(model, torch.optim.SGD(model.parameters(), 0.001), before)


def test_a_weight_under_spectral_norm_is_not_refused():
    model = nn.utils.spectral_norm(linear())
    model.weight_orig.data *= 0.3
    model.eval()(torch.ones(6))
    run(model.train(), torch.optim.AdamW(model.parameters(), 1e-6), lambda _: None)


def test_a_copy_in_an_8_bit_type_is_not_refused():
    model = linear()
    quantized = model.weight.detach().to(torch.float8_e4m3fn)
    run(model, torch.optim.AdamW(model.parameters()), lambda _: quantized)


def test_another_large_part_of_the_state_does_not_hide_an_average():
    model = linear()
    _, update = stock(model)
    with pytest.raises(instep.UsageError, match="an average of weight"):
        run(model, torch.optim.AdamW(model.parameters()), lambda _: update(), extra_state={"head": nn.Linear(9, 9)})


@pytest.mark.parametrize("steps", [24, 12])
def test_an_average_that_is_made_in_a_later_step_is_refused(steps):
    model = linear()
    _, update = late(model)
    with pytest.raises(instep.UsageError, match="an average of weight"):
        run(model, torch.optim.AdamW(model.parameters()), lambda number: number >= 5 and update(), steps)


@pytest.mark.parametrize("keep", [stock, replacing])
def test_so_is_one_that_is_made_after_the_first_searches_beside_copies_that_every_step_replaces(keep):
    model, kept = linear(), {}

    def before(number):
        kept["copy"] = copy.deepcopy(model.state_dict())
        if number == 20:
            _, kept["update"] = keep(model)
        if number >= 20:
            kept["update"]()

    with pytest.raises(instep.UsageError, match="an average of weight"):
        run(model, torch.optim.AdamW(model.parameters()), before, 40)


def vector(model):
    average = nn.utils.parameters_to_vector(model.parameters()).detach()
    return average.clone, lambda: average.lerp_(nn.utils.parameters_to_vector(model.parameters()).detach(), 0.01)


def in_numpy(model):
    average = model.weight.numpy(force=True).copy()
    return None, lambda: np.copyto(average, 0.99 * average + 0.01 * model.weight.numpy(force=True))


class InNumpy:
    def __init__(self, model):
        self.model = model
        self.shadow = {name: each.numpy(force=True).copy() for name, each in model.named_parameters()}

    def update(self):
        for name, each in self.model.named_parameters():
            self.shadow[name] = 0.99 * self.shadow[name] + 0.01 * each.numpy(force=True)


def in_an_object(model):
    average = InNumpy(model)
    return lambda: average.shadow, average.update


@pytest.mark.parametrize("keep", [vector, in_numpy, in_an_object])
def test_so_is_one_in_another_form(keep):
    with pytest.raises(instep.UsageError, match="an average of weight"):
        train(keep, "after")


def test_the_search_leaves_the_result_of_locals_alone():
    rate = 0.1
    config = locals()
    model = linear()
    run(model, torch.optim.SGD(model.parameters(), rate), lambda _: None)
    assert "model" not in config


@pytest.mark.parametrize(
    "form", [np.copy, np.ravel, torch.tensor, np.ndarray.tolist, np.ndarray.tobytes, np.array_repr]
)
def test_a_saved_numpy_array_is_not_refused(form):
    def keep(model):
        state_dict, update = in_an_object(model)
        return lambda: {name: form(each) for name, each in state_dict().items()}, update

    train(keep, "on_apply", is_saved=True)


class AveragingInNumpy(torch.optim.SGD):
    def step(self):
        super().step()
        weight = self.param_groups[0]["params"][0].numpy(force=True)
        self.average = 0.9 * getattr(self, "average", weight) + 0.1 * weight


def test_a_numpy_array_that_an_optimizer_saves_is_not_refused():
    model = linear()
    run(model, AveragingInNumpy(model.parameters(), 0.01), lambda _: None)


def test_other_numpy_arrays_of_that_shape_are_not_refused():
    model, kept = linear(), {"integers": np.zeros((6, 6), int), "swapped": np.zeros((6, 6), ">f4"), "locked": np.eye(6)}
    kept["locked"].flags.writeable = False

    def before(_):
        weight = model.weight.numpy(force=True)
        kept.update(older=kept.get("copy"), copy=weight.copy(), view=weight[::-1], batch=np.random.rand(6, 6))

    run(model, torch.optim.AdamW(model.parameters()), before)


def test_a_saved_vector_is_not_refused():
    train(vector, "on_apply", is_saved=True)


def test_freezing_the_garbage_collector_does_not_hide_an_average():
    model = linear()
    optimizer = torch.optim.AdamW(model.parameters())
    _, update = stock(model)
    gc.freeze()
    try:
        with pytest.raises(instep.UsageError, match="an average of weight"):
            run(model, optimizer, lambda _: update())
    finally:
        gc.unfreeze()


def test_a_saved_copy_of_the_first_weights_does_not_hide_a_slow_average():
    model = linear()
    _, update = stock(model)
    with pytest.raises(instep.UsageError, match="an average of weight"):
        run(model, torch.optim.AdamW(model.parameters()), lambda _: update(), extra_state={"first": linear()})


def train_with_a_stock_average():
    train(stock, "after")


def test_a_restart_does_not_hide_the_error(cluster):
    host = cluster.host(train_with_a_stock_average, restarts=3)
    assert host.wait() == 3 and "an average of weight" in host.output()


def test_the_search_does_not_disturb_a_thread_that_is_building_a_tuple():
    errors, is_done = [], threading.Event()

    def fetch():
        while not is_done.is_set():
            try:
                tuple(time.sleep(0.0005) for _ in range(3))
            except SystemError as error:
                errors.append(error)

    model = nn.Linear(8, 8)
    thread = threading.Thread(target=fetch)
    thread.start()
    try:
        with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
            for step in job.steps(16):
                model(torch.ones(8)).sum().backward()
                step.advance()
    finally:
        is_done.set()
        thread.join()
    assert not errors


def test_no_step_lists_the_objects_that_the_process_had_before_join(monkeypatch):
    model, listed, list_objects, frozen = linear(), [], gc.get_objects, gc.get_freeze_count()

    def counted():
        listed.append(len(objects := list_objects()))
        return objects

    gc.collect()
    everything = len(gc.get_objects())
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1) as job:
        monkeypatch.setattr(gc, "get_objects", counted)
        assert all(step.advance() for step in job.steps(33))
    assert len(listed) > 16 and max(listed) < everything / 10 and gc.get_freeze_count() <= frozen


def test_an_old_cycle_is_still_collected_and_the_search_still_finds_an_old_average_afterwards():
    model, cycles = linear(), [linear()]
    cycles[0].cycle = [cycles[0]]
    reference, update = weakref.ref(cycles[0]), stock(model)[1]

    def before(number):
        if number == 2:
            cycles.clear()
            gc.collect()
            assert reference() is None
        if number > 3:
            update()

    with pytest.raises(instep.UsageError, match="an average of weight"):
        run(model, torch.optim.AdamW(model.parameters()), before)


def test_a_process_that_makes_an_average_whose_start_it_has_missed_is_refused_in_its_first_steps(cluster):
    def train_until(until):
        model = linear()
        _, update = late(model)
        run(model, torch.optim.AdamW(model.parameters()), lambda number: number >= 35 and update(), until)

    run_here(cluster, train_until, {"until": 34})
    with pytest.raises(instep.UsageError, match="an average of weight"):
        run_here(cluster, train_until, {"until": 37})


SUMS = {
    "plain": lambda total, weight, _: total + weight,
    "weighted": lambda total, weight, number: total.add_(weight, alpha=number / 100),
    "decayed": lambda total, weight, _: total.mul_(0.9).add_(weight),
}


@pytest.mark.parametrize("kind", SUMS)
def test_a_running_sum_is_refused(kind):
    model, kept = linear(), {"total": torch.zeros(6, 6)}

    def before(number):
        kept["total"] = SUMS[kind](kept["total"], model.weight.detach(), number)

    with pytest.raises(instep.UsageError, match="an average of weight"):
        run(model, torch.optim.AdamW(model.parameters()), before)


def deep():
    torch.manual_seed(0)
    return nn.Sequential(*(nn.Sequential(nn.Linear(6, 6), nn.Linear(6, 6)) for _ in range(6)))


@pytest.mark.parametrize("keep", [stock, replacing, in_numpy])
def test_an_average_of_one_deep_layer_is_refused(keep):
    model = deep()
    _, update = keep(model[4][1])
    with pytest.raises(instep.UsageError, match=r"an average of 4\.1\.weight"):
        run(model, torch.optim.AdamW(model.parameters()), lambda _: update())


@pytest.mark.parametrize("keep", [copying, one_step_behind])
def test_a_copy_of_a_deep_model_is_not_refused(keep):
    model = deep()
    _, update = keep(model)
    run(model, torch.optim.AdamW(model.parameters()), lambda _: update(), 40)


def test_the_first_searches_sort_the_tensors_out_only_when_one_is_new(monkeypatch):
    """Every member waits for a joiner's."""
    model, steps, sorted_in = deep(), [0], []
    copies, stock_listing = [copy.deepcopy(model)], unsaved_averages.Averages._trained

    def before(number):
        steps.append(number)
        copies.extend(copy.deepcopy(model) for _ in range(number == 9))

    def trained(*arguments):
        sorted_in.append(steps[-1])
        return stock_listing(*arguments)

    gc.collect()
    monkeypatch.setattr(unsaved_averages.Averages, "_trained", trained)
    gc.disable()
    try:
        run(model, torch.optim.AdamW(model.parameters()), before, 16)
    finally:
        gc.enable()
    assert [step for step in sorted_in if step > 2] == [9]


def test_an_old_tensor_that_gets_memory_for_an_average_is_found_in_the_first_steps():
    model = deep()
    weight = model[4][1].weight
    average = weight.data

    def before(number):
        if number == 6:
            average.data = average.clone()
        if number > 6:
            average.lerp_(weight.detach(), 0.01)

    with pytest.raises(instep.UsageError, match=r"an average of 4\.1\.weight"):
        run(model, torch.optim.AdamW(model.parameters()), before, 16)


def test_the_quick_first_test_lets_every_average_through_and_few_other_tensors():
    random, reported = np.random.default_rng(1), 0
    for _ in range(3000):
        size = random.choice([8, 64])
        first, old, noise = random.normal(size=(3, size))
        weights = list(first + np.cumsum(random.normal(size=(3, size)), axis=0) * 10 ** random.uniform(-5, 0))
        old = random.choice([0, 1]) * first + old * 10 ** random.uniform(-4, 0)
        rate = 10 ** random.uniform(-5, 0)
        new = old * random.choice([1, 1 - rate]) + rate * weights[random.choice([1, 2])]
        new += noise * np.linalg.norm(new - old) * 10 ** random.uniform(-6, -1)
        old, new = (each.astype(np.float32).astype(np.float64) for each in (old, new))
        in_full = is_average._moves_towards(old, new, weights)
        in_full |= is_average._add_the_weights(old[None], new[None], weights)[0]
        assert is_average.is_averaging(old, new, weights) == in_full
        reported += in_full
    assert 500 < reported < 2500
    olds, news = random.normal(size=(2, 100, 64))
    assert is_average._mixes(olds, news, list(random.normal(size=(3, 64)))) == []
