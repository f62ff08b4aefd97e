"""Breaks jobs of real processes at random, then checks their records: `python -m verification.campaign --out D`.

Faults come in bursts, so most of them hit a job that is still recovering from another. After each burst all is mended,
and the job must commit again. No burst goes beyond what docs/promises.md says that its job survives.
"""

import argparse
import functools
import json
import random
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from . import check, record
from .fleet import HOSTS, Fleet, Hang, Kind, send, wait_until

HANG_S = 60
ADVANCE_DELAY_MS = 40  # a store slow enough that a fault finds several steps applied and not yet saved


class Burst:
    """A few faults in a row. Each method injects one and returns true, or finds that it can't."""

    def __init__(self, fleet: Fleet, chance: random.Random, status: dict):
        self.fleet, self.chance = fleet, chance
        self.leader = dict(zip(fleet.addresses, fleet.controls, strict=True)).get(status.get("leader"))
        # Without a store, it takes the job at its word.
        self.spare_disks = len(fleet.hosts) if fleet.store else 2 * ("loss of 2 disk" in status.get("survives", ""))
        self.paused, self.leaving, self.distrusted = [], [], None
        self.ledger_lost = self.disk_lost = False

    def pick(self, machines):
        machines = [machine for machine in machines if machine.processes and machine not in self.leaving]
        return self.chance.choice(machines) if machines else None

    def signal(self, pids, number):
        send(pids, number)
        self.paused += pids if number == SIGSTOP else []
        return bool(pids)

    def worker(self, number):
        workers = host.workers() if (host := self.pick(self.fleet.hosts)) else []
        # One that leaves cleanly is not started again, so its host is replaced afterwards.
        self.leaving += [host] if workers and number == SIGTERM else []
        return bool(workers) and self.signal([self.chance.choice(workers)], number)

    def pause(self, machines, part=slice(None)):
        return (machine := self.pick(machines)) and self.signal(machine.pids()[part], SIGSTOP)

    def notice(self):
        if host := self.pick(self.fleet.hosts):
            self.leaving.append(host)
            return self.signal(host.pids()[:1], SIGTERM)

    def kill(self, machines, count=1):
        victims = self.chance.sample([m for m in machines if m], count) if any(machines) else []
        if not any(machine.processes for machine in victims):
            return []
        for machine in victims:
            machine.freeze()
        for machine in victims:
            machine.kill()
        return victims

    def crash(self, machines, count=1):
        victims = self.kill(machines, count)
        for machine in victims if self.chance.random() < 0.3 else []:
            machine.back_up()
        return victims

    def lose_hosts(self, old, count=1):
        if count > self.spare_disks or not (victims := self.kill(self.fleet.hosts, count)):
            return False
        self.spare_disks -= 0 if self.fleet.store else count
        self.disk_lost = True
        for host in victims:
            host.lose_disk(old)
        return True

    def lose_member(self):
        """One etcd member's disk. Old or empty, it is thrown away."""
        if len(self.fleet.controls) == 1 or self.distrusted or self.ledger_lost:
            return False
        self.distrusted = next(iter(self.kill(self.fleet.controls)), None)
        return self.distrusted

    def lose_ledger(self, old):
        """Without a store only the hosts know what the ledger held, so every one of them must keep its disk."""
        if self.distrusted or (self.disk_lost and not self.fleet.store):
            return False
        self.spare_disks *= bool(self.fleet.store)
        self.kill(self.fleet.controls, len(self.fleet.controls))
        for control in self.fleet.controls:
            control.lose_disk(old)
        self.ledger_lost = True
        return True

    def store_outage(self, hangs):
        """It lasts until the end of the burst."""
        return self.fleet.store and self.fleet.store.take_down(hangs)

    def restart(self):
        """Starts what is down, so that the next fault hits its recovery."""
        for machine in self.fleet.machines:
            if not machine.processes and machine is not self.distrusted:
                machine.start()

    def mend(self):
        send(self.paused, SIGCONT)
        if self.fleet.store:
            self.fleet.store.start()
        self.restart()
        if self.distrusted:
            self.distrusted.start(trust_etcd=False)
        for host in self.leaving:
            self.signal(host.pids()[:1], SIGTERM)
        for host in self.leaving:
            # A host may stay to have its copies replaced. A provider wouldn't wait for long either.
            wait_until(lambda host=host: not host.pids(), 1)
            host.kill()
            host.start()

    def menu(self):
        fleet, do = self.fleet, functools.partial
        controls, hosts = len(fleet.controls), len(fleet.hosts)
        return {
            "kill a worker": (10, do(self.worker, SIGKILL)),
            "pause a worker": (10, do(self.worker, SIGSTOP)),
            "notice to a worker": (2, do(self.worker, SIGTERM)),
            "kill a host": (8, do(self.crash, fleet.hosts)),
            "pause a host": (8, do(self.pause, fleet.hosts)),
            "pause an agent alone": (4, do(self.pause, fleet.hosts, slice(1))),
            "notice to a host": (4, self.notice),
            "kill half the hosts": (2, do(self.crash, fleet.hosts, hosts // 2)),
            "a host's disk comes back empty": (4, do(self.lose_hosts, False)),
            "a host's disk comes back old": (4, do(self.lose_hosts, True)),
            "every host is lost": (2, do(self.lose_hosts, False, hosts)),
            "kill the leader": (5, do(self.kill, [self.leader])),
            "pause the leader": (5, do(self.pause, [self.leader] if self.leader else [], slice(1))),
            "kill a control machine": (2, do(self.kill, fleet.controls)),
            "pause a control machine": (3, do(self.pause, fleet.controls)),
            "kill every control machine": (2, do(self.back_up_ledger, controls)),
            "an etcd member loses its disk": (1, self.lose_member),
            "blackout": (3, do(self.kill, fleet.machines, len(fleet.machines))),
            "the ledger comes back empty": (1, do(self.lose_ledger, False)),
            "the ledger comes back old": (2, do(self.lose_ledger, True)),
            "the store is down": (4, do(self.store_outage, False)),
            "the store hangs": (3, do(self.store_outage, True)),
        }

    def back_up_ledger(self, count):
        victims = self.kill(self.fleet.controls, count)
        for control in victims if not self.distrusted else []:
            control.back_up()
        return victims

    def run(self, log) -> list[str]:
        menu, done, length = self.menu(), [], self.chance.randint(1, 6)
        while len(done) < length:
            (name,) = self.chance.choices(list(menu), [weight for weight, _ in menu.values()])
            if not menu[name][1]():
                self.restart()
                continue
            done.append(name)
            print(f"{time.time():.2f} {name}", file=log, flush=True)
            if self.chance.random() < 0.5:
                self.restart()
            time.sleep(self.chance.choice([0, 0.02, 0.1, 0.3, 0.8]) * self.chance.uniform(0.5, 1.5))
        self.mend()
        return done


def recover(fleet: Fleet, hosts: int) -> float:
    """Waits for `hosts` hosts to get receipts for steps that began after now."""
    began, before = time.monotonic(), max([*fleet.receipts(), *fleet.newest_steps("apply"), fleet.newest])
    if not wait_until(lambda: sum(step > before + 2 for step in fleet.receipts()) >= hosts, HANG_S):
        raise Hang(f"fewer than {hosts} hosts got past step {before} in {HANG_S} s: {json.dumps(fleet.status())}")
    fleet.newest = before + 2
    return time.monotonic() - began


def run_job(folder: Path, seed: int, faults: int) -> dict:
    kind = Kind.of(seed)
    fleet = Fleet(folder, kind, delay_ms=ADVANCE_DELAY_MS * kind.advance)
    return run_bursts(fleet, Burst, seed, faults)


def run_bursts(fleet: Fleet, burst: type[Burst], seed: int, faults: int) -> dict:
    folder = fleet.folder
    chance, done, slowest, hang = random.Random(seed), Counter(), 0.0, None
    try:
        fleet.create_job()
        recover(fleet, HOSTS)
        with (folder / "faults").open("w") as log:
            while done.total() < faults:
                done.update(burst(fleet, chance, fleet.status()).run(log))
                slowest = max(slowest, recover(fleet, 1))
        if not wait_until(lambda: len(fleet.status().get("members", [])) == fleet.size, HANG_S):
            raise Hang(f"not every worker was taken back in {HANG_S} s: {json.dumps(fleet.status())}")
    except Hang as error:
        hang = str(error)
    finally:
        fleet.end()
    verdict = check.check(*record.read(folder / "record"))
    problems = [f"promise {promise}: {what}" for promise, what in verdict.violations] + ([hang] if hang else [])
    return {"faults": done, "counts": verdict.counts, "slowest_recovery_s": round(slowest, 1), "problems": problems}


def main(run_job=run_job, description=__doc__, jobs=8, faults=150):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--jobs", type=int, default=jobs)
    parser.add_argument("--parallel", type=int, default=4, help="how many jobs run side by side")
    parser.add_argument("--faults", type=int, default=faults, help="for each job")
    parser.add_argument("--seed", type=int, default=0, help="of the first job; `Kind.of` turns it into settings")
    args = parser.parse_args()
    seeds = range(args.seed, args.seed + args.jobs)
    with ProcessPoolExecutor(args.parallel) as pool:
        runs = [pool.submit(run_job, args.out.absolute() / f"seed{seed}", seed, args.faults) for seed in seeds]
    results = [run.result() for run in runs]
    for seed, result in zip(seeds, results, strict=True):
        (args.out / f"seed{seed}/result.json").write_text(json.dumps(result))
        for problem in result["problems"][:5]:
            print(f"seed {seed}: {problem[:1500]}")
    total = {key: sum((result[key] for result in results), Counter()) for key in ("faults", "counts")}
    problems = sum(len(result["problems"]) for result in results)
    slowest = max(result.get("slowest_recovery_s", 0) for result in results)
    print(
        json.dumps({"problems": problems, "injected": total["faults"].total(), "slowest_recovery_s": slowest, **total})
    )
    return bool(problems)


if __name__ == "__main__":
    sys.exit(main())
