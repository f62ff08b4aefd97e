"""What `apply` can tell apart comes back from a snapshot: strides, classes, and which entry has the program's array."""

import collections
import enum
import json
import typing

import ml_dtypes
import numpy as np
import pytest

import instep
from harness import log
from replicas import Worker, check_exact

NUMBERS = np.random.default_rng(0).standard_normal((12, 20)).astype(np.float32)


def describe(value):
    if isinstance(value, dict):
        factory = getattr(value, "default_factory", None)
        items = sorted((repr(key), describe(item)) for key, item in value.items())
        return [type(value).__name__, factory and repr(factory()), items]
    if isinstance(value, list | tuple):
        return [type(value).__name__, [describe(item) for item in value]]
    if hasattr(value, "tolist"):
        strides = value.strides if isinstance(value, np.ndarray) else value.stride()
        return [type(value).__name__, list(strides), repr(value.tolist())]
    return repr(value)


def strides():
    state = {"w": NUMBERS.copy(), "straightened": np.asfortranarray(NUMBERS)}

    def apply(step):
        if step == 2:
            state["w"] = state["w"][:, np.arange(20) % 8 != 0]
            state["straightened"] = np.ascontiguousarray(state["straightened"])
            state["late"] = [2 * NUMBERS.T, NUMBERS.copy()[::-1, 1::3], NUMBERS.astype("c16").T]
        state["w"] /= np.linalg.norm(state["w"], axis=1, keepdims=True)

    return state, apply


def torch_strides():
    import torch

    state = {"w": torch.ones(3, 4)}

    def apply(step):
        state.setdefault("late", torch.ones(4, 3).T).mul_(step)
        state["shape"] = state["w"].shape

    return state, apply


def strides_through_data():
    """The program has a name of its own for a tensor, which stays in the state while its strides change."""
    import torch

    w = torch.nn.Parameter(torch.from_numpy(NUMBERS[:4, :4].copy()))

    def apply(step):
        w.data = (w.data + step).T.contiguous().T

    return {"w": w}, apply


class Moments(typing.NamedTuple):
    mean: float
    steps: int

    def after(self, value):
        return Moments(0.5 * self.mean + value, self.steps + 1)


class Settings(dict):
    pass


class History(list):
    pass


def classes():
    state = {"moments": None, "plain": collections.Counter(), "own": Settings(a=1), "history": History()}
    state["ones"] = collections.defaultdict(lambda: 1)

    def apply(step):
        state["moments"] = (state["moments"] or Moments(0.0, 0)).after(step)
        state["local"] = collections.namedtuple("Local", "old new")(getattr(state.get("local"), "new", 0), step)
        state.setdefault("seen", collections.Counter()).update(tokens=step)
        state.setdefault("lists", collections.defaultdict(list))[step].append(step)
        state.setdefault("ordered", collections.OrderedDict())["a"] = step
        state.setdefault("records", np.zeros(2, [("a", "i4")]).view(np.recarray)).a += step
        state["plain"] = dict(state["plain"])
        state["own"] = Settings(a=state["own"]["a"] + 1)
        state["history"].append(step)
        state["ones"][step] += 1

    return state, apply


class Phase(str, enum.Enum):
    WARMUP, MAIN = "warmup", "main"


class Label(str):
    pass


def strings():
    state = {"phase": Phase.WARMUP, "label": Label("step 0"), "rate": 1.0}

    def apply(step):
        state["rate"] *= 2 if state["phase"] is Phase.WARMUP else 0.5
        state["phase"] = state["late"] = Phase.MAIN if step > 1 else Phase.WARMUP
        state["label"] = type(state["label"])(f"step {step}")
        state["is_label"] = isinstance(state["label"], Label)

    return state, apply


class Recent(collections.OrderedDict):
    def __init__(self, limit):
        super().__init__()
        self.limit = limit


def dict_with_arguments():
    state = {"recent": Recent(2)}
    return state, lambda step: state["recent"].update({step % state["recent"].limit: step})


def untied(weights="w", average="average"):
    """The program has a name of its own for the weights. The average begins as the same array."""
    w = np.ones(3)
    state = {weights: w, average: w}

    def apply(step):
        w[:] += step
        state[average] = 0.5 * state[average] + 0.5 * w

    return state, apply


def untied_in_the_other_order():
    return untied("a", "b")


def tied_later():
    w = np.ones(3)
    state = {"w": w, "best": w.copy()}

    def apply(step):
        w[:] += step
        state["best"] = w

    return state, apply


def tied_later_with_two_names():
    w, best = np.ones(3), np.zeros(3)
    state = {"w": w, "best": best}

    def apply(step):
        w[:] += step
        if step == 1:
            state["best"] = w
            best[:] = -1

    return state, apply, ["best"]


CASES = {
    case.__name__: case
    for case in (
        strides,
        torch_strides,
        strides_through_data,
        classes,
        strings,
        dict_with_arguments,
        untied,
        untied_in_the_other_order,
        tied_later,
        tied_later_with_two_names,
    )
}


def train(case, until):
    state, apply = CASES[case]()
    with instep.join(state, lambda update: apply(update.step), batch=1) as job:
        log("joined", applied=job.applied)
        for step in job.steps(until):
            step.commit()
    log("left", until=until, state=describe(state))


@pytest.mark.parametrize("case", CASES)
def test_a_load_of_any_step_ends_like_a_plain_loop(case):
    plain, apply, *_ = CASES[case]()
    for step in range(1, 8):
        apply(step)
    assert all(describe(state) == describe(plain) for state in check_exact(CASES[case]))


