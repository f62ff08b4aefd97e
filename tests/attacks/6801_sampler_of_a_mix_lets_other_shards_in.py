"""A job reads `web/*.npy` through `data.sampler(job)`, and has trained 800 of its 2,000 rows. It is then to take books
in, as docs/data.md says: `mix([web, books], {0: [1, 0], 800: [3, 1]})`, with `begins_at=800` for the new sampler.
Meanwhile the folder has gained one more file, which the pattern finds.

Today: the run is accepted, and exits with 0. The mix reads the 21 files from the middle of a pass in another order, so
hundreds of rows are trained twice before others have been trained once. Without a sampler the same change is refused.

Right: "other shards" get `StateMismatch` before a step is agreed (D208), or no row is trained twice (D116, D241).

Control: the folder is unchanged.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of, is_refused, prepare, repeats, run, write


def case(lab):
    write(lab, "web", range(20))
    write(lab, "books", range(9))
    prepare(lab, 50, [["web", {}]])
    if not CONTROL:
        write(lab, "web", [20])
    host = run(lab, 100, [["web", {}], ["books", {}]], {0: [1, 0], 800: [3, 1]}, BEGINS_AT=800)
    twice, trained = repeats(lab, "web")
    expect(not twice, f"exit code {host.returncode}: {twice} rows were trained twice, and only {trained} at all")
    expect(host.returncode == 0 or (is_refused(host) and not CONTROL), f"the run failed: {error_of(host)}")


main(case)
