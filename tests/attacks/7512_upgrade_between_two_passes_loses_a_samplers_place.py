"""A job of 0.3.0 takes whole passes over two sets in turn, through their samplers. It is stopped after a pass over
each, and upgraded. The program is unchanged, and there is no fault.

Today: the run exits with 0, but the first set's second pass begins in its middle. 0.3.0 has saved that set as no longer
in use, so the first new step takes the job's position for the set's own, and not the sampler's place.

Right: the job goes on with the very same items (D116, D125, D305), so that pass has each page once.

Control: it is upgraded one step earlier.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run, run_released

PROGRAM = "p7512_turns.py"


def case(lab):
    run_released(lab, PROGRAM, UNTIL=26 if CONTROL else 27)
    host = run(lab, PROGRAM, UNTIL=47)
    expect(host.returncode == 0, f"the run failed: {error_of(host)}")
    pages = [item for note in lab.notes("items") if note["turn"] == 2 for item in note["items"]]
    twice = len(pages) - len(set(pages))
    expect(not twice, f"exit code 0: in their second pass, {twice} pages were trained twice, and {twice} never")


main(case)
