"""Gradients that are not finite: a faulty worker is given up, and a job that learns nothing gets an error."""

import numpy as np
import pytest

import instep
from harness import host_name, local_rank, log


def train(faulty, value="nan", op="mean", size=3):
    """Every step also has a metric and a mask that are not finite."""

    def apply(update):
        log("applied", step=update.step, is_finite=bool(np.isfinite(update["w"]).all()))

    is_faulty = f"{host_name()[-1]}.{local_rank()}" in faulty
    with instep.join({}, apply, batch=2) as job:
        log("joined")
        for step in job.steps(until=150):
            step.submit("w", np.full(size, float(value) if is_faulty and step.number > 5 else 1.0), op)
            step.submit("best", np.full(9, np.inf), "min")
            if size > 1:
                step.submit("accuracy", np.nan)
                step.submit("mask", np.array([0, -np.inf]))
            step.advance()
    log("ended", outcome=job.outcome)


def steps_that_were_not_finite(cluster):
    return sorted({event.step for event in cluster.events("applied", is_finite=False)})


@pytest.mark.parametrize(
    "args",
    [
        {"faulty": ["1.1"]},
        {"faulty": ["0.0", "1.0", "1.1"], "value": "inf", "op": "sum"},
        {"faulty": ["1.0"], "value": "-inf", "op": "sample_mean", "size": 1},
    ],
)
def test_faulty_workers_are_given_up_for_good_and_the_others_finish(cluster, args):
    leader = cluster.coordinator(min_workers=4, patience=600, store=cluster.store())
    hosts = [cluster.host(train, 2, args, restarts=3) for _ in range(2)]
    cluster.wait_committed(1)
    cluster.operate("resize", "--min-workers", 1)
    assert hosts[1].wait() == 1
    hosts[0].wait()
    assert steps_that_were_not_finite(cluster) == list(range(6, 26))
    assert len(cluster.events("ended", outcome="finished")) == 4 - len(args["faulty"])
    assert len(cluster.events("joined")) == 4
    assert 'HostError: this worker\'s gradients, such as "w", were not finite' in hosts[1].output()
    assert 'in step 6, "w" was not finite on rank' in leader.output()


def test_metrics_and_masks_need_not_be_finite(cluster):
    cluster.run(train, hosts=1, args={"faulty": []}, patience=600)
    assert len(cluster.events("ended", outcome="finished")) == 2
    assert "not finite" not in cluster.coordinators[0].output()


def test_a_job_without_a_finite_gradient_fails_despite_restarts_and_goes_on_once_it_is_mended(cluster):
    leader = cluster.coordinator(store=cluster.store())
    host = cluster.host(train, args={"faulty": ["0.0"]}, restarts=1)
    assert host.wait() == 3
    assert "MismatchError: step 134" in host.output() and "not been finite for 128 steps" in host.output()
    assert "--mended 133" in host.output()
    assert steps_that_were_not_finite(cluster) == list(range(6, 134))
    cluster.finish(cluster.host(train, args={"faulty": []}, mended=133))
    assert leader.running and cluster.events("ended", outcome="finished")


def descend(until=None, samples=None, bad=(), faulty=(0, 1), kind="array", crash=None):
    """Its `apply` skips nothing, unless it has a loss scale."""
    state = {"w": 0.0 if kind == "scalar" else np.zeros(3), "scale": 2.0**20, "norm": 0.0}

    def apply(update):
        state["norm"] = float(np.linalg.norm(update["w"]))
        if kind == "scaled" and not np.isfinite(state["norm"]):
            state["scale"] /= 2
        else:
            state["w"] -= float(update["w"][0]) if kind == "scalar" else update["w"]

    with instep.join(state, apply, batch=1, samples=samples, records=["norm"]) as job:
        for step in job.steps(until):
            step.submit("w", np.full(3, np.nan if step.number in bad and local_rank() in faulty else 1.0))
            step.advance()
            if step.number == crash:
                job.flush()
                raise RuntimeError("a crash")
    log("ended", outcome=job.outcome, w=float(np.mean(state["w"])), scale=state["scale"])


@pytest.mark.parametrize("kind", ["array", "scalar"])
def test_an_apply_that_lets_nan_into_the_model_is_undone(cluster, kind):
    cluster.run(descend, hosts=1, args={"until": 10, "bad": [1, 4, 10], "faulty": [1], "kind": kind}, patience=600)
    assert len(cluster.events("ended", outcome="finished", w=-7.0)) == 2


