"""JAX arrays in the state. They never change, so a load makes new ones."""

import sys
from typing import Any

import numpy as np

from .tensors import Array

_WEAK, _KEY = "jax weak", "jax key "


def is_jax(value: object) -> bool:
    return isinstance(value, getattr(sys.modules.get("jax"), "Array", ()))


def from_jax(value: Any) -> tuple[str, Array]:
    """The array's kind, and its values. A weak type is kept, since it decides the type of later results."""
    jax = sys.modules["jax"]
    if jax.dtypes.issubdtype(value.dtype, jax.dtypes.prng_key):
        return f"{_KEY}{jax.random.key_impl(value)}", np.asarray(jax.random.key_data(value))
    return _WEAK if value.weak_type else "jax", np.asarray(value)


def to_jax(kind: str, saved: Array, old: Any) -> Any:
    """The old value if that is right. A new one goes where the program has placed the old."""
    import jax

    if is_jax(old) and not old.is_deleted():
        old_kind, values = from_jax(old)
        if (old_kind, values.dtype, values.shape, values.tobytes()) == (
            kind,
            saved.dtype,
            saved.shape,
            saved.tobytes(),
        ):
            return old
    # On a CPU, JAX may keep the memory that it is given.
    value = jax.device_put(saved.copy())
    if kind.startswith(_KEY):
        value = jax.random.wrap_key_data(value, impl=kind.removeprefix(_KEY))
    elif kind == _WEAK:
        value = jax.numpy.full(saved.shape, saved.dtype.type(0).item()).at[...].set(value)
    return jax.device_put(value, old.sharding) if is_jax(old) and old.committed else value
