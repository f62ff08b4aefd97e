"""Books are to come in at position 2,000. The program says so by their set's `begins_at`, but gives the mix the weights
[3, 1]. 0.3.0 refuses that, with the hint to give the books a weight of 0 until then. There is no fault.

Today: books are trained from the first step on, and the host exits with 0. That is so in a new job, and in one that has
trained 160 pages, although its earlier weights have changed.

Right: no book is trained before position 2,000 (D208), and other earlier weights get a refusal (docs/data.md).

Control: the job has trained pages, and the books have no `begins_at`, so the same weights are refused.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of, is_refused
from lib_7501 import run

PROGRAM = "p7514_books.py"


def new_job(lab):
    host = run(lab, PROGRAM, UNTIL=40, BOOKS_AT=0 if CONTROL else 2000)
    items = [item for note in lab.notes("items") for item in note["items"]]
    books = [position for position, item in enumerate(items) if item >= 10_000]
    expect(not books, f"exit code {host.returncode}: {len(books)} books were trained from position {books[:1]} on")
    expect(host.returncode == 0 or is_refused(host), f"the run failed: {error_of(host)}")


def later_run(lab):
    run(lab, PROGRAM, UNTIL=10)
    new_job(lab)


main(*([] if CONTROL else [new_job]), later_run)
