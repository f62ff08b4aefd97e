"""Arrays that share memory: a job that is stopped and resumed ends exactly like a plain loop, or says why it can't."""

import ml_dtypes
import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

import instep
from harness import log


def numpy_views():
    """Views of every sort, named so that some sort before their buffer and some after."""
    flat, narrow, outside = np.zeros(12), np.zeros(6, ml_dtypes.float8_e5m2), np.zeros(4)
    read_only = outside.view()
    read_only.flags.writeable = False
    state = {
        "a slice": flat[:1],
        "broadcast": np.broadcast_to(flat[2:5], (2, 3)),
        "bytes": flat.view(np.uint8)[3:21],
        "flat": flat,
        "narrow": narrow,
        "narrow, every other": narrow[::2],
        "read-only": read_only,
        "reversed": flat[::-2],
        "tied": flat,
        "transposed": flat.reshape(3, 4).T,
        "windows": sliding_window_view(flat, 3),
    }

    def apply(step):
        flat[:] += np.arange(12) * step
        state["transposed"][1] *= 0.5
        narrow[:] = step
        outside[:] += step

    return state, apply


def overlaps_without_their_buffer():
    flat = np.zeros(9)
    state = {"left": flat[:6], "right": flat[3:], "repeated": np.broadcast_to(np.zeros(1), 4)}

    def apply(step):
        state["left"] += step
        state["right"] *= 2

    return state, apply


def views_that_apply_makes():
    flat, zeros = np.zeros(6), np.zeros(2)
    state = {"flat": flat, "best": np.ones(2), "w": np.zeros(2), "m": zeros, "v": zeros}

    def apply(step):
        if step == 1:
            late = np.zeros(5, np.float32)
            state.update(view=flat[1::2], odd=late.view(np.uint8)[1:9], rest=late[1:], best=state["w"])
            state["m"] = state["m"] + 0
        flat[:] += step
        state["rest"] += step
        state["w"] += step
        # Equal until after the restart, and yet separate.
        state["m"] += step > 3

    return state, apply


def torch_views():
    import torch

    flat = torch.zeros(12, dtype=torch.bfloat16)
    plain = torch.zeros(4)
    state = {"column": flat.view(3, 4)[:, 1], "expanded": flat[:3].expand(2, 3), "flat": flat, "numpy": plain.numpy()}
    state["plain"] = plain

    def apply(step):
        state.setdefault("late", flat[4:8]).mul_(2)
        flat.add_(torch.arange(12) * step)
        plain.add_(step)

    return state, apply


CASES = {
    case.__name__: case for case in (numpy_views, overlaps_without_their_buffer, views_that_apply_makes, torch_views)
}


def values(state):
    return {name: repr(array.tolist()) for name, array in state.items()}


def train(case, until):
    state, apply = CASES[case]()
    with instep.join(state, lambda update: apply(update.step), batch=1) as job:
        log("joined", applied=job.applied)
        for step in job.steps(until):
            step.commit()
    log("left", until=until, state=values(state))


@pytest.mark.parametrize("case", CASES)
def test_a_resumed_job_ends_like_a_plain_loop(cluster, case):
    for until in (3, 6):
        cluster.finish(cluster.host(train, 2, {"case": case, "until": until}, dir=cluster.dir / "job"))
    state, apply = CASES[case]()
    for step in range(1, 7):
        apply(step)
    assert cluster.events("joined")[-1].applied >= 3
    assert [event.state for event in cluster.events("left", until=6)] == [values(state)] * 2


class Careless:
    """A buffer and a view of it, whose `load_state_dict` makes one mistake."""

    def __init__(self, mistake):
        self.mistake = mistake
        self.flat = np.zeros(4)
        self.entries = {"flat": self.flat, "view": self.flat[1:].copy() if mistake == "untied" else self.flat[1:]}
        self.entries["count"] = 0

    def state_dict(self):
        return dict(self.entries)

    def load_state_dict(self, saved):
        self.entries["count"] = 0 if self.mistake == "forgets" else saved["count"]
        if self.mistake == "copies":
            self.entries["view"] = saved["view"].copy()
        if self.mistake == "rounds":
            self.flat[:] = saved["flat"].round()

    def apply(self, _):
        self.flat += 0.1
        self.entries["count"] += 1


def train_carelessly(mistake):
    state = Careless(mistake)
    try:
        with instep.join(state, state.apply, batch=1) as job:
            for step in job.steps(until=3):
                step.commit()
    except instep.StateMismatch as error:
        log("refused", mistake=mistake, message=str(error))


def test_a_state_that_does_not_come_back_as_it_was_saved_is_refused(cluster):
    for mistake in (None, "untied", "copies", "rounds", "forgets", None):
        cluster.finish(cluster.host(train_carelessly, args={"mistake": mistake}, dir=cluster.dir / "job"))
    messages = {event.mistake: event.message for event in cluster.events("refused")}
    assert "another model than the job: its arrays share memory in another way" in messages.pop("untied")
    assert "state is not the job's: its arrays share memory in another way" in messages.pop("copies")
    assert '"flat" has other values' in messages.pop("rounds")
    assert '["count",3]' in messages.pop("forgets")
    assert not messages


def tied_model():
    """Parameters that are views of one buffer, a buffer that is a view of a parameter, and one counter for all."""
    import torch

    class Counting(torch.optim.SGD):
        def step(self):
            first, second = self.param_groups[0]["params"]
            count = self.state[first].setdefault("count", torch.zeros(()))
            count += 1
            second.grad *= self.state[second].setdefault("count", count)
            super().step()

    flat = torch.ones(5)
    model = torch.nn.Linear(4, 1)
    model.weight.data, model.bias.data = flat[:4].view(1, 4), flat[3:4]
    model.register_buffer("transposed", model.weight.detach().T)
    return model, Counting(model.parameters(), lr=0.125)


def train_tied_model(until):
    import instep.torch

    model, optimizer = tied_model()
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until):
            model(model.transposed.T.clone()).sum().backward()
            step.commit()
    log("left", state=values(model.state_dict()))


def test_a_resumed_model_with_views_ends_like_plain_pytorch(cluster):
    for until in (3, 6):
        cluster.finish(cluster.host(train_tied_model, args={"until": until}, dir=cluster.dir / "job"))
    model, optimizer = tied_model()
    for _ in range(6):
        model(model.transposed.T.clone()).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    assert cluster.events("left")[-1].state == values(model.state_dict())