def test_a_replay_undoes_the_same_steps(cluster):
    args = {"until": 10, "bad": [1, 4]}
    assert cluster.host(descend, args=args | {"crash": 7}, dir=cluster.dir / "job").wait() == 1
    resumed = cluster.host(descend, args=args, dir=cluster.dir / "job")
    cluster.finish(resumed)
    assert "the gradients of step 1 are not finite" in resumed.output() and cluster.events("ended", w=-8.0)


def test_an_apply_that_skips_keeps_its_own_loss_scale_and_may_end_while_that_backs_off(cluster):
    cluster.run(descend, hosts=1, args={"until": 21, "bad": list(range(1, 21)), "kind": "scaled"}, patience=600)
    assert len(cluster.events("ended", outcome="finished", w=-1.0, scale=1.0)) == 2


@pytest.mark.parametrize(
    "args",
    [
        {"samples": 12, "bad": list(range(2, 12))},
        {"until": 200, "bad": [step for step in range(200) if step % 10], "kind": "scaled"},
    ],
)
def test_a_job_that_has_skipped_nearly_every_step_does_not_finish(cluster, args):
    host = cluster.host(descend, args=args, restarts=3)
    assert host.wait() == 1 and "so the job has not finished" in host.output()
    assert not cluster.events("ended")


def test_such_a_job_fails_again_when_it_is_run_again_and_finishes_after_sound_steps(cluster):
    for _ in range(2):
        host = cluster.host(descend, args={"until": 42, "bad": list(range(3, 43))}, restarts=3, dir=cluster.dir / "job")
        assert host.wait() == 1 and "not finite in 40 of the last 42 steps" in host.output()
    cluster.finish(cluster.host(descend, args={"until": 60}, dir=cluster.dir / "job"))
    assert [(event.outcome, event.w) for event in cluster.events("ended")] == [("finished", -20.0)]


def test_so_does_one_that_is_short_enough_for_a_loss_scale_to_excuse_it(cluster):
    for _ in range(2):
        host = cluster.host(descend, args={"until": 12, "bad": list(range(3, 13))}, dir=cluster.dir / "job")
        assert host.wait() == 1 and "not finite in 10 of the last 12 steps" in host.output()


def train_with_a_scaler(init_scale, faulty=None, until=150):
    """The gradients of worker 1 are 1,000 times as large, so they overflow for ten steps longer."""
    import torch

    import instep.torch

    model = torch.nn.Linear(2, 1)
    model.register_buffer("least", torch.full((2,), torch.inf))
    scaler = torch.amp.GradScaler("cpu", init_scale=init_scale)
    optimizer = torch.optim.SGD(model.parameters())
    with instep.torch.join(model, optimizer, batch=1, scaler=scaler, wire_dtype=torch.float16) as job:
        for step in job.steps(until):
            loss = model(torch.ones(2)).sum() * 1000 ** local_rank()
            scaler.scale(loss + model.bias.sum() * (torch.nan if local_rank() == faulty else 0)).backward()
            if step.advance():
                log("applied", step=step.number, is_finite=not job.skipped)


def test_a_scaler_has_room_to_back_off_also_if_one_worker_overflows_for_longer(cluster):
    cluster.run(train_with_a_scaler, hosts=1, args={"init_scale": 2.0**120}, patience=600)
    assert steps_that_were_not_finite(cluster) == list(range(1, 115))


def test_a_short_pytorch_job_finishes_only_if_its_scaler_is_still_backing_off(cluster):
    sound = cluster.host(train_with_a_scaler, args={"init_scale": 2.0**60, "until": 40})
    faulty = cluster.host(train_with_a_scaler, args={"init_scale": 2.0**16, "until": 20, "faulty": 0}, restarts=3)
    assert sound.wait(120) == 0
    assert faulty.wait(120) == 1 and "not finite in 20 of the last 20 steps" in faulty.output()


def test_one_small_gradient_of_a_pytorch_worker_is_enough(cluster):
    cluster.coordinator(min_workers=2, patience=600, store=cluster.store())
    host = cluster.host(train_with_a_scaler, 2, {"init_scale": 1.0, "faulty": 0})
    cluster.wait_committed(1, 120)
    cluster.operate("resize", "--min-workers", 1)
    assert host.wait() == 1 and '"torch/grad/bias", were not finite' in host.output()
    assert steps_that_were_not_finite(cluster) == list(range(1, 21))
    assert cluster.events("applied", step=150, is_finite=True)


