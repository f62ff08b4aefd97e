"""A stopped job with three coordinators on etcd."""

import time

from lib_1501 import COUNTED
from shares import Control

from harness import expect, need, until


class StoppedJob:
    def __init__(self, lab):
        self.lab, self.control = lab, Control(lab)
        self._led = {}  # The status in which a leader was last awaited.
        self.coordinators = self.control.start_all("--store", lab.store)
        lab.operate("init")
        hosts = lab.hosts(2, program=COUNTED)
        need(lambda: lab.newest() >= 10, "steps")
        lab.operate("stop")
        need(lambda: all(host.ended() for host in hosts), "the hosts to exit")
        time.sleep(2)  # The standbys read of the stop.

    def restart(self, number, store):
        """Restarts one coordinator while the others run on, and checks that the stop holds."""
        self._replace(number, store)
        # Leaders that are stuck take turns, the first after 4 s, and the stop must hold through each handover.
        is_stuck = self.lab.status().get("recovering")
        is_dropped = is_stuck and until(lambda: self.lab.status().get("stopped") is False, 20)
        self._check_stop(is_dropped)

    def restart_all(self, store):
        """Restarts every coordinator with the store that the job has moved to: the leader, and much later the others."""
        first = self.control.leader()
        stuck_term = self._replace(first, store)
        self._check_stop(until(self._has_dropped_stop, 120))
        if stuck_term is not None:
            has_changed = until(lambda: self.lab.status().get("term", 0) > stuck_term, 5)
            expect(has_changed, "the leader with the old store has not handed over in 120 s")
        for number in sorted({0, 1, 2} - {first}):
            self.restart(number, store)
        # Only a leader that has finished its recovery has decided whether the stop is kept.
        need(lambda: is_recovered(self.lab.status()), "a leader that has recovered", 120)
        self._check_stop(False)

    def _replace(self, number, store):
        """Returns the term of the leader that is then in office, if it has the old store."""
        self.coordinators[number].terminate()
        self.coordinators[number].wait()
        self.coordinators[number] = self.control.start(number, "--store", store)
        need(lambda: "listening" in self.coordinators[number].log() and self._is_led(), "a leader", 120)
        time.sleep(2)  # The restarted one sees the leader at work.
        return self._led["term"] if self._led["recovering"] else None

    def _has_dropped_stop(self):
        time.sleep(0.2)  # Many jobs are watched at once.
        return self.lab.status().get("stopped") is False

    def _check_stop(self, is_dropped):
        if is_dropped or not self.lab.status().get("stopped"):
            last = self.lab.newest()
            self.lab.hosts(2, program=COUNTED)
            is_lifted = until(lambda: self.lab.newest() > last, 60)
            expect(not is_lifted, "a restart of one coordinator of three has lifted the stop, and the job trains on")

    def _is_led(self):
        status = self._led = self.lab.status()
        # A leader that still has the old `--store` can only wait to be restarted.
        return status.get("leading") and (not status["recovering"] or "--store" in (status["waiting_for"] or ""))


def is_recovered(status):
    return status.get("leading") and not status["recovering"]
