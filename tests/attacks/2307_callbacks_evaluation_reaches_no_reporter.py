"""A callback of the Trainer calls `trainer.evaluate` on a second data set in `on_epoch_end`. The worker is killed there
after the second of three epochs, and is started again.

Today: the evaluation is made again, but no other callback, such as a reporter, hears of it. Nothing warns.

Right: after a restart, the last step's logs and evaluation are made again (D192, D105).

Cause: in a process that has had no batch of the epoch, `call_event` in transformers/_run.py replaces the handler's list
by the one callback that it is calling. So the events that this one causes go only to itself.

Control: nobody is killed.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    settings = {"HABIT": "evaluates in a callback", "DIES_AFTER": 0 if CONTROL else 8}
    if is_refused(lab.alone("machine", program="p2306_trainer.py", **settings)):
        return
    steps = [it["step"] for it in lab.notes("logs") if "second_loss" in it["names"]]
    expect(steps == [4, 8, 12], f"the reporter got the evaluations of steps {steps}, and not of 4, 8 and 12")


main(run)
