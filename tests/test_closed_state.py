"""`apply` may change only the state, what `local=` names, and entries under the key `update.step`."""

import collections
import functools
import gc
import io
import itertools
import logging
import random
import sys
import threading
import types
import weakref

import numpy as np
import pytest

import instep
from harness import log
from replicas import Worker, check_exact, refusal_of

CALLS = 0


class Meter:
    made = 0

    def __init__(self):
        self.total = 0.0

    def add(self, value):
        self.total += value


class Slotted:
    __slots__ = ("count",)


def changing(make, change, at):
    """A program whose step `at` changes an object beside the state."""
    state, thing = {"w": np.zeros(2)}, make()

    def apply(step):
        state["w"] += step
        if step == at:
            change(thing)

    return state, apply, thing


CHANGES = {
    "attribute": (Meter, lambda it: it.add(1), "thing.total"),
    "slot": (Slotted, lambda it: setattr(it, "count", 1), "thing.count"),
    "deleted attribute": (Meter, lambda it: delattr(it, "total"), "thing.total"),
    "list": (list, lambda it: it.append(1), "thing"),
    "nested item": (lambda: ({"a": [{"n": 0}]},), lambda it: it[0]["a"][0].update(n=1), "thing[0]['a'][0]['n']"),
    "renamed key": (lambda: {"a": 1}, lambda it: it.update(b=it.pop("a")), "thing"),
    "order": (lambda: collections.OrderedDict(a=1, b=1), lambda it: it.move_to_end("a"), "thing"),
    "set": (set, lambda it: it.add(1), "thing"),
    "deque": (lambda: collections.deque([1, 2]), lambda it: it.rotate(), "thing"),
    "array": (lambda: np.zeros(100_000), lambda it: np.add.at(it, 777, 1), "thing"),
    "strided array": (lambda: np.zeros(9)[::2], lambda it: it.fill(1), "thing"),
    "large array": (lambda: np.zeros(1_000_000), lambda it: it.fill(1), "thing"),
    "bytes": (lambda: bytearray(3), lambda it: it.append(1), "thing"),
    "cache": (lambda: functools.cache(abs), lambda it: it(-1), "thing"),
    "partial": (lambda: functools.partial(list.append, []), lambda it: it(1), "thing[0]"),
    "iterator": (lambda: iter([1, 2]), next, "thing"),
    "counter": (itertools.count, next, "thing"),
    "generator": (lambda: (1 for _ in itertools.repeat(1)), next, "thing"),
    "random": (lambda: random.Random(0), lambda it: it.random(), "thing"),
    "numpy random": (lambda: np.random.default_rng(0), lambda it: it.random(), "thing"),
}


@pytest.mark.parametrize("at", [1, 6])
@pytest.mark.parametrize("kind", CHANGES)
def test_a_change_beside_the_state_is_refused_in_its_step_by_name_with_both_remedies(kind, at):
    make, change, name = CHANGES[kind]
    error = refusal_of(lambda: changing(make, change, at)[:2])
    assert error.startswith(f"step {at} has changed `{name}` in apply()")
    assert "put it in the state" in error and "local=[...]" in error


@pytest.mark.parametrize("by_name", [False, True])
@pytest.mark.parametrize("kind", CHANGES)
def test_what_is_local_may_change(kind, by_name):
    def program():
        state, apply, thing = changing(*CHANGES[kind][:2], at=6)
        return state, apply, ["thing" if by_name else thing]

    check_exact(program)


def counts_in_a_global():
    def apply(_):
        global CALLS
        CALLS += 1

    return {}, apply


def counts_in_a_closure():
    calls = 0

    def count():
        nonlocal calls
        calls += 1

    return {}, lambda step: step == 3 and count()


def counts_in_a_class():
    return {}, lambda _: setattr(Meter, "made", Meter.made + 1)


def counts_in_a_default():
    return {}, lambda step, seen=[]: seen.append(step)


def counts_in_its_object():
    return {}, Meter().add


def counts_in_an_entrys_attribute():
    state = {"recent": collections.OrderedDict()}
    return state, lambda step: setattr(state["recent"], "count", step)


