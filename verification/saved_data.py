"""Attacks on snapshots, copies and the end of a job: `python -m verification.saved_data --out D`.

Jobs have hot spares, and without a store between one host and six. Their loops borrow the state, so a snapshot that is
taken at the wrong moment is wrong. Every export goes into the record. A job goes through each attack that applies.
"""

import contextlib
import json
import random
import shutil
import subprocess
import sys
import time
import traceback
from collections import Counter
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGTERM

from . import campaign, disasters, exports, record
from .campaign import HANG_S, recover
from .fleet import INSTEP, WORKERS, Fleet, Hang, Kind, Layout, send, wait_until
from .throttle import Throttle

STEP_BYTES = 1 << 20
COPIES = 3
WITHOUT_STORE = [(1, 2), (2, 2), (3, 2), (6, 2), (2, 4), (4, 2), (5, 4), (6, 8)]  # hosts, and the most members
BURST_FAULTS = 12
# docs/fleet.md: the log is 4 s of steps. A worker hangs for longer than the log that is allowed here.
LOG_S, HUNG_S = 10, 16
THROTTLED_S = 24


class Burst(campaign.Burst):
    """Notes who was given notice. A job that may run on one host has one copy then, so it keeps its disks."""

    def __init__(self, fleet: Fleet, chance: random.Random, noticed: set):
        super().__init__(fleet, chance, fleet.status())
        self.spare_disks *= bool(fleet.store)
        self.noticed = noticed

    def signal(self, pids, number):
        self.noticed.update(pids if number == SIGTERM else [])
        return super().signal(pids, number)


