"""Draws cases that cover every pair of choices, and writes a case as one word."""

import itertools
import random
from typing import Any

import covertable

from .case import Case
from .choices import FACTORS, Exclusion, exclusions

Pair = frozenset[tuple[str, str]]


def draw(front: str, seed: int) -> list[Case]:
    rows = covertable.make(FACTORS[front], salt=str(seed), constraints=list(map(_constraint, exclusions(front))))
    numbers = random.Random(f"{front} {seed}")
    cases = [Case(front, numbers.randrange(10_000), dict(row)) for row in rows]
    numbers.shuffle(cases)
    return cases


def _constraint(exclusion: Exclusion) -> dict[str, Any]:
    return {"operator": "fn", "requires": list(exclusion.choices), "evaluate": lambda row: not exclusion.forbids(row)}


def possible_pairs(front: str) -> set[Pair]:
    choices = [(factor, value) for factor, values in FACTORS[front].items() for value in values]
    pairs = [dict(pair) for pair in itertools.combinations(choices, 2)]
    rules = exclusions(front)
    return {frozenset(it.items()) for it in pairs if len(it) == 2 and not any(rule.forbids(it) for rule in rules)}


def covered_pairs(cases: list[Case]) -> set[Pair]:
    return {frozenset(pair) for case in cases for pair in itertools.combinations(case.choices.items(), 2)}


def spell(case: Case) -> str:
    """For example `loop,7,event=kill,clip=yes`. Defaults are left out."""
    chosen = [f"{name}={case[name]}" for name, values in FACTORS[case.front].items() if case[name] != values[0]]
    return ",".join([case.front, str(case.seed), *chosen])


def parse(word: str) -> Case:
    front, seed, *chosen = word.split(",")
    if front not in FACTORS:
        raise ValueError(f"there is no front {front}")
    choices = {name: values[0] for name, values in FACTORS[front].items()}
    for name, _, value in (each.partition("=") for each in chosen):
        if value not in FACTORS[front].get(name, ()):
            raise ValueError(f"{front} has no choice {name}={value}")
        choices[name] = value
    return Case(front, int(seed), choices)
