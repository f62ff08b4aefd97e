"""Four workers train under DiLoCo with `global_batch`. The forward pass counts its calls in a dict of the module's
extra state, for a warm-up, so all members have the same count. One worker is killed in a local step.

Today: the survivors take further local steps with the lost samples, one of them more than the others. All of them get
`UsageError` ("the members have given the extra state different values"), and the run fails. 0.2.0 goes on.

Right: the loss of a worker gives no healthy one an error (D24, D28, D126).

Cause: `LocalJob._plan` in torch/_diloco.py gives the survivors unequal numbers of local steps, and `Submission._submit`
in torch/_extra_state_edits.py blames the program for the result.

Control: nobody is killed.
"""

from lib_4121 import errors_of, expect_kill, run

from harness import CONTROL, expect, main


def train(lab):
    settings = {"HABIT": "count", "LOCAL_STEPS": 4, "LAST": 40, "MEMBERS": 4, "KILL": 0 if CONTROL else 11}
    machine = run(lab, "job", workers=4, **settings)
    expect(not machine.poll() and not errors_of(machine), f"healthy workers have failed: {errors_of(machine)[:1]}")
    if not CONTROL:
        expect_kill(lab)


main(train)
