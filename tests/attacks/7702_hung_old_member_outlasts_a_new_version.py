"""Old members hang in a step, while the only others are healthy workers of a new version that is on trial.

In the first case, the only old worker hangs once, in the third step of the trial. In the second, v1 has a bug that
hangs both of its workers in step 60, and the operator rolls the mended version out. The control gives all hosts v1 and
requires nothing.

Right: the job goes on, and no healthy worker gets an error. The job waits up to 35 s for an old worker that is paused
or lost, so one that hangs may cost that much more than in the control.
"""

from harness import CONTROL, expect, main, need, until

SETTINGS = {"program": "p7701_counter.py", "TIMEOUT": 60}


def roll_out(lab, **settings):
    if not CONTROL:
        lab.operate("require", "--program-version", "v2")
    version = "--program-version", "v1" if CONTROL else "v2"
    return [lab.host(f"new{number}", *version, **SETTINGS, **settings) for number in range(2)]


def expect_progress(lab, new, seconds):
    stuck = lab.notes("hangs")[0]["step"]
    goes_on = until(lambda: lab.newest(new) > stuck + 10 or lab.notes("errors", new), seconds)
    errors = lab.notes("errors", new)
    expect(not errors, f"a healthy worker got the error {errors and errors[0]['text']}")
    expect(goes_on, f"step {stuck} has not ended in {seconds} s, and waits for {lab.status().get('waiting_for')}")


def one_hang_during_the_trial(lab):
    lab.new_job("--store", lab.store)
    lab.hosts(1, "--program-version", "v1", PACE=0.3, **SETTINGS)
    need(lambda: lab.newest() > 12, "the old host to train")
    new = roll_out(lab, PACE=0.3)
    need(lambda: all(len(lab.notes("applied", [host])) >= 2 for host in new), "the new workers to take part")
    (lab.folder / "hang.h0").touch()
    need(lambda: lab.notes("hangs"), "the hang")
    expect_progress(lab, new, 70)


def new_version_mends_a_hang(lab):
    lab.new_job("--store", lab.store)
    lab.hosts(2, "--program-version", "v1", HANG_IN=60, **SETTINGS)
    need(lambda: len(lab.notes("hangs")) == 2, "both old workers to hang")
    expect_progress(lab, roll_out(lab), 120)


main(one_hang_during_the_trial, new_version_mends_a_hang)