@pytest.mark.parametrize(
    ("program", "start"),
    [
        (counts_in_a_global, "step 1 has changed `CALLS` in apply()"),
        (counts_in_a_closure, "step 3 has changed `calls` in count()"),
        (counts_in_a_class, "step 1 has changed `Meter.made`"),
        (counts_in_a_default, "step 1 has changed `<lambda>.__defaults__[0]`"),
        (counts_in_its_object, "step 1 has changed `self.total` in Meter.add()"),
        (counts_in_an_entrys_attribute, "step 1 has changed `state['recent'].count`"),
        (lambda: ({}, lambda _: random.random()), "step 1 has changed `random`"),
        (lambda: ({}, lambda _: np.random.rand()), "step 1 has changed `n"),
    ],
)
def test_a_variable_that_outlasts_the_step_is_refused(program, start):
    assert refusal_of(program).startswith(start)


def test_a_module_that_apply_imports_is_followed(tmp_path, monkeypatch):
    (tmp_path / "late_helper.py").write_text("ticks = []\ndef tick(step):\n    if step == 5: ticks.append(step)\n")
    monkeypatch.syspath_prepend(tmp_path)

    def apply(step):
        from late_helper import tick

        tick(step)

    assert refusal_of(lambda: ({}, apply)).startswith("step 5 has changed `ticks` in tick()")
    del sys.modules["late_helper"]


def test_nothing_is_checked_if_apply_itself_is_local():
    seen = []
    meter = types.SimpleNamespace(apply=lambda update: seen.append(update.step))
    with instep.join({}, meter.apply, batch=1, local=[meter.apply]) as job:
        for step in job.steps(2):
            step.commit()
    assert seen == [1, 2]


