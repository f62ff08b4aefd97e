"""Random programs that tie, move, copy and change containers and arrays, in the state and beside it.

Each must be refused before any load, or else resume exactly from every step. For a longer run on other seeds:

    python tests/test_state_fuzz.py 1000 50000
"""

import collections
import copy
import functools
import random
import sys

import numpy as np
import pytest

import instep
from replicas import STEPS, check_exact, snapshots_of

SEEDS_THAT_FOUND_BUGS = 2127, 2527, 3713, 4781


class Holder:
    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, saved):
        vars(self).update(saved)


def new_array(number):
    return np.full(2, float(number))


def new_dict(number):
    return {"n": number, "w": new_array(number)}


def value_of(entry):
    return float(entry["n"] + entry["w"].sum() if isinstance(entry, dict) else entry.sum())


def random_program(seed, is_object):
    draw = random.Random(seed)
    new = draw.choice([new_array, new_dict])
    pool = [new(number) for number in range(5)]
    holder = Holder()
    state = vars(holder) if is_object else {}
    state |= {key: draw.choice(pool[:4]) for key in "abc"} | {"sum": 0.0}
    # A name for a container of an object's state is good after a load only if `load_state_dict` refills that container.
    named = pool[4:] if is_object and new is new_dict else pool[2:]
    share_of_own = draw.choice([0, 0.1, 0.25])
    own = {key: draw.choice(named) for key in "xy"} if share_of_own else {}

    def slot():
        return (1, draw.choice("xy")) if draw.random() < share_of_own else (0, draw.choice("abc"))

    verbs = ["add", "add", "add", "tie", "copy", "new", "inner", "shallow"]
    plan = [[(draw.choice(verbs), slot(), slot()) for _ in range(draw.randint(0, 2))] for _ in range(STEPS + 1)]

    def apply(step):
        for verb, (side, key), (other_side, other_key) in plan[step]:
            target, other = (state, own)[side], (state, own)[other_side][other_key]
            if verb == "add" and new is new_array:
                target[key] += step
            elif verb == "add":
                target[key]["n"] += step
                target[key]["w"] += 1
            elif verb == "tie":
                target[key] = other
            elif verb == "copy":
                target[key] = copy.deepcopy(other)
            elif verb == "new":
                target[key] = new(step)
            elif verb == "shallow":
                target[key] = other[:] if new is new_array else dict(other)
            elif new is new_dict:
                target[key]["w"] = other["w"]
        total = sum(weight * value_of(state[key]) for weight, key in enumerate("abc", 1))
        state["sum"] = 1.5 * state["sum"] + total + 7 * sum(map(value_of, own.values()))

    return holder if is_object else state, apply


def outcomes(seeds, is_object):
    counts = collections.Counter()
    for seed in seeds:
        program = functools.partial(random_program, seed, is_object)
        try:
            snapshots_of(program)
        except instep.UsageError:
            counts["refused"] += 1
            continue
        try:
            check_exact(program)
        except (AssertionError, instep.Error) as error:
            raise AssertionError(f"seed {seed} is accepted, and does not resume exactly") from error
        counts["exact"] += 1
    return counts


@pytest.mark.parametrize("is_object", [False, True])
def test_a_random_program_is_refused_or_resumes_exactly(is_object):
    counts = outcomes([*range(100), *SEEDS_THAT_FOUND_BUGS], is_object)
    assert counts["exact"] > 30 and counts["refused"] > 20


if __name__ == "__main__":
    for is_object in False, True:
        print(outcomes(range(*map(int, sys.argv[1:])), is_object))
