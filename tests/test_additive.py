"""With `additive=True`, a survivor computes only its new samples, and the results stay those of one process."""

import collections
import time

import ml_dtypes
import numpy as np
import pytest

import instep
import through_losses
from harness import log
from through_losses import GLOBAL_BATCH, begin_pass, repeated, samples_of

LARGE = 3_000_001


def tokens(samples):
    """Some runs of samples have none."""
    return np.array([(sample // 6 % 3) * (1 + sample % 5) / 2 for sample in samples], float)


def tensors(samples, w):
    rows = np.sin(np.outer(np.add(samples, 1), np.arange(5)) + w)
    mean = tokens(samples) @ rows / tokens(samples).sum() if tokens(samples).any() else np.full(5, np.nan)
    return {
        "grad/w": (mean, "sample_mean"),
        "half": (mean.astype(ml_dtypes.bfloat16), "sample_mean"),
        "counts": (np.bincount(np.array(samples, int) % GLOBAL_BATCH, minlength=GLOBAL_BATCH), "sum"),
        "large": (np.arange(LARGE, dtype=np.int32) % 1000 * len(samples), "sum"),
        "least": (rows.min(axis=0, initial=np.inf), "min"),
        "greatest": (np.array([max(samples, default=0)]), "max"),
        "empty": (np.empty(0), "sum"),
    }


def train(way):
    state, held = {"w": np.zeros(5)}, []

    def apply(update):
        for name, (right, _) in tensors(samples_of(update.step), state["w"]).items():
            tolerance = 0.02 if name == "half" else 1e-12
            assert np.allclose(update[name].astype(float), right.astype(float), rtol=0, atol=tolerance), name
        state["w"] -= 0.1 * update["grad/w"]

    with instep.join(state, apply, global_batch=GLOBAL_BATCH, additive=way != "plain") as job:
        for step in job.steps():
            begin_pass(job, step)
            submit(step, way, tensors(step.samples, state["w"]), held)
            if way == "tied":
                assert step.membership.members
            if not step.advance() and way == "held":
                log("held", is_intact=all(np.array_equal(*pair, equal_nan=True) for pair in held))
            del held[:-14]
    log("result", outcome=job.outcome)


def submit(step, way, own, held):
    step.weight = tokens(step.samples).sum()
    if step.kept and way == "one more":
        own["more"] = np.ones(2), "sum"
    if step.kept and way == "one less":
        del own["least"]
    if step.kept and way == "twice":
        step.submit("counts", *own["counts"])
    if step.kept and way == "aborted":
        step.submit("counts", *own.pop("counts"))
        step.abort()
    for name, (tensor, op) in own.items():
        if way == "held" and name != "half":
            buffer = step.buffer(name, tensor.shape, tensor.dtype, op)
            buffer.array[:] = tensor
            buffer.submit()
            held.append((buffer.array, tensor))
        else:
            step.submit(name, tensor, op)


@pytest.mark.parametrize(("way", "processes"), [("copied", None), ("held", None), ("copied", 2), ("held", 2)])
def test_survivors_compute_only_their_new_samples(cluster, way, processes):
    passes = through_losses.run(cluster, train, {"way": way}, processes=processes)
    assert max(collections.Counter(each.pid for each in passes).values()) == 3
    assert repeated(passes) == 0
    assert [each.outcome for each in cluster.events("result")] == ["stopped"] * 2 * (processes or 1)
    assert all(each.is_intact for each in cluster.events("held"))


@pytest.mark.parametrize("way", ["plain", "tied"])
def test_no_pass_is_kept_without_the_flag_or_in_a_tied_step(cluster, way):
    assert through_losses.run(cluster, train, {"way": way}) == []
    assert repeated(cluster.events("pass")) > 0
    assert len(cluster.events("result")) == 3


@pytest.mark.parametrize(
    ("way", "processes"),
    [("one more", None), ("one less", None), ("twice", None), ("aborted", None), ("one less", 2), ("twice", 2)],
)
def test_a_pass_that_cannot_be_added_has_the_whole_step_computed_again(cluster, way, processes):
    assert repeated(through_losses.run(cluster, train, {"way": way}, processes=processes)) > 0
    assert len(cluster.events("result")) == 2 * (processes or 1)
    assert ("can't be added up" in cluster.hosts[0].output()) == (way != "aborted")


def make_mistakes():
    with pytest.raises(instep.UsageError, match="additive=True needs global_batch="):
        instep.join({}, lambda _: None, batch=2, additive=True)
    with instep.join({}, lambda _: None, global_batch=2, additive=True) as job:
        for step in job.steps(1):
            with pytest.raises(instep.UsageError, match=r'"loss" is a mean over members.*\n.*sample_mean'):
                step.submit("loss", 1.0)
            with pytest.raises(instep.UsageError, match='"count" is a sample_mean of integers'):
                step.buffer("count", 3, "int32", "sample_mean")
            step.submit("loss", 1.0, "sample_mean")
            assert step.advance()


@pytest.mark.parametrize("processes", [None, 2])
def test_what_passes_cannot_add_up_is_refused_in_the_first_step(cluster, processes):
    cluster.finish(cluster.host(make_mistakes, processes=processes, patience=600))


def train_at(speed):
    with instep.join({"w": np.zeros(1)}, lambda update: None, global_batch=GLOBAL_BATCH, additive=True) as job:
        for step in job.steps():
            time.sleep(len(step.samples) * (0.04 if speed == "slow" else 0.005))
            step.submit("samples", np.array([len(step.samples)]), "sum")
            step.advance()


def test_a_slow_host_gets_a_small_share_and_the_status_shows_it(cluster):
    def is_uneven(status):
        shares = {host["name"]: host["share"] for host in status["hosts"] if host["share"]}
        return len(shares) == 2 and shares[slow.name] * 2 < GLOBAL_BATCH - shares[slow.name]

    cluster.coordinator(patience=600)
    cluster.host(train_at, 1, {"speed": "quick"})
    slow = cluster.host(train_at, 1, {"speed": "slow"})
    epoch = cluster.wait_members(2, timeout=240)["epoch"]
    assert cluster.wait_status(is_uneven, "uneven shares", timeout=240)["epoch"] == epoch
