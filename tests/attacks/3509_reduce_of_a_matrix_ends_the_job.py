"""One worker trains under Lightning, and `on_after_backward` averages a matrix of 256 by 256 with `strategy.reduce`.

Once: every start failed with "evaluate's function has returned more than a mebibyte of names and numbers", although the
program calls no `evaluate`.

Right: the call is refused by its own name, with what to write instead, as it is on any number of workers.

Control: the program makes no such call, and trains.
"""

from lib_1401 import expect_refusal, is_refused

from harness import CONTROL, main


def run(lab):
    machine = lab.alone("machine", program="p3504_lightning.py", HABITS="", SIZE=0 if CONTROL else 256)
    if CONTROL:
        return is_refused(machine)
    expect_refusal(machine, "strategy.reduce is not supported", "self.log")


main(run)
