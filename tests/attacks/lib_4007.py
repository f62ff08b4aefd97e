"""A stopped job with three coordinators on etcd."""

import time

from lib_1501 import COUNTED
from shares import Control

from harness import expect, need, until


class StoppedJob:
    def __init__(self, lab):
        self.lab, self.control = lab, Control(lab)
        self.coordinators = self.control.start_all("--store", lab.store)
        lab.operate("init")
        hosts = lab.hosts(2, program=COUNTED)
        need(lambda: lab.newest() >= 10, "steps")
        lab.operate("stop")
        need(lambda: all(host.ended() for host in hosts), "the hosts to exit")
        time.sleep(2)  # The standbys read of the stop.

    def restart(self, number, store):
        """Restarts one coordinator while the others run on, and checks that the stop holds."""
        self.coordinators[number].terminate()
        self.coordinators[number].wait()
        self.coordinators[number] = self.control.start(number, "--store", store)
        need(lambda: "listening" in self.coordinators[number].log() and self._is_led(), "a leader", 120)
        time.sleep(2)  # The restarted one sees the leader at work.
        # Leaders that are stuck take turns, the first after 4 s, and the stop must hold through each handover.
        is_stuck = self.lab.status().get("recovering")
        is_dropped = is_stuck and until(lambda: self.lab.status().get("stopped") is False, 20)
        if is_dropped or not self.lab.status().get("stopped"):
            last = self.lab.newest()
            self.lab.hosts(2, program=COUNTED)
            is_lifted = until(lambda: self.lab.newest() > last, 60)
            expect(not is_lifted, "a restart of one coordinator of three has lifted the stop, and the job trains on")

    def _is_led(self):
        status = self.lab.status()
        # A leader that still has the old `--store` can only wait to be restarted.
        return status.get("leading") and (not status["recovering"] or "--store" in (status["waiting_for"] or ""))
