"""The campaign again, against a leader that is quick to let members go: `python -m verification.impatience --out D`.

Jobs have 24 workers, since a small job keeps its laggards. Amid real losses, which make the leader brisk, machines
blink for about as long as it waits, and workers turn slow. Half of the jobs have a slow store.
"""

import functools
import os
import re
import sys
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from . import campaign
from .fleet import Fleet, Kind, send, wait_until

WORKERS = 4
USUAL_PATIENCE_MS = 300


class Burst(campaign.Burst):
    def blink(self, machines, part=slice(None)):
        pids = machine.pids()[part] if (machine := self.pick(machines)) else []
        send(pids, SIGSTOP)
        time.sleep(self.chance.uniform(0.15, 0.4))
        send(set(pids) - set(self.paused), SIGCONT)
        return bool(pids)

    def vanish_then_blink(self):
        """A blink makes a leader patient for a minute, so this one is new, and has seen only a loss."""
        self.kill(self.fleet.controls, len(self.fleet.controls))
        self.restart()
        before = max(self.fleet.receipts(), default=0)
        wait_until(lambda: max(self.fleet.receipts(), default=0) > before + 1, 4)
        if host := self.pick(self.fleet.hosts):
            host.freeze()
            time.sleep(0.6)
            host.kill()
        return self.blink(self.fleet.hosts)

    def slow(self, count):
        """Returns at about the time that they are let go, so that the next fault hits that."""
        host = self.chance.randrange(len(self.fleet.hosts))
        for rank in self.chance.sample(range(WORKERS), count):
            flag = self.fleet.folder / f"record/host{host}/slow{host * WORKERS + rank}"
            flag.touch()
            os.utime(flag, (0, time.time() + 4))
        time.sleep(self.chance.uniform(1, 2.5))
        return True

    def menu(self):
        hosts, do = self.fleet.hosts, functools.partial
        return super().menu() | {
            "a host blinks": (30, do(self.blink, hosts)),
            "a host vanishes, and another blinks": (15, self.vanish_then_blink),
            "an agent blinks": (10, do(self.blink, hosts, slice(1))),
            "a worker blinks": (10, do(self.blink, hosts, slice(1, 2))),
            "the leader blinks": (10, do(self.blink, [self.leader] if self.leader else [], slice(1))),
            "a worker is slow": (12, do(self.slow, 1)),
            "a host is slow": (8, do(self.slow, WORKERS)),
        }


def run_job(folder: Path, seed: int, faults: int) -> dict:
    result = campaign.run_bursts(Fleet(folder, Kind.of(seed), workers=WORKERS, delay_ms=100), Burst, seed, faults)
    # These judge nothing. They show whether the faults reached the rules that they are aimed at.
    logs = "".join(log.read_text() for log in folder.glob("control*/log"))
    silences = re.findall(r"host\d was silent for (\d+) ms", logs)
    result["counts"]["brisk removals"] = sum(int(ms) < USUAL_PATIENCE_MS for ms in silences)
    result["counts"]["laggards let go"] = logs.count("cost more time than they were worth")
    return result


if __name__ == "__main__":
    sys.exit(campaign.main(run_job, __doc__, jobs=4, faults=100))