@pytest.mark.parametrize("case", ["strides", "classes", "untied"])
def test_a_resumed_job_ends_like_a_plain_loop(cluster, case):
    for until in (3, 6):
        cluster.finish(cluster.host(train, 2, {"case": case, "until": until}, dir=cluster.dir / "job"))
    state, apply = CASES[case]()
    for step in range(1, 7):
        apply(step)
    assert cluster.events("joined")[-1].applied >= 3
    expected = json.loads(json.dumps(describe(state)))
    assert [event.state for event in cluster.events("left", until=6)] == [expected] * 2


def test_a_worker_that_goes_back_to_tied_entries_keeps_the_memory_that_it_joined_with():
    """Such a load undoes steps that a job gives up. The loop may hold any number of references to the average."""
    worker = Worker(untied)
    state, w, first = worker.state, worker.state["w"], worker.snapshot()
    worker.apply(1)
    _logged = [state["average"]] * 5
    worker.load(first)
    assert state["w"] is w and np.shares_memory(state["average"], w) and w.tolist() == [1, 1, 1]


def preconditioned_model():
    """Its optimizer keeps a basis in column-major order, as `torch.linalg` returns one, with the parameter's shape."""
    import torch

    class Preconditioned(torch.optim.SGD):
        def step(self):
            (weight,) = self.param_groups[0]["params"]
            self.state[weight].setdefault("basis", torch.arange(9.0).view(3, 3).T)
            self.state[weight].setdefault("seen", collections.Counter()).update(steps=1)
            super().step()

    model = torch.nn.Linear(3, 3, bias=False)
    return model, Preconditioned(model.parameters())


def train_preconditioned(until):
    import instep.torch

    model, optimizer = preconditioned_model()
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until):
            model.weight.sum().backward()
            step.commit()
    log("left", basis=describe(optimizer.state[model.weight]["basis"]))


def test_an_optimizers_tensor_keeps_strides_that_are_not_the_parameters(cluster):
    for until in (2, 3):
        cluster.finish(cluster.host(train_preconditioned, args={"until": until}, dir=cluster.dir / "job"))
    first, second = cluster.events("left")
    assert second.basis == first.basis


def test_a_late_tensor_goes_to_the_device_of_the_others():
    """PyTorch's "meta" device stands in for an accelerator."""
    import torch

    from instep._state.restore import Entry, restore_arrays

    weight = Entry("weight", "torch", NUMBERS, torch.empty(12, 20, device="meta"))
    late = [Entry(name, "torch", saved, None) for name, saved in (("m", NUMBERS), ("count", np.array(3.0)))]
    assert [value.device.type for value in restore_arrays([weight, *late], "")] == ["meta", "meta", "cpu"]
    transposed = restore_arrays([weight, late[0]], "[[[1, 0, [4, 48]]]]")[1]
    assert (transposed.device.type, transposed.stride()) == ("meta", (1, 12))


def run_with(make):
    """Takes two steps, the first of which puts `make(result)` into the state."""
    state = {}
    with instep.join(state, lambda update: state.setdefault("odd", make(update["g"])), batch=1) as job:
        for step in job.steps(until=2):
            step.submit("g", NUMBERS)
            step.commit()


@pytest.mark.parametrize("view", [lambda g: g.T, lambda g: g[:, 3], lambda g: g[::-2], lambda g: g.view(">i4")[:, ::2]])
def test_a_strided_view_of_a_result_in_the_state_is_refused(view):
    with pytest.raises(instep.UsageError, match='"odd" in the state shares memory with an update'):
        run_with(view)


@pytest.mark.parametrize("kind", [Settings, History, lambda: collections.defaultdict(lambda: np.ones(1))])
def test_a_class_that_no_other_worker_could_make_is_refused_when_it_appears(kind):
    with pytest.raises(instep.UnsupportedType, match='"odd" in the state has become a '):
        run_with(lambda _: kind())


def test_a_masked_array_is_refused():
    masked = np.ma.masked_greater(NUMBERS, 1)
    with pytest.raises(instep.UnsupportedType, match='"w" in the state is a masked array'):
        instep.join({"w": masked}, id, batch=1).close()
    with instep.join({}, id, batch=1) as job, pytest.raises(instep.UnsupportedType, match='"g" is a masked array'):
        next(job.steps()).submit("g", masked)


EXPORTED_TYPES = {"C64": np.complex64, "F8_E4M3": ml_dtypes.float8_e4m3fn, "F8_E5M2": ml_dtypes.float8_e5m2}


def train_unusual_arrays():
    state = {name: np.ones((2, 3), dtype) for name, dtype in EXPORTED_TYPES.items()}
    state |= {"__metadata__": np.ones(2, np.float32), "wide": np.ones(2, np.complex128), "text": '{"array":"'}
    with instep.join(state, id, batch=1) as job:
        for step in job.steps(until=1):
            step.commit()


def test_an_export_has_each_arrays_own_type_or_says_that_it_lacks_it(cluster):
    host = cluster.host(train_unusual_arrays)
    cluster.finish(host)
    result = cluster.command("export", "--dir", host.dir, "--out", cluster.dir / "out")
    assert 'safetensors lacks the types of ["wide"]' in result.stderr
    file = (cluster.dir / "out").read_bytes()
    header = json.loads(file[8 : 8 + int.from_bytes(file[:8], "little")])
    assert header.pop("__metadata__")["step"] == "1"
    expected = {name: (name, [2, 3]) for name in EXPORTED_TYPES}
    expected |= {"__metadata__'": ("F32", [2]), "wide": ("U8", [2, 16])}
    assert {name: (entry["dtype"], entry["shape"]) for name, entry in header.items()} == expected


def test_a_load_does_not_take_an_enumeration_of_numbers_with_the_same_name():
    namesake = enum.Enum("Phase", "WARMUP MAIN")
    assert all(state["late"] is Phase.MAIN is not namesake.MAIN for state in check_exact(strings))