def test_a_scale_that_is_too_low_to_unscale_by_is_an_error(cluster):
    host = cluster.host(train_with_a_scaler, args={"init_scale": 2.0**-140, "until": 200}, restarts=3)
    assert host.wait(120) != 0 and "160 steps in a row were skipped from step 1 on" in host.output()


def test_a_short_job_with_such_a_scale_does_not_finish(cluster):
    host = cluster.host(train_with_a_scaler, args={"init_scale": 2.0**-140, "until": 5}, restarts=3)
    assert host.wait(120) != 0 and "the job's last steps were all skipped" in host.output()


def overflow(peak=40_000, until=60):
    """Each member's gradient is finite, so the leader counts no such step."""
    state = {"w": np.zeros(3)}

    def apply(update):
        state["w"] -= update["w"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until):
            step.submit("w", np.full(3, peak, np.float16), "sum")
            step.advance()
    log("ended", outcome=job.outcome)


@pytest.mark.parametrize(
    ("program", "faulty", "sound", "last"),
    [
        (train, {"faulty": ["0.0", "0.1", "1.0", "1.1"]}, {"faulty": []}, 133),
        (overflow, {"until": 200}, {"peak": 1, "until": 200}, 129),
    ],
)
def test_an_error_for_skipped_steps_outlives_every_process(cluster, program, faulty, sound, last):
    options = {"dir": cluster.dir / "job", "min_workers": 2, "patience": 600}
    for _ in range(2):
        host = cluster.host(program, 2, faulty, **options)
        assert host.wait() == 3 and f"--mended {last}" in host.output()
    assert not cluster.events("ended", outcome="finished")
    cluster.finish(cluster.host(program, 2, sound, mended=last, **options))
    assert len(cluster.events("ended", outcome="finished")) == 2


def flush_shortly_before_the_error():
    """The next segment of the log then begins only when the workers have ended."""
    with instep.join({}, lambda update: None, batch=1) as job:
        for step in job.steps(until=150):
            step.submit("w", np.full(3, np.nan))
            step.advance()
            if step.number == 126:
                job.flush()


def test_the_step_that_the_error_names_is_committed_although_no_worker_is_left(cluster):
    for _ in range(2):
        host = cluster.host(flush_shortly_before_the_error, dir=cluster.dir / "job", patience=600)
        assert host.wait() == 3 and "--mended 128" in host.output()
    assert "going on after step 128" in host.output()


def test_a_job_whose_last_sums_overflowed_does_not_finish_when_it_is_run_again(cluster):
    for _ in range(2):
        host = cluster.host(overflow, 2, dir=cluster.dir / "job", min_workers=2, patience=600)
        assert host.wait() == 1 and "so the job has not finished" in host.output()


