"""A job of 0.3.0 has changed to a set of 1,000 pages at position 160, and has trained 160 of them. Its first run after
the upgrade has `mix([pages, books], {0: [1, 0], 2000: [3, 1]})`, as docs/data.md says. There is no fault.

Today: the run exits with 0, but the set jumps 160 items ahead, so those are left out of its pass. The first step takes
the mix's own count, from position 0, for the job's place. It is the same for a set with `begins_at=160`, and for one
that the program has read at `position - 160`.

Right: the job goes on with the very same items (D116, D125, D241), or is refused.

Control: one step is taken with the old program after the upgrade.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of, is_refused
from lib_7501 import run, run_released

PROGRAM = "p7501_pages.py"


def case(lab, **settings):
    run_released(lab, PROGRAM, UNTIL=20, **settings)
    if CONTROL:
        run(lab, PROGRAM, UNTIL=21, **settings)
    host = run(lab, PROGRAM, UNTIL=73, BOOKS_FROM=2000, **settings)
    first = [item for note in lab.notes("items") for item in note["items"]][:1000]
    expect(host.returncode == 0 or is_refused(host), f"the run failed: {error_of(host)}")
    twice = len(first) - len(set(first))
    expect(not twice, f"exit code {host.returncode}: {twice} pages were trained twice, and {twice} never")


def with_begins_at(lab):
    case(lab)


def less_its_first_position(lab):
    case(lab, BY_HAND=1)


main(with_begins_at, less_its_first_position)
