"""Every kind of Python state reaches the other workers whole: before step 1, and from a snapshot taken later."""

import collections
import contextlib
import ctypes
import mmap
import os

import ml_dtypes
import numpy as np
import pytest

import instep
from harness import local_rank, log


def describe(value):
    """Tells apart any two states that differ in a bit or a type."""
    if isinstance(value, dict):
        return [type(value).__name__, sorted((repr(key), describe(item)) for key, item in value.items())]
    if isinstance(value, list | tuple):
        return [type(value).__name__, [describe(item) for item in value]]
    if isinstance(value, np.ndarray | np.generic):
        return [type(value).__name__, str(value.dtype), value.shape, value.tobytes().hex()]
    if type(value).__module__.startswith("torch"):
        return [type(value).__name__, str(value.dtype), repr(value.tolist())]
    return repr(value)


def odd_state(seed):
    numbers = np.random.default_rng(seed).uniform(1, 100, (3, 4))
    types = ["?", "i1", "u2", "u8", "f2", ">f4", "c16", "M8[s]", "U3", ml_dtypes.bfloat16, ml_dtypes.float8_e5m2]
    entries = {
        "types": [numbers.astype(int).astype(dtype) for dtype in types],
        "record": np.array([(seed, 2.5)], [("a", "i4"), ("b", "f8")]),
        "strided": numbers.copy().T[::2],
        "shapes": (np.array(float(seed)), np.zeros((0, 2)), np.zeros(0, "c8"), np.float32(seed), np.float64(seed)),
        "scalars": [None, True, seed * 10**30, seed / 7, -0.0, 1e16, float("-inf"), float("nan"), f'"é\n{seed}'],
        "bytes": seed.to_bytes(8, "little"),
        "keys": {1: numbers + 1, "1": numbers + 2, (2, "b"): seed, None: {}, 0.5: []},
        "counter": collections.Counter({30: seed}),
    }
    return dict(list(entries.items())[:: 1 if local_rank() else -1])


def start_from_odd_state():
    state = odd_state(os.getpid())
    made, arrays = describe(state), [*state["types"], state["strided"], state["keys"][1]]
    with instep.join(state, lambda update: None, batch=1) as job:
        for step in job.steps(until=3):
            step.commit()
    assert all(
        old is new for old, new in zip(arrays, [*state["types"], state["strided"], state["keys"][1]], strict=True)
    )
    log("state", made=made, state=describe(state))


def test_all_start_from_one_workers_state_restored_in_place(cluster):
    cluster.run(start_from_odd_state)
    events = cluster.events("state")
    assert len(events) == 4 and all(event.state == events[0].state for event in events)
    assert [event.made for event in events].count(events[0].state) == 1


def grow(until):
    zeros = np.zeros(2)
    state = {"m": zeros, "v": zeros, "late": None, "history": np.zeros(0), "gone": np.ones(1), "steps": 0}

    def apply(update):
        state.pop("gone", None)
        state["m"], state["v"] = state["m"] + update["g"], state["v"] - update["g"]
        state["late"], state["history"] = update["g"], np.append(state["history"], update["g"])
        state.setdefault("moments", {})[update.step] = update["g"].astype(ml_dtypes.bfloat16)
        state["steps"] += 1

    with instep.join(state, apply, batch=1) as job:
        log("joined", state=describe(state), applied=job.applied)
        for step in job.steps(until=until):
            step.submit("g", np.array([1.0, step.number]))
            step.commit()
    log("left", state=describe(state), applied=job.applied)


class TorchState:
    def __init__(self):
        import torch

        self.model = torch.nn.Linear(3, 2).to(torch.bfloat16)
        self.optimizer = torch.optim.Adam(self.model.parameters())

    def state_dict(self):
        return {"model": self.model.state_dict(), "optimizer": self.optimizer.state_dict()}

    def load_state_dict(self, saved):
        self.model.load_state_dict(saved["model"])
        self.optimizer.load_state_dict(saved["optimizer"])


def train_torch(until):
    import torch

    state = TorchState()

    def apply(update):
        for parameter in state.model.parameters():
            parameter.grad = torch.full_like(parameter, float(update["g"]))
        state.optimizer.step()

    with instep.join(state, apply, batch=1) as job:
        log("joined", state=describe(state.state_dict()), applied=job.applied)
        for step in job.steps(until=until):
            step.submit("g", float(step.number))
            step.commit()
    log("left", state=describe(state.state_dict()), applied=job.applied)


