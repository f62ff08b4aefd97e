"""The gradients are NaN from step 21 of 120 on. The machine is killed after step 100, and the same command is given
again.

Cause: the restart gives up the steps that were only agreed. `resume` (coordinator/recovery/resume.rs) then takes the
history of skipped steps from the last agreed step that it keeps, and an empty one if it keeps none, although the log
has the right one. The workers know only the steps since the snapshot. So the job is "finished" and exits with 0, with a
model of 20 steps.
The same follows without a kill, if the run fails as it should and is repeated on its store with an empty `--dir`.

Right (D134, D21): a loop whose last 64 steps were all skipped raises an error in place of finishing.

Control: the machine gets a notice, so that no step is given up, or keeps its `--dir`.
"""

import signal

from harness import CONTROL, expect, kill, main, need


def expect_error(lab, machine):
    need(machine.ended, "the run to end")
    for end in lab.notes("ends", [machine]):
        expect(
            end["outcome"] != "finished",
            f"the job finished with code {machine.poll()}, but only {end['trained']} of 120 steps were trained",
        )
    expect("were not finite" in machine.log(), "the run did not say that its gradients were not finite")


def killed(lab):
    machine = lab.alone("machine", program="p3002_diverges.py")
    need(lambda: any(it["step"] >= 105 for it in lab.notes("applied")), "step 105")
    if CONTROL:
        machine.terminate()
        machine.wait()
    else:
        kill(machine)
    expect_error(lab, lab.alone("machine", program="p3002_diverges.py"))


def killed_without_a_log(lab):
    number = int(signal.SIGTERM if CONTROL else signal.SIGKILL)
    machine = lab.alone("machine", "--save", "snapshots", program="p3002_diverges.py", SIGNAL=number)
    need(lambda: lab.notes("signals"), "the signal")
    need(machine.ended, "the first run to end")
    kill(machine)
    expect_error(lab, lab.alone("machine", "--save", "snapshots", program="p3002_diverges.py"))


def empty_disk(lab):
    for _ in range(2):
        expect_error(lab, lab.alone("machine", "--store", lab.store, "--takeover-wait", 1, program="p3002_diverges.py"))
        if not CONTROL:
            lab.lose("machine")


main(killed, killed_without_a_log, empty_disk)
