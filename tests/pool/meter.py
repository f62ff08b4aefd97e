"""Follows each task's processes, orphans and forks from a server included, and notes what they use over time."""

import bisect
import contextlib
import time
from dataclasses import dataclass, field
from typing import NamedTuple

import psutil

import warm

from .task import Usage


class Sample(NamedTuple):
    at: float
    processor_s: float
    gib: float


@dataclass
class Account:
    samples: list[Sample] = field(default_factory=lambda: [Sample(time.monotonic(), 0, 0)])

    def usage(self, start: float, end: float) -> Usage:
        """Between the samples that enclose this time."""
        first = max(0, bisect.bisect_right(self.samples, start, key=lambda sample: sample.at) - 1)
        last = bisect.bisect_left(self.samples, end, key=lambda sample: sample.at)
        samples = self.samples[first : last + 1]
        processor_s, seconds = samples[-1].processor_s - samples[0].processor_s, samples[-1].at - samples[0].at
        return Usage(end - start, processor_s / seconds if seconds else 1, max(sample.gib for sample in samples))


@dataclass
class Followed:
    process: psutil.Process
    account: Account
    parent: int
    own_s: float = 0
    known_s: float = 0
    """The time of its ended descendants that is in the account. The kernel's count shows those too short to be seen."""


class Meter:
    def __init__(self) -> None:
        self._followed: dict[int, Followed] = {}

    def follow(self, pid: int) -> Account:
        self._followed[pid] = Followed(psutil.Process(pid), Account(), 0)
        return self._followed[pid].account

    def sample(self, accounts: list[Account]) -> None:
        processes = {each.pid: each for each in psutil.process_iter(["ppid", "cpu_times", "memory_info"])}
        self._forget_ended(processes)
        self._adopt_new(processes)
        used = {id(account): [account.samples[-1].processor_s, 0.0] for account in accounts}
        for pid, followed in self._followed.items():
            times, memory = processes[pid].info["cpu_times"], processes[pid].info["memory_info"]
            if times and memory and (totals := used.get(id(followed.account))):
                own_s, reaped_s = times.user + times.system, times.children_user + times.children_system
                unseen_s = max(0, reaped_s - followed.known_s)
                totals[0] += own_s - followed.own_s + unseen_s
                totals[1] += (memory.rss - memory.shared) / 2**30
                followed.own_s, followed.known_s = own_s, followed.known_s + unseen_s
        for account in accounts:
            account.samples.append(Sample(time.monotonic(), *used[id(account)]))

    def kill(self, account: Account | None = None) -> None:
        """Ends what one task has started, or what all have."""
        self.sample([])
        for followed in self._followed.values():
            if account is None or followed.account is account:
                with contextlib.suppress(psutil.Error):
                    followed.process.kill()

    def _forget_ended(self, processes: dict[int, psutil.Process]) -> None:
        ended = {pid: each for pid, each in self._followed.items() if processes.get(pid) != each.process}
        # Children first, since a parent that has ended too passes their time on.
        for pid, followed in reversed(ended.items()):
            del self._followed[pid]
            if parent := self._followed.get(followed.parent):
                parent.known_s += followed.own_s + followed.known_s

    def _adopt_new(self, processes: dict[int, psutil.Process]) -> None:
        clients = {fork: client for client, fork in warm.forks().items()}
        for pid, process in processes.items():
            if pid not in self._followed and (origin := self._followed.get(clients.get(pid, process.info["ppid"]))):
                self._followed[pid] = Followed(process, origin.account, process.info["ppid"])