def check_resumes(cluster, program):
    for until in (3, 5):
        cluster.finish(cluster.host(program, args={"until": until}, dir=cluster.dir / "job"))
    left, joined = cluster.events("left"), cluster.events("joined")
    assert (joined[1].applied, joined[1].state) == (3, left[0].state)
    assert left[1].applied == 5


def test_state_that_apply_grows_shrinks_and_rebinds_is_resumed(cluster):
    check_resumes(cluster, grow)


def test_an_object_with_torch_tensors_and_late_optimizer_moments_is_resumed(cluster):
    check_resumes(cluster, train_torch)


def join_with(shapes):
    try:
        with instep.join({name: np.zeros(shape) for name, shape in shapes.items()}, id, batch=1) as job:
            for step in job.steps():
                step.commit()
    except instep.StateMismatch as error:
        log("refused", message=str(error))


def test_a_joiner_with_another_shape_or_fewer_arrays_is_turned_away(cluster):
    cluster.coordinator()
    cluster.host(join_with, args={"shapes": {"a": (2, 3), "b": (4,)}})
    epoch = cluster.wait_committed(1)["epoch"]
    for shapes in ({"a": (3, 2), "b": (4,)}, {"a": (2, 3)}):
        cluster.finish(cluster.host(join_with, args={"shapes": shapes}))
    reshaped, smaller = cluster.events("refused")
    assert '"a" is f64[3, 2] here but f64[2, 3] in the job' in reshaped.message
    assert 'the job has "b"' in smaller.message
    assert cluster.status()["epoch"] == epoch


PROT_NONE, MAP_FIXED_NOREPLACE = 0, 0x100000


def forbid(address, size):
    """If these pages are free, any read of them then faults, and no later allocation can take their place."""
    first, libc = address // mmap.PAGESIZE * mmap.PAGESIZE, ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_size_t
    libc.mmap.argtypes = [ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
    libc.mmap(first, size, PROT_NONE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0)


def share_a_tensor(kind):
    import torch

    class Tagged(torch.Tensor):
        pass

    class TaggedParameter(torch.nn.Parameter):
        pass

    state = {"w": torch.zeros(2 << 20)}
    if kind == "subclass":
        state["w"] = state["w"].as_subclass(Tagged)
    elif kind == "subclass of Parameter":
        state["w"] = TaggedParameter(state["w"], requires_grad=False)
    elif kind == "pinned":
        # Only an accelerator's driver can pin memory.
        torch.Tensor.is_pinned = lambda _: True
    elif kind.startswith("older PyTorch"):
        state["w"] = state["w"] if kind == "older PyTorch" else torch.from_numpy(state["w"].numpy().copy())
        torch.UntypedStorage._swap_data_ptr_ = property()
    with instep.join(state, lambda update: state["w"].add_(1), batch=1) as job:
        for step in job.steps(until=8):
            step.advance()
            if step.number == 6:
                address = state["w"].data_ptr()
                state["w"].share_memory_()
                forbid(address, state["w"].nbytes)
    assert state["w"].eq(8).all()


STILL_FREED = pytest.mark.xfail(
    strict=True, raises=ChildProcessError, reason="journal/bugs/storage-that-moves-between-steps.md"
)


@pytest.mark.cold
@pytest.mark.parametrize(
    "kind",
    [
        "plain",
        "subclass",
        "subclass of Parameter",
        "pinned",
        "older PyTorch",
        pytest.param("older PyTorch, and NumPy's memory", marks=STILL_FREED),
    ],
)
def test_a_loop_may_move_a_tensor_to_shared_memory(cluster, kind):
    # The C library then returns the old memory to the kernel at once.
    host = cluster.host(share_a_tensor, args={"kind": kind}, env={"MALLOC_MMAP_THRESHOLD_": "65536"}, patience=60)
    if host.wait() and "SIGSEGV" in host.output():
        raise ChildProcessError(host.output())
    cluster.finish(host)


@pytest.mark.parametrize("changes", [False, True])
def test_a_tensor_that_has_moved_is_still_the_state_and_its_old_memory_is_freed(changes):
    import torch

    state = {"w": torch.zeros(2 << 20)}
    state["tail"] = state["w"][5:]
    with pytest.raises(instep.UsageError, match="state") if changes else contextlib.nullcontext():
        with instep.join(state, lambda update: state["w"].add_(1), batch=1) as job:
            for step in job.steps(until=8):
                step.advance()
                if step.number == 3:
                    old_memory = state["w"].untyped_storage()._instep_owner
                    state["w"].share_memory_().add_(int(changes))
    assert changes or (state["tail"].eq(8).all() and old_memory() is None)
