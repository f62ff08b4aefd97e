"""Three workers run a sound job with one sample a step and `timeout=20`. A worker's first batch takes 17 s, as when
it compiles. There is no fault.

Today: the leader removes the compiling member after 15 s, 2 s before it is done. One idle member then compiles from the
beginning, and the other gets `Unreachable`.

Right: no step takes as long as the `timeout`, so no worker gets an error (D23, D24, D147).

Cause: `add_outlasting_idle` (failure_detector/lateness.rs) leaves the successor at most 5 s of the `timeout`. The
takeover is no progress to `TimeWaited` (worker/timeout.rs), so the members that stay idle go on counting.

Control: `--patience 19`, which keeps the leader from removing the member.
"""

from harness import CONTROL, expect, main, need


def scenario(lab):
    flags = "--restarts", 0, *("--patience", 19) * CONTROL
    machine = lab.alone("machine", *flags, workers=3, program="p3602_compiles.py", COMPILE=17)
    need(machine.ended, "the run to end", 90)
    expect("Unreachable" not in machine.log(), f"a sound worker got Unreachable, and the exit code is {machine.poll()}")
    expect(machine.poll() == 0, f"the run failed: {machine.complaints()[-1:]}")


main(scenario)
