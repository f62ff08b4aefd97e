"""As in 7509, a loop reads its set by position, and is restarted at a bad batch that it skips. But an earlier phase of
the program has a sampler.

Today: the skipped step pauses the set, since the process has made a sampler. The next step asks for `step.use`, and
with that every run is refused.

Right: the job goes on (D116, D126, D32).

Control: it is restarted one step earlier.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run

PROGRAM = "p7907_skips.py"


def case(lab):
    run(lab, PROGRAM, UNTIL=13 if CONTROL else 14)
    if run(lab, PROGRAM, UNTIL=20).returncode:
        host = run(lab, PROGRAM, UNTIL=20, USE=1)
        expect(host.returncode == 0, f"the job stands after step 15: {error_of(host)}")


main(case)
