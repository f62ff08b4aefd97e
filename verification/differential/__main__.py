"""Compares programs that the manual allows with the same training without instep. Exits with 1 if any differs."""

import argparse
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .case import Case
from .choices import FACTORS
from .drawing import covered_pairs, draw, parse, possible_pairs, spell
from .forked import preload
from .verdict import differences_of, shrink


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", type=parse, help="as a run prints them [default: cover every pair]")
    parser.add_argument("--front", action="append", choices=list(FACTORS), help="[default: all]")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="[default: a fresh one]")
    parser.add_argument("--jobs", type=int, default=4, help="how many cases run at once")
    parser.add_argument("--timeout", type=float, default=240, help="seconds for each wait")
    parser.add_argument("--shrink", action="store_true", help="find the choices that each difference needs")
    parser.add_argument("--out", type=Path, default=Path("out/differential"), help="for the logs of cases that differ")
    return parser.parse_args()


def _drawn(front: str, seed: int) -> list[Case]:
    cases, pairs = draw(front, seed), possible_pairs(front)
    assert covered_pairs(cases) == pairs, f"the cases and the rules disagree on {covered_pairs(cases) ^ pairs}"
    print(f"{front}: {len(cases)} cases of seed {seed} cover all {len(pairs)} pairs", flush=True)
    return cases


def main() -> int:
    options = _arguments()
    cases = options.cases or [case for front in options.front or FACTORS for case in _drawn(front, options.seed)]
    preload(sorted({case.front for case in cases}))

    def is_same(case: Case) -> bool:
        found = differences_of(case, options.timeout, options.out)
        lines = [f"{'DIFFERS' if found else 'same'} {spell(case)}", *found]
        if found and options.shrink:
            lines.append(f"shrinks to {spell(shrink(case, found[0], options.timeout))}")
        print("\n    ".join(lines) + "\n", end="", flush=True)
        return not found

    with ThreadPoolExecutor(options.jobs) as pool:
        same = sum(pool.map(is_same, cases))
    print(f"{same} of {len(cases)} cases are the same as without instep")
    return int(same < len(cases))


if __name__ == "__main__":
    sys.exit(main())
