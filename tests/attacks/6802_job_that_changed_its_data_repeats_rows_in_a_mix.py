"""A job has changed its data once, as docs/data.md says: `web` has `begins_at=160`. After 640 of web's 2,000 rows it is
to take books in. The scenario tries each program that the manual and the errors' hints lead to, until one is accepted:

1. `mix([web, books], {0: [1, 0], 800: [3, 1]})`, where `web` keeps its `begins_at`, as it must "in all later runs".
2. The hint of that refusal: no `begins_at`, and "a weight of 0 until that position", with the old set before it.
3. The hint of that refusal: "If the job has read only the first set so far, begin with {0: [1, 0]}".

Today: the third is accepted, and exits with 0. It reads `web` from the middle of a pass in another order, so rows are
trained twice before others have been trained once. There is no program with which this job can add data rightly.

Right: web's pass has each row once (D116, D241), and one of the three goes on (D295).

Control: the job has read `web` from its first step, and has no `begins_at`.
"""

from harness import CONTROL, Wrong, expect, main
from lib_6801 import error_of, is_refused, prepare, repeats, run, write


def case(lab):
    for name, files in ("old", 5), ("web", 20), ("books", 9):
        write(lab, name, range(files))
    old, web, books = ["old", {}], ["web", {}], ["books", {}]
    as_trained = web if CONTROL else ["web", {"begins_at": 160}]
    prepare(lab, 10, [web if CONTROL else old])
    prepare(lab, 50, [as_trained])
    for number, (sets, weights) in enumerate(
        [
            ([as_trained, books], {0: [1, 0], 800: [3, 1]}),
            ([old, web, books], {0: [1, 0, 0], 160: [0, 1, 0], 800: [0, 3, 1]}),
            ([web, books], {0: [1, 0], 800: [3, 1]}),
        ],
        1,
    ):
        host = run(lab, 170, sets, weights, BEGINS_AT=800)
        twice, trained = repeats(lab, "web")
        expect(
            not twice,
            f"program {number} exited with {host.returncode}: {twice} rows were trained twice, and only {trained} of "
            "web's 2000 at all",
        )
        if host.returncode == 0:
            return
        expect(is_refused(host), f"program {number} failed: {error_of(host)}")
    raise Wrong(f"the job can't go on to a mix. The last error: {error_of(host)}")


main(case)
