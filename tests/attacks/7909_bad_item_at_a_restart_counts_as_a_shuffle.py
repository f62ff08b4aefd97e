"""A loop leaves out one bad position, and is restarted at the step that has it, as it is after such an item has ended
a run. It is the worker's last sample there.

Today: that step counts as a shuffle. A mix whose weights change is refused in every run. A set loses its place in
silence, so its sampler later begins a new pass.

Right: the job goes on as it does without that restart (D116, D126, D305).

Control: it is restarted one step earlier.
"""

from harness import CONTROL, expect, main
from lib_6801 import error_of
from lib_7501 import run
from lib_7901 import expect_each_once

PROGRAM, STOP = "p7909_bad_item.py", 9 if CONTROL else 10


def a_mix(lab):
    run(lab, PROGRAM, MIX=1, UNTIL=STOP)
    host = run(lab, PROGRAM, MIX=1, UNTIL=12)
    expect(host.returncode == 0, f"the job stands after step 10: {error_of(host)}")


def a_set(lab):
    for until in STOP, 12:
        run(lab, PROGRAM, UNTIL=until)
    expect_each_once(lab, run(lab, PROGRAM, SAMPLER=1, UNTIL=40), "page", 639)


main(a_mix, a_set)
