"""Saves optimizers, schedulers and the plain objects of `extra_state` by their attributes.

| what an attribute or an item holds | what is saved |
| --- | --- |
| numbers, strings, arrays, random generators | the value |
| a container, an optimizer, a scheduler, an object that a step has made | its items and attributes |
| any other object that existed at `join` | a reference. `_checks/outside.py` refuses a step that changes it |

An object that is met twice stays one, and a container that existed at `join` is refilled. A load runs none of the
program's code, and imports nothing.
"""

from .compare import first_difference, new_values
from .encode import Saved
from .known import hooks_of
from .objects import Objects

__all__ = ["Objects", "Saved", "first_difference", "hooks_of", "new_values"]
