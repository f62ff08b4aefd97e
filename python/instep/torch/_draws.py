"""Python's and NumPy's global random numbers, for an optimizer or an `on_apply` whose code draws from them.

Other programs are left alone, since a thread that loads data would get the job's numbers instead of its own.
"""

import contextlib
import dis
import random
import types
from collections.abc import Iterator, Sequence

import numpy as np
import torch

from ._objects import Program
from ._reach import Reach
from ._variables import instructions

_GENERATORS = vars(random)["_inst"], vars(np.random.mtrand)["_rand"]
_SETTERS = {"seed", "setstate", "set_state"}


def draws_globally(optimizers: Sequence[torch.optim.Optimizer], others: Sequence[object]) -> bool:
    """Whether the program's code that these can reach uses one of those generators, and seeds neither by itself."""
    methods: set[str] = set()
    for optimizer in optimizers:
        hooks = [vars(optimizer).get(f"_optimizer_step_{when}_hooks", {}) for when in ("pre", "post")]
        roots = [optimizer, *others, *(hook for each in hooks for hook in each.values())]
        for function in Reach(Program(optimizer), [("", root) for root in roots]).functions:
            methods |= _methods_named(function)
    return bool(methods) and methods.isdisjoint(_SETTERS)


def _methods_named(function: types.FunctionType) -> set[str]:
    """Those of the global generators, as in `random.gauss`, `np.random.rand` or a name imported from there."""
    found = set()
    value: object = None
    for instruction in instructions(function.__code__):
        if instruction.opname == "LOAD_GLOBAL":
            value = function.__globals__.get(instruction.argval)
        elif instruction.opcode in dis.hasname and type(value) is types.ModuleType:
            value = vars(value).get(instruction.argval)
        elif instruction.opname != "EXTENDED_ARG":
            value = None
        if value is np.random.seed:
            found.add("seed")
        elif type(value) in (types.MethodType, types.BuiltinMethodType):
            if any(value.__self__ is each for each in _GENERATORS):  # type: ignore[attr-defined]
                found.add(value.__name__)  # type: ignore[attr-defined]
    return found


@contextlib.contextmanager
def seeded(seed: bytes) -> Iterator[None]:
    """Seeds both generators, and afterwards gives them back to the loop as they were."""
    pythons, numpys = random.getstate(), np.random.get_state(legacy=False)
    try:
        random.seed(seed)
        np.random.seed(list(seed))
        yield
    finally:
        random.setstate(pythons)
        np.random.set_state(numpys)
