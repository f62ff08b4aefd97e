"""Losses after which a job must wait, and say why, and not go back unasked: `python -m verification.disasters --out D`.

One kind of job has a store that trails, and loses every host. The other has no store, and its ledger goes back while
the hosts that carried on last are away. Each disaster ends a life, whose record is moved aside.
"""

import random
import re
import sys
import time
from collections import Counter
from pathlib import Path

from . import campaign, check, record, rewind
from .campaign import HANG_S, Hang, recover
from .fleet import HOSTS, Fleet, wait_until

MOST_TRAIL = 128
WATCH_S = 7  # longer than a leader waits for hosts that it can do without, even one that may give steps up
ACCEPT = "--accept-data-loss"


class Job:
    def __init__(self, fleet: Fleet, chance: random.Random):
        self.fleet, self.chance = fleet, chance
        self.history, self.notes, self.problems, self.counts = [], {}, [], Counter()
        self.floor = None  # how far back this life was allowed to begin

    def expect(self, holds, what):
        self.problems += [] if holds else [what]

    def kill(self, machines):
        for machine in machines:
            machine.freeze()
        for machine in machines:
            machine.kill()

    def start(self, machines):
        for machine in machines:
            if not machine.processes:
                machine.start()

    def await_status(self, test, what) -> dict:
        if not (status := wait_until(lambda: test(status := self.fleet.status()) and status, HANG_S)):
            raise Hang(f"status did not show {what} in {HANG_S} s: {self.fleet.status()}")
        return status

    def whole(self):
        recover(self.fleet, HOSTS)
        self.await_status(lambda status: len(status.get("members", [])) == self.fleet.size, "every worker")

    def offered(self) -> bool:
        return any(b'"try"' in file.read_bytes() for file in self.fleet.folder.glob("record/*/events.jsonl"))

    def end_life(self) -> int:
        """Checks the life that has ended as the sequel of those before. Returns the last step that anyone applied."""
        folder = self.fleet.folder / "record"
        events, notes = record.read(folder)
        self.counts["lives"] += 1
        if folder.exists():
            folder.rename(folder.with_name(f"life{self.counts['lives']}"))
        if self.floor is not None and any(event["is"] == "try" for event in events):
            last = rewind.resumed_after(events)
            self.expect(last >= self.floor, f"went back to {last}, though status had promised {self.floor}")
            self.counts["steps given up"] += max(0, self.applied() - last)
            self.history, events = rewind.sequel(self.history, events), []
        self.history, self.notes, self.floor = self.history + events, self.notes | notes, None
        self.verdict = check.check(self.history, self.notes)
        self.problems += [f"promise {promise}: {what}" for promise, what in self.verdict.violations]
        self.fleet.newest = 0
        return self.applied()

    def applied(self) -> int:
        return max((event["step"] for event in self.history if event["is"] == "apply"), default=0)

    def last_steps(self, hosts) -> range:
        """From the last step that these hosts' workers applied in this life to the last that they tried."""
        events = [event for host in hosts for event in record.read(self.fleet.folder / "record" / host.name)[0]]
        applied, tried = (max(event["step"] for event in events if event["is"] == kind) for kind in ("apply", "try"))
        return range(applied, max(applied, tried) + 1)

    def waits(self, why):
        time.sleep(WATCH_S)
        self.expect(not self.offered(), f"a step was offered though {why}")
        self.counts["waits"] += 1

    def accept(self, then_restart=True):
        """As docs/recovery.md says. The flag is off again at the next start."""
        self.kill(self.fleet.controls)
        for control in self.fleet.controls:
            control.command.append(ACCEPT)
            control.start()
            control.command.remove(ACCEPT)
        self.whole()
        if then_restart:
            self.kill(self.fleet.controls)
            self.start(self.fleet.controls)
        self.counts["losses accepted"] += 1

    def waits_for(self, reason: str, steps, why):
        """Status must give `reason`, and still do so once all have answered. A step in it must be among `steps`."""
        self.await_status(lambda status: re.match(reason, status.get("waiting_for") or ""), reason)
        self.waits(why)
        said = self.await_status(lambda status: status.get("waiting_for"), "what it waits for")["waiting_for"]
        found = re.match(reason, said)
        right = found and all(int(step) in steps for step in found.groups() if step)
        self.expect(right, f"{why}, near steps {steps}, but it waits for {said}")

    def any_disaster(self) -> str:
        if not self.fleet.trails:
            return self.hide_the_last_members()
        before = self.chance.choice(["nothing", "a host lost", "a new leader", "the store down", "a long outage"])
        return self.lose_every_host(before, ledger=self.chance.choice(["runs on", "restarts", "is lost"]))

    def lose_every_host(self, before: str, ledger: str) -> str:
        fleet, store, away = self.fleet, self.fleet.folder / "store", self.fleet.folder / "away"
        time.sleep(self.chance.uniform(0, 2))
        if before == "a host lost":
            self.kill([self.chance.choice(fleet.hosts)])
        elif before == "a new leader":
            self.kill(fleet.controls)
            self.start(fleet.controls)
        elif before != "nothing":
            store.rename(away)
        if before == "a long outage":
            self.await_status(lambda status: "the store" in (status.get("waiting_for") or ""), "the store's limit")
        time.sleep(self.chance.uniform(0, 0.5))
        said = self.await_status(lambda status: "up to step" in status.get("survives", ""), "what the store has")
        self.kill(fleet.hosts + fleet.controls * (ledger != "runs on"))
        promised = int(re.findall(r"up to step (\d+)", said["survives"])[0])
        self.expect(said["committed"] - promised <= MOST_TRAIL, f"the store trailed too far: {said['survives']}")
        for machine in fleet.hosts + fleet.controls * (ledger == "is lost"):
            machine.lose_disk(old=False)
        if away.exists():
            away.rename(store)
        self.end_life()

        self.start(fleet.machines)
        self.await_status(lambda status: status.get("data_lost") or self.offered(), "a loss")
        # If it goes on by itself, the checker will allow it no step back.
        if not wait_until(self.offered, WATCH_S):
            self.counts["waits"] += 1
            self.floor = promised - (ledger == "is lost")
            self.accept()
        else:
            last = rewind.resumed_after(record.read(fleet.folder / "record")[0])
            self.expect(last >= said["committed"], f"went back to {last} unasked")
        return f"{before}, then every host is lost, and the ledger {ledger}"

    def hide_the_last_members(self) -> str:
        """Three hosts drop out, and later are all that a leader with no true ledger can hear."""
        fleet, old, for_good = self.fleet, self.chance.random() < 0.5, self.chance.random() < 0.3
        hosts = self.chance.sample(fleet.hosts, HOSTS)
        self.kill(fleet.controls)
        for control in fleet.controls:
            control.back_up()
        self.start(fleet.controls)
        self.whole()  # so that those who drop out know more than the backup
        self.kill(hosts[:3])
        recover(fleet, 3)
        self.kill(fleet.machines)
        for control in fleet.controls:
            control.lose_disk(old)
        dropped_at, stopped_at = self.last_steps(hosts[:3]), self.last_steps(hosts[3:])
        self.end_life()

        self.start(fleet.controls + hosts[:3])
        # With three away, it may name instead the step that they dropped out of, which only the absent can complete.
        either = r"3 of the last \d member hosts|a host that holds the log of step (\d+), which may be committed"
        self.waits_for(either, dropped_at, "3 of the last members were away")
        # Two of every three keepers are here now, so nothing is half-written and they have all that was applied.
        self.start(hosts[:5])
        self.waits_for(r"1 of the last 3 member hosts.* after (\d+)", stopped_at, "1 of the last members was away")
        if for_good:
            # The other two have a copy of everything, so the checker allows no step back.
            hosts[5].lose_disk(old=False)
            self.start(hosts)
            self.waits("a last member's disk was gone")
            self.accept()
        self.start(hosts)
        return (
            f"an {'old' if old else 'empty'} ledger, and the last members {'lose a disk' if for_good else 'are late'}"
        )


def run_job(folder: Path, seed: int, faults: int, disaster=Job.any_disaster) -> dict:
    fleet = Fleet(folder, etcd=bool(seed & 1), store=False, trails=bool(seed & 2), global_batch=seed % 3 == 0)
    job, done = Job(fleet, random.Random(seed)), Counter()
    try:
        fleet.create_job()
        job.whole()
        while done.total() < faults and not job.problems:
            done[disaster(job)] += 1
            job.whole()
    except Hang as error:
        job.problems.append(str(error))
    finally:
        job.kill(fleet.machines)
    job.end_life()
    return {"faults": done, "counts": job.verdict.counts + job.counts, "problems": job.problems}


if __name__ == "__main__":
    sys.exit(campaign.main(run_job, __doc__, jobs=8, faults=8))
