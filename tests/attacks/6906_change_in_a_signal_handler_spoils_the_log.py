"""Two workers halve their learning rate in a handler of a signal, by which an operator steers them. It comes while they
wait in `advance` for the verdict on a step, which a pause of the coordinator stretches to half a second. After step 20
both hosts are killed, and are started again. It is tried with `instep.join` and with `instep.torch.join`.

Right: a change of the state outside `apply` is a `UsageError` (D85). If it gives none, the job must go on from its last
receipt (B3). Control: `apply` makes the change.
"""

import os
import signal
import time

from harness import main, need, pause, wake
from lib_6904 import HOSTS, change_and_blackout


def signal_in_a_wait(lab):
    def meanwhile(coordinator, hosts):
        def waiting():
            return [note["pid"] for note in lab.notes("steps") if note["step"] == 11]

        lab.hold(hosts, 10)
        need(lambda: len(waiting()) == HOSTS, "step 11", 90)
        time.sleep(0.5)
        pause(coordinator)
        lab.release(hosts)
        time.sleep(0.2)
        for pid in waiting():
            os.kill(pid, signal.SIGALRM)
        time.sleep(0.3)
        wake(coordinator)

    return meanwhile


def plain(lab):
    change_and_blackout(lab, "numpy", "rate", "signal", signal_in_a_wait(lab))


def pytorch(lab):
    change_and_blackout(lab, "torch", "rate", "signal", signal_in_a_wait(lab))


main(plain, pytorch)
