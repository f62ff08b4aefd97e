"""A Trainer's callback sets up, in `on_train_begin`, a linear probe and its optimizer, or a list and rank 0's report of
that list, or a time that only rank 0 reaches. Of two workers, the writer is killed in step 5.

Today: on the survivor the probe never learns again, the report stays empty, and the time never comes, all in silence.
All three go on under 0.2.0.

Right: the callback goes on working on the new writer (D105, D126, D191). The one with a list asks for its rank and
keeps unexported state, so it is refused, unless the program says that the list may begin again.

Cause: since the fix of 3913, `repeated` in transformers/_beginning.py puts some attributes back after the
second `on_train_begin`, while the others refer to the objects that it throws away. Any two floats count as alike.

Control: the other worker is killed.
"""

from lib_1401 import expect_refusal
from lib_4221 import TRAINER, finish

from harness import CONTROL, expect, main


def lose_a_worker(lab, habit, **settings):
    finish(lab, "job", TRAINER, workers=2, restarts=1, HABIT=habit, VICTIM="other" if CONTROL else "writer", **settings)


def expect_the_last_step(lab):
    steps = {step for each in lab.notes("reports") for step in each["steps"]}
    expect(8 in steps, f"only the steps {sorted(steps)} are reported")


def probe_and_its_optimizer(lab):
    lose_a_worker(lab, "probe")
    still = [each["step"] for each in lab.notes("probes") if not each["has_moved"]]
    expect(not still, f"the probe has not learnt in the steps {still}")


def list_and_its_report(lab):
    expect_refusal(lab.alone("refused", program=TRAINER, HABIT="report"), "Reporter.lines", "ExportableState")
    lose_a_worker(lab, "report", LOCAL="lines report")
    expect_the_last_step(lab)


def time_of_rank_zero(lab):
    lose_a_worker(lab, "timer")
    expect_the_last_step(lab)


main(probe_and_its_optimizer, list_and_its_report, time_of_rank_zero)