def keep_a_momentum(kind):
    import ml_dtypes

    kinds = {"float8": ml_dtypes.float8_e5m2, "records": [("m", float)]}
    state = {"w": np.zeros(3), "m": np.zeros(3, kinds.get(kind, kind))}

    def apply(update):
        momentum = state["m"]["m"] if kind == "records" else state["m"]
        state["w"] -= abs(momentum).astype(float)
        momentum[:] = update["w"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(5):
            step.submit("w", np.full(3, np.nan if step.number == 3 else 1.0))
            step.advance()
    return state["w"].tolist()


@pytest.mark.parametrize("kind", ["float8", "records", "longdouble", ">f8", "complex64"])
def test_nan_in_an_unusual_array_is_undone(kind):
    assert keep_a_momentum(kind) == [-3] * 3


def scale_by_a_running_norm(is_mended=False):
    state = {"w": np.zeros(3), "norm": 1.0, "steps": 0}

    def apply(update):
        state["steps"] += 1
        if is_mended and not np.isfinite(state["norm"]):
            state["norm"] = 1.0
        state["norm"] = (state["norm"] + float(update["w"][0])) / 2
        if np.isfinite(update["w"]).all():
            state["w"] -= update["w"] / state["norm"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(5):
            step.submit("w", np.full(3, np.nan if step.number == 3 else 1.0))
            step.commit()
    log("ended", w=state["w"].tolist())


@pytest.mark.parametrize("is_mended", [False, True])
def test_a_number_that_looks_like_a_record_never_ruins_the_model(cluster, is_mended):
    cluster.finish(host := cluster.host(scale_by_a_running_norm, args={"is_mended": is_mended}))
    assert 'has let them into "norm" in the state' in host.output()
    assert [event.w for event in cluster.events("ended")] == [[-4] * 3]


def test_nan_in_a_number_is_undone_although_a_counter_changes_too(cluster):
    host = cluster.host(scale_by_a_running_norm)
    code = host.wait()
    assert 'no finite element in "w"' not in host.output(), "the step was not undone"
    assert code == 0 and [event.w for event in cluster.events("ended")] == [[-4] * 3]


def clear_a_record_beside_another():
    state = {"w": np.zeros(3), "recent": np.zeros(3), "norms": np.zeros(6)}

    def apply(update):
        state["norms"][update.step] = np.linalg.norm(update["w"])
        if update.step == 4:
            state["recent"][:] = np.nan
        if np.isfinite(update["w"]).all():
            state["w"] -= update["w"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(5):
            step.submit("w", np.full(3, np.nan if step.number == 3 else 1.0))
            step.commit()
    return state["w"].tolist()


def test_a_record_may_be_cleared_to_nan_although_another_has_noted_a_skipped_step():
    assert clear_a_record_beside_another() == [-4] * 3


def divide_a_flat_gradient(bias, bad, skips=False, **more):
    """The last element belongs to the bias. In step 3, those at the indices in `bad` are NaN."""
    state = {"w": np.zeros(4), "bias": bias, "norm": 0.0, "scaler": np.array([8.0, 0.0]), **more}

    def apply(update):
        gradient = update["grad/flat"]
        if skips:
            state["norm"] = float(np.linalg.norm(gradient))
            if not np.isfinite(state["norm"]):
                state["scaler"][:] = state["scaler"][0] / 2, update.step
                return
        state["w"] -= gradient[:4]
        state["bias"] = state["bias"] - float(gradient[4])

    with instep.join(state, apply, batch=1, records=["norm"]) as job:
        for step in job.steps(5):
            gradient = np.ones(5)
            gradient[bad] = np.nan if step.number == 3 else 1
            step.submit("grad/flat", gradient)
            step.advance()
    return np.append(state["w"], state["bias"]).tolist(), state["scaler"][0]


@pytest.mark.parametrize("bad", [[4], [1, 4]], ids=str)
@pytest.mark.parametrize("bias", [0.0, np.float32(0), np.zeros(1)], ids=["float", "float32", "array"])
def test_nan_in_a_bias_of_one_element_is_undone(bias, bad):
    assert divide_a_flat_gradient(bias, bad) == ([-4] * 5, 8)


def test_also_beside_an_unchanged_copy_of_the_weights():
    model, _ = divide_a_flat_gradient(0.0, [4], best=np.zeros(4))
    assert model[-1] == -4


def test_a_skip_is_kept_if_flat_weights_have_an_average_for_each_layer():
    state = {"flat": np.zeros(6), "averages": [np.zeros(4), np.zeros(2)], "norm": 0.0, "scale": 8.0}

    def apply(update):
        state["norm"] = float(np.linalg.norm(update["grad/flat"]))
        if np.isfinite(state["norm"]):
            state["flat"] -= update["grad/flat"]
        else:
            state["scale"] /= 2
        for average, layer in zip(state["averages"], np.split(state["flat"], [4]), strict=True):
            average += 0.1 * (layer - average)

    with instep.join(state, apply, batch=1, records=["norm"]) as job:
        for step in job.steps(5):
            step.submit("grad/flat", np.array([np.inf if step.number == 3 else 1.0, *[1] * 5]))
            step.advance()
    assert state["scale"] == 4, "the lower scale was undone"


def test_a_recorded_norm_is_not_taken_for_such_a_bias():
    assert divide_a_flat_gradient(0.0, [4], skips=True) == ([-4] * 5, 4)


@pytest.mark.parametrize("op", ["sum", "mean", "sample_mean"])
def test_nan_in_the_narrow_partial_of_a_lone_worker_is_undone(op):
    state = {"w": np.zeros(64)}

    def apply(update):
        state["w"] -= update["w"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(5):
            step.submit("w", np.full(64, np.nan if step.number == 3 else 1, np.float16), op)
            step.advance()
    assert (state["w"] == -4).all()
