"""After gradients that are not finite, `apply` is undone exactly if it spoils an entry that is not a record."""

import numpy as np
import pytest

import instep
from harness import local_rank, log
from in_process import run_here
from instep.data import Shards


def skip_and_record(records, until=5, crash=None, bad=(3,)):
    """It skips the update, halves its scale, and keeps the norm in a number, a list and an array."""
    state = {"w": np.zeros(3), "scale": 8.0, "norm": 0.0, "history": {"all": [], 7: np.zeros(9, np.float32)}}

    def apply(update):
        assert list(update) == ["grad/w"]
        state["norm"] = state["history"][7][update.step] = norm = float(np.linalg.norm(update["grad/w"]))
        state["history"]["all"].append(norm)
        if np.isfinite(norm):
            state["w"] -= update["grad/w"]
        else:
            state["scale"] /= 2

    with instep.join(state, apply, batch=1, records=records) as job:
        for step in job.steps(until):
            step.submit("grad/w", np.full(3, np.inf if step.number in bad else 1.0))
            step.commit() if step.number % 2 else step.advance()
            if step.number == crash:
                job.flush()
                raise RuntimeError("a crash")
    return state["w"][0], state["scale"]


@pytest.mark.parametrize("records", [["norm", "history"], ("norm", "history/all", "history/7", "later")])
def test_a_skip_is_kept_if_all_that_it_spoils_are_records(records):
    assert skip_and_record(records) == (-4, 4)


@pytest.mark.parametrize(
    "records, named",
    [
        (["history"], '"norm" in the state'),
        (["norm", "history/all"], '"history/7" in the state'),
        (["norm", "hist", "history/7"], '"history/all/2" in the state'),
        ([], '"history/7" and 2 more'),
    ],
)
def test_otherwise_it_is_undone_and_a_warning_names_the_entry(capfd, records, named):
    assert skip_and_record(records) == (-4, 8)
    assert named in (warning := capfd.readouterr().err) and "records=" in warning


def run_and_log(**args):
    w, scale = skip_and_record(**args)
    log("ended", w=w, scale=scale)


@pytest.mark.parametrize("first, second", [([], ["norm", "history"]), (["norm", "history"], [])])
def test_a_replay_follows_the_records_that_its_step_had(cluster, first, second):
    args, options = {"until": 8, "bad": (3, 6)}, {"dir": cluster.dir / "job", "patience": 60}
    assert cluster.host(run_and_log, args=args | {"records": first, "crash": 4}, **options).wait() == 1
    cluster.finish(cluster.host(run_and_log, args=args | {"records": second}, **options))
    assert [(ended.w, ended.scale) for ended in cluster.events("ended")] == [(-6, 4)]


def name_records_by_rank():
    skip_and_record(["norm"] if local_rank() else [])


def test_workers_that_name_other_records_commit_nothing(cluster):
    host = cluster.host(name_records_by_rank, 2, min_workers=2, patience=60)
    assert host.wait() != 0
    assert "MismatchError" in host.output() and "record norm" in host.output()


@pytest.mark.parametrize("records", ["norm", [np.zeros(1)], [None], None])
def test_records_must_be_a_list_of_names(records):
    with pytest.raises(instep.UnsupportedType, match="records"):
        instep.join({}, id, batch=1, records=records)


class Held:
    def __init__(self, wrap):
        self.value = wrap(np.zeros(3, np.float32))

    def state_dict(self):
        return {"inner": ({"value": self.value},)}

    def load_state_dict(self, state):
        self.value = state["inner"][0]["value"]


@pytest.mark.parametrize("library, function", [("torch", "tensor"), ("jax.numpy", "array")])
def test_the_arrays_of_other_libraries_are_entries_too(capfd, library, function):
    wrap = getattr(pytest.importorskip(library), function)
    state = Held(wrap)

    def apply(update):
        state.value = state.value - wrap(update["grad/w"].copy())

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(5):
            step.submit("grad/w", np.array([1, 1, np.nan if step.number == 3 else 1], np.float32))
            step.advance()
    assert state.value.tolist() == [-4] * 3
    assert '"inner/0/value" in the state' in capfd.readouterr().err


def read_shards(cluster, batch, until, bad=()):
    state, items = {"w": np.zeros(3)}, []
    data = Shards([6] * 4, lambda shard, start: range(6 * shard + start, 6 * shard + 6), global_batch=batch)

    def program():
        with instep.join(state, lambda update: np.copyto(state["w"], update["w"]), global_batch=batch) as job:
            for step in job.steps(until):
                items.extend(data[position] for position in step.samples)
                step.submit("w", np.full(3, np.nan if step.number in bad else 1.0))
                step.commit()

    run_here(cluster, program)
    return items


def test_an_undone_step_still_fixes_the_order_of_the_pass_that_it_has_begun(cluster):
    assert sorted(read_shards(cluster, 4, 2, bad=(1, 2)) + read_shards(cluster, 8, 4)) == list(range(24))
