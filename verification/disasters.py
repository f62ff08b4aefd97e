"""Losses after which a job must go on unharmed, or wait and say why: `python -m verification.disasters --out D`.

One kind of job has a slow store, and loses every host, sometimes with the store's last steps. The other has no store,
and its ledger goes back while the hosts that carried on last are away. Each disaster ends a life, whose record is moved
aside.
"""

import random
import re
import sys
import time
from collections import Counter
from pathlib import Path

from . import campaign, check, record, rewind
from .campaign import HANG_S, recover
from .fleet import HOSTS, Fleet, Hang, Kind, wait_until

WATCH_S = 7  # longer than a leader waits for hosts that it can do without, even one that may give steps up
STORE_DELAY_MS = 100


class Job:
    def __init__(self, fleet: Fleet, chance: random.Random):
        self.fleet, self.chance = fleet, chance
        self.history, self.notes, self.problems, self.counts = [], {}, [], Counter()
        self.kept = None  # the step that this life must go on after, if an operator has let it go back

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
        if self.kept is not None and any(event["is"] == "try" for event in events):
            last = rewind.resumed_after(events)
            self.expect(last == self.kept, f"went back to {last}, though the last step that was whole is {self.kept}")
            self.counts["steps given up"] += max(0, self.applied() - last)
            self.history, events = rewind.sequel(self.history, events), []
        self.history, self.notes, self.kept = self.history + events, self.notes | notes, None
        self.verdict = check.check(self.history, self.notes)
        self.problems += [f"promise {promise}: {what}" for promise, what in self.verdict.violations]
        self.fleet.newest = 0
        return self.applied()

    def applied(self) -> int:
        return max((event["step"] for event in self.history if event["is"] == "apply"), default=0)

    def last_steps(self, hosts) -> range:
        """From the last step that these hosts' workers knew to be saved in this life to the last that they tried."""
        events = [event for host in hosts for event in record.read(self.fleet.folder / "record" / host.name)[0]]
        kinds = ("receipt" if self.fleet.kind.advance else "apply", "try")
        saved, tried = (max(event["step"] for event in events if event["is"] == kind) for kind in kinds)
        return range(saved, max(saved, tried) + 1)

    def waits(self, why):
        time.sleep(WATCH_S)
        self.expect(not self.offered(), f"a step was offered though {why}")
        self.counts["waits"] += 1

    def accept(self):
        """As docs/recovery.md says."""
        self.fleet.operate("recover", "--accept-data-loss")
        self.whole()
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
        if not self.fleet.store:
            return self.hide_the_last_members()
        ledger = self.chance.choice(["runs on", "restarts", "is lost"])
        if self.chance.random() < 0.3:
            return self.lose_the_last_steps(ledger)
        before = self.chance.choice(["nothing", "a host lost", "a new leader", "the store down", "a long outage"])
        return self.lose_every_host(before, ledger)

    def lose_disks(self, ledger: str):
        """Ends the life with the loss of every host."""
        fleet = self.fleet
        self.kill(fleet.hosts + fleet.controls * (ledger != "runs on"))
        for machine in fleet.hosts + fleet.controls * (ledger == "is lost"):
            machine.lose_disk(old=False)
        self.end_life()

    def lose_every_host(self, before: str, ledger: str) -> str:
        """The store has every committed step, so the job must go on by itself, and the checker allows no step back."""
        fleet = self.fleet
        time.sleep(self.chance.uniform(0, 2))
        if before == "a host lost":
            self.kill([self.chance.choice(fleet.hosts)])
        elif before == "a new leader":
            self.kill(fleet.controls)
            self.start(fleet.controls)
        elif before != "nothing":
            fleet.store.take_down(hangs=False)
        if before == "a long outage":
            self.await_status(lambda status: "the store" in (status.get("waiting_for") or ""), "the store's outage")
        time.sleep(self.chance.uniform(0, 0.5))
        said = self.await_status(lambda status: status.get("leading") and not status["recovering"], "a leader")
        self.lose_disks(ledger)
        fleet.store.start()

        self.start(fleet.machines)
        self.whole()
        last = rewind.resumed_after(record.read(fleet.folder / "record")[0])
        self.expect(last >= said["committed"], f"went back to {last}, though status had said {said['committed']}")
        return f"{before}, then every host is lost, and the ledger {ledger}"

    def lose_the_last_steps(self, ledger: str) -> str:
        """Every host is lost, and the store loses the end of the log. The job must wait for an operator."""
        fleet, said = self.fleet, self.kill_hosts_between_snapshots()
        self.lose_disks(ledger)
        objects = fleet.store.objects("data")
        steps = {path: int(step[1]) for path in objects if (step := re.search(r"-s(\d+)-", path.name))}
        kept = self.chance.randrange(said["snapshot"], self.applied())
        allowed = [kept]
        if fleet.kind.advance:
            # An object may hold several steps and is named for one, so the names only bound what is lost.
            names = sorted({step for step in steps.values() if said["snapshot"] < step <= said["committed"]})
            kept = self.chance.choice(names) - 1
            allowed = range(max([said["snapshot"], *(step for step in names if step <= kept)]), kept + 1)
        for path in (path for path, step in steps.items() if step > kept):
            path.unlink(missing_ok=True)

        self.start(fleet.machines)
        self.await_status(lambda status: status.get("data_lost"), "a loss")
        forecast = fleet.operate("recover")
        kept = int(found[1]) if (found := re.search(r"would go on after step (\d+)\.", forecast)) else None
        self.expect(kept in allowed, f"the last whole step is in {allowed}, but it says: {forecast}")
        self.waits("committed steps were lost")
        self.kept = kept
        self.accept()
        return f"every host is lost with the store's last steps, and the ledger {ledger}"

    def kill_hosts_between_snapshots(self) -> dict:
        """Returns the status, once workers have applied a step that is only in the log."""
        while True:
            self.kill(self.fleet.hosts)
            time.sleep(10 * STORE_DELAY_MS / 1000)  # for a commit record that is on its way
            said = self.await_status(lambda status: status.get("leading"), "a leader")
            if max(self.fleet.receipts()) > said["snapshot"]:
                return said
            self.start(self.fleet.hosts)
            self.whole()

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
        self.waits_for(r"3 more of the last 6 hosts.* after (\d+)", dropped_at, "3 of the last members were away")
        # Two of every three replica hosts are here now, so they have all that was applied.
        self.start(hosts[:5])
        self.waits_for(r"1 more of the last 3 hosts.* after (\d+)", stopped_at, "1 of the last members was away")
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


def run_job(folder: Path, seed: int, faults: int, disaster=Job.any_disaster, make_job=Job) -> dict:
    fleet = Fleet(folder, Kind.of(seed), delay_ms=STORE_DELAY_MS)
    job, done = make_job(fleet, random.Random(seed)), Counter()
    try:
        fleet.create_job()
        job.whole()
        while done.total() < faults and not job.problems:
            done[disaster(job)] += 1
            job.whole()
    except Hang as error:
        job.problems.append(str(error))
    finally:
        fleet.end()
    job.end_life()
    return {"faults": done, "counts": job.verdict.counts + job.counts, "problems": job.problems}


if __name__ == "__main__":
    sys.exit(campaign.main(run_job, __doc__, jobs=8, faults=8))
