"""A job has gone from one set to `web` by a sampler that took over at position 160. After 640 of web's 2,000 rows it
goes "from one set to a mix" exactly as the table in docs/data.md says: `mix([web, books], {0: [1, 0], 800: [3, 1]})`,
with `begins_at=800` for the new sampler. No file and no option of `web` has changed.

Today: the run is accepted, since the job has read `web`, and exits with 0. But the sampler had counted web's pass from
position 160, and the mix counts it from 0. So rows are trained twice before others have been trained once.

Right: web's pass has each row once (D116, D241), and the job goes on (D295). That mix may be refused before any step if
one that spells the job's past out is accepted.

Control: the job has read `web` from its first step.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of, is_refused, prepare, repeats, run, write


def case(lab):
    for name, files in ("old", 5), ("web", 20), ("books", 9):
        write(lab, name, range(files))
    old, web, books = ["old", {}], ["web", {}], ["books", {}]
    prepare(lab, 10, [web if CONTROL else old])
    prepare(lab, 50, [web], BEGINS_AT=0 if CONTROL else 160)
    host = run(lab, 170, [web, books], {0: [1, 0], 800: [3, 1]}, BEGINS_AT=800)
    if is_refused(host) and not CONTROL:
        host = run(lab, 170, [old, web, books], {0: [1, 0, 0], 160: [0, 1, 0], 800: [0, 3, 1]}, BEGINS_AT=800)
    twice, trained = repeats(lab, "web")
    expect(not twice, f"exit code {host.returncode}: {twice} rows were trained twice, and only {trained} at all")
    expect(host.returncode == 0, f"the job can't go on to a mix: {error_of(host)}")


main(case)
