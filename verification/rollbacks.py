"""Attacks on the authority for what is committed: `python -m verification.rollbacks --out D`.

The ledger, the store and the hosts' disks are rolled back or damaged, a second run is started on the store, and an
operator gives commands at the wrong time. No attack reaches a limit of docs/promises.md, so no saved step may be
lost. Each job goes through the attacks that apply to it in a random order.
"""

import contextlib
import dataclasses
import re
import shutil
import sys
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from . import campaign, check, disasters, record
from .campaign import recover
from .fleet import HOSTS, Fleet, send, wait_until

WATCH_S = 4
WINDOW_S = 10  # docs/promises.md: steps wait once the oldest that is not committed was agreed this long ago


class Job(disasters.Job):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.attacks = []

    def next_attack(self) -> str:
        if not self.attacks:
            self.attacks = [self.lose_one, self.give_needless_commands, self.roll_back_to_stale_hosts]
            if self.fleet.store:
                self.attacks += [self.damage_store, self.roll_back_store, self.start_rival, self.change_store]
                self.attacks += [self.outlive_unsaved_steps, self.fill_window] * self.fleet.kind.advance
            else:
                self.attacks += [self.roll_back_to_stale_hosts, self.lose_disks_in_blackout, self.roll_back_under_hosts]
            self.chance.shuffle(self.attacks)
        attack = self.attacks.pop()
        with (self.fleet.folder / "faults").open("a") as log:
            print(f"{time.time():.2f} {attack.__name__}", file=log, flush=True)
            done = attack()
            print(f"{time.time():.2f} {done}", file=log)
        return done

    def signal(self, machines, number):
        send([pid for machine in machines for pid in machine.pids()], number)

    def stays_waiting(self, reason: str):
        """Status must give `reason`, and still give it later. A step that is redone meanwhile shows in the record."""

        def says_so(status):
            return re.search(reason, status.get("waiting_for") or "")

        before = self.await_status(says_so, reason)
        time.sleep(WATCH_S)
        after = self.await_status(says_so, f"{reason}, a second time")
        self.expect(before["committed"] == after["committed"], f"it committed while it waited for {reason}")
        self.counts["waits"] += 1

    def await_protection(self):
        """Waits until status says that the job survives all that its settings can."""
        claim = "every host" if self.fleet.store else "loss of 2 disk"
        self.await_status(lambda status: claim in status.get("survives", ""), claim)

    def await_snapshot(self):
        step = max(self.fleet.receipts())
        self.await_status(lambda status: (status.get("snapshot") or 0) >= step, "a new snapshot")

    def resume_from_store_alone(self):
        """Once a snapshot has replaced all that was harmed, the store must be enough again."""
        fleet = self.fleet
        self.whole()
        self.await_snapshot()
        self.await_protection()
        self.kill(fleet.machines)
        for machine in fleet.machines:
            machine.lose_disk(old=False)
        self.start(fleet.machines)

    def disturb(self) -> str:
        """Kills the leader, or everything, and keeps the disks."""
        fleet = self.fleet
        victims = {"nothing else": [], "a new leader": fleet.controls, "a blackout": fleet.machines}
        name = self.chance.choice(list(victims))
        self.kill(victims[name])
        return name

    def lose_one(self) -> str:
        """Losing a worker, a host, the leader or the ledger must not make a survivor reload."""
        fleet, began = self.fleet, time.time()
        for victim in self.chance.sample(["worker", "host", "leader", "ledger"], 4):
            host = self.chance.choice(fleet.hosts)
            leader = self.await_status(lambda status: status.get("leading"), "a leader")["leader"]
            if victim == "worker":
                send(host.workers()[:1], SIGKILL)
            elif victim == "ledger":
                self.kill(fleet.controls)
                for control in fleet.controls:
                    control.lose_disk(old=False)
            else:
                self.kill([host if victim == "host" else fleet.controls[fleet.addresses.index(leader)]])
            self.start(fleet.machines)
            self.whole()
        events, notes = record.read(fleet.record)
        reloads = [event for event in check.check(events, notes).reloads if event["at"] > began]
        self.expect(not reloads, f"one loss made a survivor reload: {reloads[:1]}")
        return "a worker, a host, the leader and the ledger are lost in turn"

    def give_needless_commands(self) -> str:
        fleet = self.fleet
        self.expect(fleet.attempt("init").returncode, "`instep init` succeeded on a running job")
        fleet.operate("recover")
        self.whole()
        fleet.operate("recover", "--accept-data-loss")
        self.whole()
        self.kill(fleet.controls)
        for control in fleet.controls:
            control.lose_disk(old=False)
        self.start(fleet.controls)
        self.await_status(lambda status: status.get("hosts"), "a connected host")
        self.expect(fleet.attempt("init").returncode, "`instep init` succeeded on an empty ledger beside the job")
        return "`init` and `recover` when nothing is lost"

    def back_up(self, machines):
        self.kill(machines)
        for machine in machines:
            machine.back_up()

    def roll_back_to_stale_hosts(self) -> str:
        """The ledger and three hosts agree on a moment in the past, and those who know better are away."""
        fleet, how = self.fleet, self.chance.choice(["killed", "paused", "restored"])
        hosts = self.chance.sample(fleet.hosts, HOSTS)
        stale, witnesses = hosts[:3], hosts[3:]
        self.signal(stale, SIGSTOP)
        self.back_up(fleet.controls + ([] if how == "paused" else stale))
        # A new leader needs a quorum, so it gets one of the stale hosts until it has started.
        self.start(fleet.controls + (stale if how == "restored" else []))
        if how == "restored" or fleet.store:
            recover(fleet, 3)
        else:
            self.signal(stale[:1], SIGCONT)
            self.start(stale[:1])
            recover(fleet, 4)
            self.signal(stale[:1], SIGSTOP)
            recover(fleet, 3)

        self.kill(fleet.controls + witnesses + ([] if how == "paused" else stale))
        for machine in fleet.controls + (stale if how == "restored" else []):
            machine.lose_disk(old=True)
        self.signal(stale, SIGCONT)
        self.start(fleet.controls + stale)
        if fleet.store:
            recover(fleet, 3)
        else:
            self.stays_waiting(r"more of the last \d+ hosts")
        self.start(fleet.hosts)
        if how == "restored" and not fleet.store:
            self.whole()
        return f"an old ledger meets three stale hosts that were {how}"

    def roll_back_under_hosts(self) -> str:
        """The hosts never stop, and leaders are killed while they repair the ledger."""
        fleet, old = self.fleet, self.chance.random() < 0.7
        self.back_up(fleet.controls)
        self.start(fleet.controls)
        for _ in range(3):
            if self.chance.random() < 0.5:
                self.whole()
            time.sleep(self.chance.uniform(0, 1.5))
            self.kill(fleet.controls)
            for control in fleet.controls:
                control.lose_disk(old)
            self.start(fleet.controls)
        return f"the ledger comes back {'old' if old else 'empty'} three times"

    def lose_disks_in_blackout(self) -> str:
        """Two disks may go. With a third host away the job must wait, and go on when it returns."""
        fleet = self.fleet
        hosts = self.chance.sample(fleet.hosts, HOSTS)
        self.back_up(hosts[:1])
        self.start(hosts)
        self.whole()
        self.await_protection()
        self.kill(fleet.machines)
        hosts[0].lose_disk(old=True)
        hosts[1].lose_disk(old=False)
        self.start(fleet.controls + hosts[3:])
        self.stays_waiting(r"more of the last \d+ hosts")
        self.start(hosts)
        return "a blackout: one disk is old, one is empty, and a third host is late"

    def pass_over_unknown_record(self):
        """A leader may have died just after putting the record that is now damaged. The job then waits."""

        def is_waiting(status):
            return "it is damaged in the store" in (status.get("waiting_for") or "")

        def has_looked(status):
            return status.get("leading") and (is_waiting(status) or not status["recovering"])

        if is_waiting(self.await_status(has_looked, "a leader that has read the store")):
            report = self.fleet.operate("recover", "--accept-data-loss")
            self.expect("the newest that is known to be committed" in report, f"`recover` gave steps up: {report}")

    def damage_store(self) -> str:
        store, part = self.fleet.store, self.chance.choice(["data", "records"])
        # The store has the only copy of a snapshot that is older than the hosts' disks, and nothing could repair that.
        self.await_snapshot()
        also = self.disturb()
        objects = store.objects(part)
        store.damage(objects[-2:] + self.chance.sample(objects[:-2], len(objects[:-2]) // 3), self.chance)
        self.start(self.fleet.machines)
        if part == "records" and also != "nothing else":
            self.pass_over_unknown_record()
        self.resume_from_store_alone()
        return f"objects in {part}/ are damaged, with {also}"

    def roll_back_store(self) -> str:
        self.fleet.store.back_up()
        self.whole()
        also = self.disturb()
        self.fleet.store.roll_back()
        self.start(self.fleet.machines)
        self.resume_from_store_alone()
        return f"the store comes back old, with {also}"

    def start_rival(self) -> str:
        """A second run takes the store over while the first is paused, and then the first wakes up."""
        fleet = self.fleet
        self.counts["rivals"] += 1
        folder = fleet.folder / f"rival{self.counts['rivals']}"
        rival = Fleet(folder, dataclasses.replace(fleet.kind, etcd=False), rival_of=fleet)
        try:
            self.start(rival.controls + rival.hosts[:3])
            said = wait_until(lambda: "another leader" in (rival.status().get("waiting_for") or ""), campaign.HANG_S)
            self.expect(said, f"a second run was not kept out: {rival.status()}")
            recover(fleet, HOSTS)
            self.signal(fleet.machines, SIGSTOP)
            recover(rival, 3)
            self.signal(fleet.machines, SIGCONT)
            time.sleep(WATCH_S)
        finally:
            self.kill(rival.machines)
            fleet.write("ledger lost")  # the only one that had the rival's steps
        return "a second run takes over from a paused one, which wakes up"

    def change_store(self) -> str:
        fleet, old_url, old_path = self.fleet, self.fleet.store.url, self.fleet.store.path
        fleet.store.name += "x"
        fleet.operate("store", fleet.store.url)
        # The command has returned, so the new store must be enough at once.
        self.kill(fleet.machines)
        shutil.rmtree(old_path)
        for machine in fleet.machines:
            machine.command = [fleet.store.url if word == old_url else word for word in machine.command]
            machine.lose_disk(old=False)
        self.start(fleet.machines)
        return "the store is changed, and all else is lost"

    @contextlib.contextmanager
    def store_outage(self):
        """Workers only call `advance` meanwhile, so they go on applying steps."""
        flag = self.fleet.record / "never-wait"
        flag.touch()
        self.whole()
        self.fleet.store.take_down(hangs=False)
        yield
        flag.unlink()

    def fill_window(self) -> str:
        with self.store_outage():
            began = time.time()
            time.sleep(WINDOW_S + WATCH_S)
            self.await_status(lambda status: "store" in (status.get("waiting_for") or ""), "the store's outage")
            events = sorted(record.read(self.fleet.record)[0], key=lambda event: event["at"])
        self.fleet.store.start()
        earlier = max(event["step"] for event in events if event["is"] == "try" and event["at"] < began + 0.05)
        applied = {}  # when each step that was begun in the outage was first applied
        for event in (event for event in events if event["at"] > began and event.get("step", 0) > earlier):
            self.expect(event["is"] != "receipt", f"a receipt while the store was down: {event}")
            if event["is"] == "apply":
                applied.setdefault(event["step"], event["at"])
        # The last step may be slow to finish, but the one before it was applied while the window had room.
        times = list(applied.values())[:-1] or [0]
        self.expect(times[-1] - times[0] < WINDOW_S + 1, f"unsaved steps went on for {times[-1] - times[0]:.1f} s")
        self.counts["applied in an outage"] += len(applied)
        return "the store is down for longer than the window"

    def outlive_unsaved_steps(self) -> str:
        """Steps are applied while the store is down. A paused host keeps them, and the job goes on without them."""
        fleet = self.fleet
        sleeper, *rest = self.chance.sample(fleet.hosts, HOSTS)
        with self.store_outage():
            time.sleep(self.chance.uniform(0.5, 1.5))
        self.signal([sleeper], SIGSTOP)
        self.kill(fleet.controls + rest)
        for machine in rest + fleet.controls * (self.chance.random() < 0.5):
            machine.lose_disk(old=False)
        fleet.store.start()
        self.start(fleet.machines)
        recover(fleet, 3)
        self.signal([sleeper], SIGCONT)
        return "a paused host wakes up with steps that were given up"


def run_job(folder: Path, seed: int, faults: int, attack=Job.next_attack) -> dict:
    return disasters.run_job(folder, seed, faults, attack, Job)


if __name__ == "__main__":
    sys.exit(campaign.main(run_job, __doc__, jobs=8, faults=9))