def test_logging_and_equal_values_are_no_change():
    def program():
        state, file, settings = {"w": np.zeros(2)}, io.StringIO(), types.SimpleNamespace(rate=0.5, shape=(2, 3))
        lock, table = threading.Lock(), np.arange(3.0)

        def apply(step):
            with lock:
                logging.getLogger("closed").warning("step %d", step)
                print(step, file=file)
            settings.rate, settings.shape, table[:] = step / step / 2, (2, step // step + 2), [0, 1, 2]
            state["w"] += np.random.default_rng(step).random()

        return state, apply

    check_exact(program)


def test_what_the_loop_changes_is_no_change_and_is_watched_from_then_on():
    trainer = types.SimpleNamespace(batch=None, loader=([row] for row in range(9) for kept in [[row]]))
    worker = Worker(lambda: ({}, lambda step: step == 6 and trainer.batch["seen"].append(step)))
    batches = []
    for step in range(1, 6):
        trainer.batch = {"x": np.full(3, next(trainer.loader)), "seen": []}
        batches.append(weakref.ref(trainer.batch["x"]))
        worker.apply(step)
    assert [batch() is None for batch in batches] == [True] * 4 + [False]
    with pytest.raises(instep.UsageError, match=r"step 6 has changed `trainer.batch\['seen'\]`"):
        worker.apply(6)


def test_a_write_to_one_element_of_a_large_array_is_found_by_the_next_power_of_two():
    counts = np.zeros(1_000_000)
    assert refusal_of(lambda: ({}, lambda step: np.add.at(counts, 777, step > 2))).startswith("step 4 has changed")


def test_a_buffer_may_be_changed_only_where_the_state_has_it():
    def program(last):
        flat = np.zeros(8)
        return {"a": flat[:3], "b": flat[4:7]}, lambda step: np.add.at(flat, [0, 4, last], step)

    check_exact(lambda: program(6))
    assert refusal_of(lambda: program(3)).startswith("step 1 has changed `flat`")


@pytest.mark.parametrize("make", [dict, collections.OrderedDict, lambda: [None] * 1000])
def test_an_entry_may_be_stored_under_the_steps_number(make):
    state, losses = {"w": np.zeros(2)}, make()

    def apply(step):
        losses[step] = {"before": state["w"]}
        state["w"] = state["w"] + step

    worker = Worker(lambda: (state, apply))
    # A step that is given up comes again.
    for step in (1, 2, 3, *range(2, 600)):
        worker.apply(step)
    assert losses[599]["before"][0] == state["w"][0] - 599


@pytest.mark.parametrize(
    "also", [lambda it, step: it.update(best=step), lambda it, step: it.pop(step - 1), lambda it, _: it.update({1: 9})]
)
def test_that_excuses_no_other_change_of_the_same_dict(also):
    losses = {}

    def apply(step):
        losses[step] = 0.5
        if step == 6:
            also(losses, step)

    assert refusal_of(lambda: ({}, apply)).startswith("step 6 has changed `losses")


@pytest.mark.parametrize("at", [1, 6])
@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("stored", [lambda it: it, lambda it: it[1:], lambda it: ({"deep": [it]},)])
def test_an_outside_array_may_not_be_stored(stored, is_local, at):
    state, zeros = {"history": []}, np.zeros(3)
    error = refusal_of(
        lambda: (state, lambda step: state["history"].append(step == at and stored(zeros)), [zeros] * is_local)
    )
    assert error.startswith(f"step {at} has put {'an object of local=[...]' if is_local else '`zeros`'}")
    assert "store a copy" in error


def test_a_view_that_gets_the_address_of_the_entry_that_it_replaces_is_seen():
    state, zeros = {"w": np.ones(3)}, np.zeros(3)

    def apply(step):
        state["w"] = None
        state["w"] = zeros[:] if step == 5 else np.ones(3)

    assert refusal_of(lambda: (state, apply)).startswith("step 5 has put `zeros`")


def test_an_array_that_apply_replaces_is_freed_at_once():
    state, were_freed = {"layers": [np.zeros(2)]}, {}

    def apply(step):
        old = weakref.ref(state["layers"][0])
        state["layers"][0] = state["layers"][0] + 1
        were_freed[step] = old() is None

    worker = Worker(lambda: (state, apply))
    for step in range(1, 6):
        worker.apply(step)
    assert all(were_freed[step] for step in range(2, 6))


def test_a_closed_job_keeps_nothing_of_the_program_alive():
    def run():
        meter, state = Meter(), {"w": np.zeros(2)}
        with instep.join(state, lambda _: (meter, state), batch=1) as job:
            next(job.steps()).commit()
        return weakref.ref(meter), weakref.ref(state["w"])

    references = run()
    gc.collect()
    assert [each() for each in references] == [None, None]


@pytest.mark.parametrize(
    ("local", "hint"),
    [("took", "brackets"), (Meter(), "brackets"), ({}, "brackets"), ([0], "name of its"), (["self.took"], '"took"')],
)
def test_a_bad_local_is_refused_with_a_hint(local, hint):
    with pytest.raises(instep.UnsupportedType, match=f"hint: .*{hint}"):
        instep.join({}, id, batch=1, local=local)


def count_calls(is_mended):
    """Only a worker that was there from the start would halve the rate in the right step."""
    state, calls = {"rate": 1.0, "sum": 0.0}, 0

    def apply(update):
        nonlocal calls
        calls += update.step > 2
        state["rate"] /= 1 + (update.step == 5 if is_mended else calls == 3)
        state["sum"] += state["rate"]

    with instep.join(state, apply, batch=1, local=["calls"] * is_mended) as job:
        for step in job.steps(6):
            log("offered", step=step.number)
            step.commit()
    log("left", outcome=job.outcome, total=state["sum"])


def test_a_hidden_counter_stops_the_job_and_the_mended_program_goes_on(cluster):
    options = {"dir": cluster.dir / "job", "restarts": 3}
    for _ in range(2):
        host = cluster.host(count_calls, 2, {"is_mended": False}, **options)
        assert host.wait() == 3 and "step 3 has changed `calls` in apply()" in host.output()
        assert "--mended" not in host.output()
    assert max(event.step for event in cluster.events("offered")) == 3
    mended = cluster.host(count_calls, 2, {"is_mended": True}, **options)
    cluster.finish(mended)
    assert [event.total for event in cluster.events("left", outcome="finished")] == [5.0, 5.0]
    assert "resumes after" not in host.output() and mended.output().count("resumes after step 3,") == 2


@pytest.mark.parametrize("name", [lambda: "CALLS", "calls".upper], ids=["quoted", "computed"])
def test_a_counter_behind_globals_is_refused(name):
    def apply(_):
        globals()[name()] += 1

    with pytest.raises(instep.UsageError, match="has changed `CALLS`"), instep.join({}, apply, batch=1) as job:
        for step in job.steps(1):
            step.commit()