class Job(disasters.Job):
    def __init__(self, fleet: Fleet, chance: random.Random):
        super().__init__(fleet, chance)
        self.throttle = Throttle(fleet.store.address) if fleet.kind.store == "s3" else None
        for machine in fleet.machines if self.throttle else []:
            machine.environment = machine.environment | {"AWS_ENDPOINT": self.throttle.endpoint}
        borrow = chance.choice(["between steps", "in steps"])
        for host in fleet.hosts:
            host.command += ["--borrow", borrow]

    def attacks(self) -> list:
        attacks = [self.export_amid_faults, self.finish, self.finish_in_blackout, self.stop, self.hang_workers]
        if self.fleet.store:
            attacks += [self.recover_after_more_is_lost, self.leave_and_change_store]
            attacks += [self.throttle_restore, self.fill_store] * bool(self.throttle)
        else:
            attacks += [self.lose_tolerated_disks, self.lose_all_but_one_copy]
        return self.chance.sample(attacks, len(attacks))

    def whole(self):
        """Waits until the job commits with all the members that it may have, and every host is connected."""
        layout = self.fleet.layout
        recover(self.fleet, 1)
        wanted = (layout.max_workers, layout.hosts)
        self.await_status(lambda said: (len(said.get("members", [])), len(said.get("hosts", []))) == wanted, "everyone")

    def events(self, kind: str, since: float) -> list[dict]:
        return [event for event in record.read(self.fleet.record)[0] if event["is"] == kind and event["at"] > since]

    def newest(self, kind: str) -> int:
        return max(event["step"] for event in self.events(kind, since=0))

    def export(self, source: str, steps: range, *options: str):
        step = exports.export(self.fleet, source, *options)
        # A range compares a string with each of its numbers.
        is_right = isinstance(step, int) and step in steps
        self.expect(is_right, f"`instep export {source}` had to give a step in {steps}, and gave: {step}")

    def export_amid_faults(self):
        fleet, began, noticed, done = self.fleet, time.time(), set(), 0
        with exports.exporting(fleet, self.chance.random()), (fleet.folder / "faults").open("a") as log:
            while done < BURST_FAULTS:
                done += len(Burst(fleet, self.chance, noticed).run(log))
                recover(fleet, 1)
        self.counts["faults in bursts"] += done
        for end in self.events("end", began):
            is_true = end["outcome"] == "preempted" and noticed & set(end["pids"])
            self.expect(is_true, f"only a notice could end a loop, as preempted: {end}")
            self.counts["preempted"] += 1
        self.whole()
        for source in exports.sources(fleet):
            newest = self.await_status(lambda status: status.get("snapshot"), "a snapshot")["snapshot"]
            self.export(source, range(newest, sys.maxsize))

    def await_exit(self, hosts):
        if not wait_until(lambda: all(host.processes[0].poll() is not None for host in hosts), HANG_S):
            raise Hang(f"the hosts had not exited {HANG_S} s after the job's end: {json.dumps(self.fleet.status())}")
        codes = {host.name: host.processes[0].returncode for host in hosts}
        self.expect(not any(codes.values()), f"hosts failed at the job's end: {codes}")
        self.kill(hosts)

    def expect_outcomes(self, hosts, since: float, allowed: set) -> list[dict]:
        """The loop of each worker of these hosts must have ended in one of these ways."""
        slots = {self.fleet.hosts.index(host) * WORKERS + rank for host in hosts for rank in range(WORKERS)}
        ends = [end for end in self.events("end", since) if end["slot"] in slots]
        is_right = {end["slot"] for end in ends} == slots and all(end["outcome"] in allowed for end in ends)
        self.expect(is_right, f"the loops in slots {slots} had to end as {allowed}: {ends}")
        self.counts.update(end["outcome"] for end in ends)
        return ends

    def export_the_end(self, step: int):
        """With no host running, the saved data alone must have a snapshot of the last step."""
        self.export("--store" if self.fleet.store else "--dir", range(step, step + 1))

    @contextlib.contextmanager
    def last_steps_ahead(self):
        """Starts the hosts again with a loop that ends soon, and afterwards the whole job with one that doesn't."""
        fleet = self.fleet
        self.kill(fleet.hosts)
        until = self.newest("try") + 80
        (fleet.record / "until").write_text(str(until))
        self.start(fleet.hosts)
        wait_until(lambda: max(fleet.receipts(), default=0) >= until - 15, HANG_S)
        yield until
        (fleet.record / "until").unlink()
        self.kill(fleet.machines)
        self.start(fleet.machines)

    def finish(self):
        """One host is away when the others finish, and comes back when they have left."""
        fleet, began, is_killed = self.fleet, time.time(), self.chance.random() < 0.5
        away = self.chance.sample(fleet.hosts, min(1, len(fleet.hosts) - 1))
        present = [host for host in fleet.hosts if host not in away]
        with self.last_steps_ahead() as until:
            for host in away:
                host.kill() if is_killed else host.freeze()
            self.await_exit(present)
            ends = self.expect_outcomes(present, began, {"finished"})
            self.expect(all(end["until"] == until for end in ends), f"a loop had another end than {until}: {ends}")
            self.export_the_end(until)
            self.start(away)
            send([pid for host in away for pid in host.pids()], SIGCONT)
            self.await_exit(away)
            self.expect_outcomes(away, began, {"finished"} if fleet.store else {"finished", "stopped"})

    def finish_in_blackout(self):
        """Everything is killed at about the last step. When it is run again, that step must get its snapshot."""
        fleet = self.fleet
        with self.last_steps_ahead() as until:
            wait_until(lambda: max(fleet.newest_steps("apply"), default=0) >= until - 1, HANG_S)
            time.sleep(self.chance.uniform(0, 0.15))
            self.kill(fleet.machines)
            began = time.time()
            self.start(fleet.machines)
            self.await_exit(fleet.hosts)
            # Without a store, a host that is slow to start may find that those with the state have left again.
            ends = self.expect_outcomes(fleet.hosts, began, {"finished"} if fleet.store else {"finished", "stopped"})
            self.expect(any(end["outcome"] == "finished" for end in ends), f"no worker finished: {ends}")
            self.export_the_end(until)

    def stop(self):
        fleet, began = self.fleet, time.time()
        fleet.operate("stop")
        self.await_exit(fleet.hosts)
        self.expect_outcomes(fleet.hosts, began, {"stopped"})
        self.export_the_end(self.newest("receipt"))
        fleet.operate("resume")
        self.kill(fleet.machines)
        self.start(fleet.machines)

    def hang_workers(self):
        """A worker hangs in `apply`, and with more hosts another while it catches up. Neither may hold on to data."""
        fleet = self.fleet
        hosts = self.chance.sample(fleet.hosts, min(2, len(fleet.hosts)))
        flags = [fleet.record / host.name / f"hang{fleet.hosts.index(host) * WORKERS}" for host in hosts]
        for flag in flags:
            flag.parent.mkdir(exist_ok=True)  # a spare's worker may not have started yet
            flag.touch()
        for host in hosts[1:]:
            send(host.workers(), SIGKILL)
        if not wait_until(lambda: len({event["slot"] for event in self.events("hang", since=0)}) == len(flags), HANG_S):
            raise Hang(f"a worker applied no step in {HANG_S} s: {json.dumps(fleet.status())}")
        time.sleep(HUNG_S)
        recover(fleet, 1)
        self.await_status(lambda status: json.dumps(status).count('"stalled"') == len(flags), "the stalled workers")
        if fleet.store:
            is_bounded = wait_until(lambda: self.stored_bytes() <= self.needed_bytes(), LOG_S)
            self.expect(is_bounded, f"the store has {self.stored_bytes()} bytes, and needs {self.needed_bytes()}")
        for flag in flags:
            flag.unlink()
        self.await_status(lambda status: status and '"stalled"' not in json.dumps(status), "that they are back")

    def stored_bytes(self) -> int:
        total = 0
        for path in self.fleet.store.objects("data"):
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total

    def needed_bytes(self) -> int:
        """Two snapshots, and a log of twice the state or of the last seconds."""
        steps = {event["step"] for event in self.events("receipt", time.time() - LOG_S)}
        return (6 + max(6, len(steps))) * STEP_BYTES

    def black_out(self, count: int):
        """Kills everything once the job is at rest, and empties that many disks, beginning with the members'."""
        fleet, copies = self.fleet, min(COPIES, len(self.fleet.hosts))
        time.sleep(3)  # a host counts 2 s after it has connected
        recover(fleet, 1)
        if copies > 1:
            claim = f"loss of {copies - 1} disk"
            self.await_status(lambda status: claim in status.get("survives", ""), claim)
        self.kill(fleet.machines)
        last = {host: max(self.receipts_of(host), default=0) for host in fleet.hosts}
        for host in sorted(fleet.hosts, key=last.get, reverse=True)[:count]:
            host.lose_disk(old=False)
        self.counts["disks lost in a blackout"] += count
        self.start(fleet.machines)

    def receipts_of(self, host) -> list[int]:
        return [event["step"] for event in record.read(self.fleet.record / host.name)[0] if event["is"] == "receipt"]

    def tolerated_disks(self) -> int:
        """k - 1 in docs/promises.md, "The quorum, without a store"."""
        return min(COPIES, (len(self.fleet.hosts) + 1) // 2) - 1

    def lose_tolerated_disks(self):
        self.black_out(self.tolerated_disks())

    def lose_all_but_one_copy(self):
        """If that is more than the quorum allows, the job waits. Accepting the loss must then cost no step."""
        count = min(COPIES, len(self.fleet.hosts)) - 1
        self.black_out(count)
        if count > self.tolerated_disks():
            self.await_status(lambda status: "more of the last" in (status.get("waiting_for") or ""), "a wait")
            time.sleep(3)  # for every host to connect
            self.counts["waits"] += 1
            self.fleet.operate("recover", "--accept-data-loss")

    def throttle_restore(self):
        """Every host is lost, and the store is slow and answers SlowDown. Nothing may call that a loss of data."""
        fleet, ledger = self.fleet, self.chance.choice(["runs on", "restarts", "is lost"])
        self.lose_disks(ledger)
        logs = {machine.log.name: Path(machine.log.name).stat().st_size for machine in fleet.machines}
        self.throttle.began = time.monotonic()
        self.start(fleet.machines)
        while time.monotonic() < self.throttle.began + THROTTLED_S and not self.problems:
            status = fleet.status()
            is_calm = not status.get("data_lost") and "accept-data-loss" not in json.dumps(status)
            self.expect(is_calm, f"status spoke of a loss during a slow restore: {json.dumps(status)}")
            self.counts["statuses in a slow restore"] += bool(status)
            time.sleep(0.2)
        for name, start in logs.items():
            lines = [line for line in Path(name).read_bytes()[start:].splitlines() if b"accept-data-loss" in line]
            self.expect(not lines, f"{name} spoke of a loss during a slow restore: {lines[:1]}")
        # An impatient operator does so anyway. That may fail, but the checker allows no step back.
        fleet.attempt("recover", "--accept-data-loss", timeout_s=8)
        self.throttle.began = None
        self.counts["SlowDown answers"] = self.throttle.refused

    def fill_store(self):
        """The job must wait and say why. Every host is then lost, so whatever got a receipt must be in the store."""
        self.throttle.is_full = True
        self.await_status(lambda status: "room in the store" in (status.get("waiting_for") or ""), "a full store")
        self.counts["waits"] += 1
        self.lose_disks("runs on")
        self.throttle.is_full = False
        self.start(self.fleet.machines)

    def leave_and_change_store(self):
        """The job leaves its store, and is given a new one. Each time, the old place is destroyed at once."""
        fleet, store = self.fleet, self.fleet.store
        self.move_to("--none")
        shutil.rmtree(store.path)
        for control in fleet.controls:
            at = control.command.index("--store")
            del control.command[at : at + 2]
        self.start(fleet.machines)
        self.whole()

        store.name += "x"
        self.move_to(store.url)
        for machine in fleet.machines:
            machine.lose_disk(old=False)
        for control in fleet.controls:
            control.command += ["--store", store.url]
        self.start(fleet.machines)

    def move_to(self, place: str):
        """Interrupts `instep store`, runs it again, and kills everything as soon as it has returned."""
        command = [INSTEP, "store", place, "--join", ",".join(self.fleet.addresses)]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(command, capture_output=True, timeout=self.chance.uniform(0.05, 1))
        self.fleet.operate("store", place)
        self.kill(self.fleet.machines)

    def recover_after_more_is_lost(self):
        self.lose_the_last_steps(self.chance.choice(["runs on", "restarts", "is lost"]))

    def accept(self):
        """More is lost after the dry run. The command must refuse, or still keep the step that it had printed."""
        store, hidden = self.fleet.store, self.fleet.folder / "hidden"
        hidden.mkdir(exist_ok=True)
        for path in store.objects("data"):
            with contextlib.suppress(FileNotFoundError):
                path.rename(hidden / path.name)
        if self.fleet.attempt("recover", "--accept-data-loss").returncode:
            self.counts["losses refused"] += 1
            for path in hidden.iterdir():
                path.rename(store.path / "data" / path.name)
            self.fleet.operate("recover", "--accept-data-loss")
        self.whole()
        self.counts["losses accepted"] += 1


def layout_of(seed: int) -> Layout:
    """Of sixteen seeds in a row, the eight that have no store get each layout once."""
    index = (seed & 1 | seed >> 1 & 6) + seed // 16
    hosts, members = (4, 6) if Kind.of(seed).store else WITHOUT_STORE[index % len(WITHOUT_STORE)]
    return Layout(hosts, members, STEP_BYTES)


def run_job(folder: Path, seed: int, faults: int, attacks=Job.attacks, make_job=Job) -> dict:
    """Runs the first `faults` of the attacks."""
    fleet = Fleet(folder, Kind.of(seed), delay_ms=campaign.ADVANCE_DELAY_MS, layout=layout_of(seed))
    job, done = make_job(fleet, random.Random(seed)), Counter()
    try:
        fleet.create_job()
        job.whole()
        for attack in attacks(job)[:faults]:
            with (folder / "faults").open("a") as log:
                print(f"{time.time():.2f} {attack.__name__}", file=log)
            attack()
            job.whole()
            done[attack.__name__] += 1
    except Hang as error:
        job.problems.append(str(error))
    except Exception:
        job.problems.append(f"the check itself failed: {traceback.format_exc()}")
    finally:
        fleet.end()
    job.end_life()
    return {"faults": done, "counts": job.verdict.counts + job.counts, "problems": job.problems}


if __name__ == "__main__":
    sys.exit(campaign.main(run_job, __doc__, jobs=16, faults=9))
