"""A job of 0.3.0 has gone from a mix to the sampler of one of its sets, as for annealing, and is halfway through that
sampler's pass. It is upgraded, and goes on with the same program. There is no fault.

Today: the run exits with 0, but the sampler jumps to where the mix would stand in that set, in another pass. 0.3.0 went
on counting a mix as dealing until its process ended, and the first new step believes that over the sampler's place.

Right: the job goes on with the very same items (D116, D125, D305), so the pass has each book once.

Control: 0.3.0 has been started once more since the mix ended.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run, run_released

PROGRAM = "p7505_anneals.py"


def case(lab):
    if CONTROL:
        run_released(lab, PROGRAM, UNTIL=20)
    run_released(lab, PROGRAM, UNTIL=40)
    host = run(lab, PROGRAM, UNTIL=73)
    expect(host.returncode == 0, f"the run failed: {error_of(host)}")
    first = [item for note in lab.notes("books") for item in note["items"]][:1000]
    twice = len(first) - len(set(first))
    expect(not twice, f"exit code 0: in the sampler's first pass, {twice} books were trained twice, and {twice} never")


main(case)
