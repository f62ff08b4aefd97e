"""Attacks on the rules that guard saved data against a second mishap: `python -m verification.safeguards --out D`.

Jobs are those of `saved_data`, and each goes through every attack that applies.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

from . import campaign, exports, saved_data
from .campaign import HANG_S, recover
from .fleet import Fleet, Hang, Kind, Layout, wait_until

FALLBACK_WATCH_S = 5  # an earlier version deleted the previous snapshot after 2 s
FLUSHED_SNAPSHOTS = 3


def contents(folder: Path) -> dict[str, bytes]:
    """Every file in a folder but drafts. Raises `FileNotFoundError` if one is deleted meanwhile."""
    return {path.name: path.read_bytes() for path in folder.iterdir() if not path.name.startswith(".")}


def replace_contents(folder: Path, files: dict[str, bytes]):
    for path in folder.iterdir():
        path.unlink()
    for name, data in files.items():
        (folder / name).write_bytes(data)


class Job(saved_data.Job):
    def attacks(self) -> list:
        attacks = [self.flush_while_borrowed, self.break_while_borrowed, self.offer_foreign_directories]
        if self.fleet.store:
            attacks += [self.lose_one_copy_of_the_dry_run, self.lose_records_that_no_disk_has, self.damage_fence]
        return self.chance.sample(attacks, len(attacks))

    def await_snapshot(self) -> int:
        """Waits for a snapshot of a step that has no receipt yet, and returns its step."""
        step = self.newest("receipt")
        return self.await_status(lambda status: (status.get("snapshot") or 0) > step, "a new snapshot")["snapshot"]

    def export_newest(self, *options: str):
        """Kills everything, exports the newest snapshot, and has the workers load it."""
        source = "--store" if self.fleet.store else "--dir"
        step = self.await_status(lambda status: status.get("leading"), "a leader")["snapshot"] or 0
        self.kill(self.fleet.machines)
        self.export(source, range(step, sys.maxsize), *options)
        self.start(self.fleet.machines)

    def flush_while_borrowed(self):
        """After every step, every loop changes one element, flushes and puts it back. No snapshot may have that."""
        flag = self.fleet.record / "flush-borrowed"
        flag.touch()
        with exports.exporting(self.fleet, self.chance.random()):
            for _ in range(FLUSHED_SNAPSHOTS):
                self.await_snapshot()
        self.export_newest()
        flag.unlink()

    def break_while_borrowed(self):
        """Every loop changes the same element and breaks, so the members agree on a state that no step gave."""
        fleet, flag = self.fleet, self.fleet.record / "break-borrowed"
        flag.touch()
        self.await_exit(fleet.hosts)
        flag.unlink()
        # If no member had the last step's result, the job has ended without a snapshot of it.
        self.export_newest("--allow-older")

    def offer_foreign_directories(self):
        """A host is started on another job's directory, which has lost more each time. It must leave it as it is."""
        fleet = self.fleet
        other = Fleet(fleet.folder / "other", Kind(), layout=Layout(1, 2))
        try:
            other.create_job()
            recover(other, 1)
            (host,) = other.hosts
            self.kill(other.machines)
            host.command[host.command.index("--join") + 1] = ",".join(fleet.addresses)
            host.environment = fleet.hosts[0].environment
            pieces = host.disk / "instep/pieces"
            for lost, words in [
                ("none", "another job's data"),
                ("record-*", "another job's data"),
                ("promise-*", "another job's data"),
            ]:
                for path in pieces.glob(lost):
                    path.unlink()
                self.expect_turned_away(host, pieces, words)
        finally:
            other.end()

    def expect_turned_away(self, host, pieces: Path, words: str):
        before, log = contents(pieces), Path(host.log.name)
        start = log.stat().st_size
        host.start()
        with contextlib.suppress(subprocess.TimeoutExpired):
            host.processes[0].wait(HANG_S)
        code, said = host.processes[0].poll(), log.read_bytes()[start:].decode()
        host.kill()
        self.expect(code and words in said, f"a host on another job's directory ended with {code}, and said: {said}")
        after = contents(pieces)
        changed = [name for name in before if after.get(name) != before[name]]
        changed += [name for name in after if name.startswith(("log-", "snapshot-")) and name not in before]
        self.expect(not changed, f"a host changed these files of another job: {changed}")
        self.counts["foreign directories"] += 1

    def lose_one_copy_of_the_dry_run(self):
        self.await_snapshot()  # so that going back to the very beginning is a greater loss
        with mock.patch.dict(os.environ, XDG_STATE_HOME=str(self.fleet.folder / "operator")):
            self.recover_after_more_is_lost()

    def accept(self):
        """After the dry run every object and all memory is lost, and so is one of the two places that keep it."""
        fleet, data, hidden = self.fleet, self.fleet.store.path / "data", self.fleet.folder / "hidden"
        is_ledger_lost = self.chance.random() < 0.7
        lost = fleet.hosts + fleet.controls * is_ledger_lost
        self.kill(lost)
        for machine in lost:
            machine.lose_disk(old=False)
        if not is_ledger_lost:
            shutil.rmtree(fleet.folder / "operator")
        hidden.mkdir(exist_ok=True)
        for path in fleet.store.objects("data"):
            with contextlib.suppress(FileNotFoundError):
                path.rename(hidden / path.name)
        self.start(fleet.machines)
        self.await_status(lambda status: status.get("data_lost"), "a loss")
        answer = fleet.attempt("recover", "--accept-data-loss")
        if not answer.returncode or "more would be lost" not in answer.stderr:
            raise Hang(f"`instep recover` was not bound by its dry run: {answer.stdout} {answer.stderr}")
        self.counts["refused without the ledger" if is_ledger_lost else "refused without the operator's file"] += 1
        for path in hidden.iterdir():
            path.rename(data / path.name)
        fleet.operate("recover", "--accept-data-loss")
        self.whole()

    def lose_records_that_no_disk_has(self):
        """No disk can save a commit record. If the store loses the newest, the older ones must name whole data."""
        fleet, records = self.fleet, self.fleet.store.path / "records"
        self.await_snapshot()
        self.kill(fleet.hosts)
        for host in fleet.hosts:
            for path in (host.disk / "instep/pieces").glob("record-*"):
                path.unlink()
                path.mkdir()
        self.start(fleet.hosts)
        self.whole()
        past = self.watch_records_until_a_snapshot(records)
        self.kill(fleet.hosts)
        time.sleep(FALLBACK_WATCH_S)
        self.kill(fleet.controls)

        present, newest = contents(records), exports.export(fleet, "--store")
        older = newest
        while past and older == newest:
            replace_contents(records, past.pop())
            older = exports.export(fleet, "--store")
        replace_contents(records, present)
        is_kept = isinstance(newest, int) and isinstance(older, int) and older < newest
        self.expect(is_kept, f"the newest snapshot is {newest}, and the records before it gave: {older}")
        self.counts["previous snapshots"] += 1
        for host in fleet.hosts:
            host.lose_disk(old=False)
        self.start(fleet.machines)

    def watch_records_until_a_snapshot(self, records: Path) -> list[dict[str, bytes]]:
        """Each state of the store's commit records that was seen, oldest first."""
        past = []

        def note() -> int | None:
            with contextlib.suppress(FileNotFoundError):
                if (files := contents(records)) not in past[-1:]:
                    past.append(files)
            return self.fleet.status().get("snapshot")

        wait_until(lambda: note() and past, HANG_S)
        first = self.await_status(lambda status: status.get("snapshot"), "a snapshot")["snapshot"]
        if not wait_until(lambda: (note() or 0) > first, HANG_S):
            raise Hang(f"no snapshot in {HANG_S} s while no disk worked: {self.fleet.status()}")
        return past

    def damage_fence(self):
        """A bit flips in every commit record but the newest two, so in the fence. None may be written over."""
        fleet, damaged = self.fleet, {}
        self.await_snapshot()
        term = self.await_status(lambda status: status.get("leading"), "a leader")["term"]
        for path in fleet.store.objects("records")[:-2]:
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                data = bytearray(file.read())
                data[self.chance.randrange(len(data))] ^= 1
                file.seek(0)
                file.write(data)
                damaged[path] = data

        def has_new_term(status) -> bool:
            for path, data in list(damaged.items()):
                with contextlib.suppress(FileNotFoundError):
                    self.expect(path.read_bytes() == data, f"the damaged record {path.name} was written over")
                    continue
                del damaged[path]
            return bool(self.problems) or status.get("term", 0) > term

        self.await_status(has_new_term, "a new term")
        # New hosts check their store by reading the fence. After that, the store alone must be enough.
        self.lose_disks("runs on")
        self.start(fleet.machines)
        self.whole()
        self.lose_disks("is lost")
        self.start(fleet.machines)


def run_job(folder: Path, seed: int, faults: int, attacks=Job.attacks) -> dict:
    return saved_data.run_job(folder, seed, faults, attacks, Job)


if __name__ == "__main__":
    sys.exit(campaign.main(run_job, __doc__, jobs=16, faults=6))
