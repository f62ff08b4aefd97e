"""Jobs for what is saved behind the steps: kept steps that are still being written, commits by snapshot on disks, budgets, passes and notices.

As in paths.py, a job counts only if its record has a sign of each path in its `takes`.
"""

import contextlib
import shutil
import signal
import threading
import time
from pathlib import Path
from time import monotonic as now

import paths
from faults import PATIENCE_S
from fleet import Relay, change_disks, shell, start, until
from jobs import PATIENT, unless_control

UNWRITTEN = "a kept step that is applied and not yet written"
OVERTAKEN = "steps that have overtaken a kept step"

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

/* While that file exists, large writes take turns at 4 MB/s. */
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    static int is_busy;
    if (count >= 65536 && !access(getenv("SLOW_DISK"), F_OK)) {
        while (__atomic_exchange_n(&is_busy, 1, __ATOMIC_ACQUIRE)) usleep(500);
        usleep(count / 4);
        __atomic_store_n(&is_busy, 0, __ATOMIC_RELEASE);
    }
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}
"""


# Kept steps


@contextlib.contextmanager
def unwritten_kept_step(job):
    """The store is silent from just before a kept step, and the job has had time to go beyond that step."""
    every = job.settings["keeps"][0]
    kept = (job.step("apply") // every + 2) * every
    job.order(hold=kept - 2)
    job.need(lambda: job.status().get("committed") == kept - 2, "the step before a kept one")
    with job.paused(job.s3):
        job.order()
        is_committed = until(lambda: job.step() >= kept, 5)
        job.expect("D108", not is_committed, f"receipts went on although the kept step {kept} was not written")
        if job.step("apply") >= kept:
            job.note("path", name=UNWRITTEN)
        yield kept


def is_saved_before_later_receipts(job, kept, seconds):
    """Steps may overtake a kept step, but the store must have it by the time that any of them has a receipt."""
    deadline = now() + seconds
    if until(lambda: job.step() > kept, seconds):
        exported = job.export_at_rest(flags=f"--step {kept} --wait 0")
        job.expect("D108 D230", exported == kept, f"a step after the kept step {kept} has a receipt, and its export gave {exported}")
    time.sleep(max(0, deadline - now()))


def kept_step_is_unwritten(job):
    """Machines are lost while a kept step is only in the hosts' memory. In the end every kept step must be there."""
    pick, hosts = job.chance.sample, job.hosts
    job.begin()
    faults = [
        lambda: job.killed(job.coordinators, "empty"),
        lambda: job.killed(pick(hosts, 2), "empty"),
        lambda: job.killed(job.coordinators + pick(hosts, 2)),
        lambda: job.killed(job.coordinators + hosts, "empty", hosts),
        lambda: job.killed(pick(hosts, len(hosts) - 1), "empty"),
        lambda: job.paused(pick(hosts, len(hosts) - 1)),
        lambda: job.leaving(job.chance.choice(hosts), "notice"),
    ]
    for make_fault in pick(faults, len(faults)):
        with contextlib.ExitStack() as fault:
            with unwritten_kept_step(job) as kept:
                text = fault.enter_context(unless_control(job, make_fault()))
            is_saved_before_later_receipts(job, kept, 8)
        until(lambda kept=kept: job.step() > kept, PATIENCE_S)
        is_saved_before_later_receipts(job, kept, 0)
        job.is_whole("D108", f"{text}, while a kept step was being written")
    job.end()


def kept_step_is_overtaken(job):
    """Each put takes 0.7 s, so steps overtake a kept step. The store then falls silent, and machines are lost."""
    pick, hosts, every = job.chance.sample, job.hosts, job.settings["keeps"][0]
    Relay(job).put_s = 0.7
    job.begin()

    def is_just_past_a_kept_step():
        applied = job.step("apply")
        return applied % every >= 2 and job.step() < applied - applied % every

    faults = [
        lambda: job.killed(job.coordinators, "empty"),
        lambda: job.killed(job.coordinators + pick(hosts, 2), "empty"),
        lambda: job.killed(job.coordinators + hosts, "empty", hosts),
        lambda: job.killed(pick(hosts, len(hosts) - 1), "empty"),
        lambda: job.paused(pick(hosts, len(hosts) - 1)),
        lambda: job.worker_hit(job.chance.choice(hosts), signal.SIGKILL),
        lambda: job.leaving(job.chance.choice(hosts), "notice"),
    ]
    for make_fault in pick(faults, len(faults)):
        until(is_just_past_a_kept_step, 30)
        with contextlib.ExitStack() as fault:
            with job.paused(job.s3):
                time.sleep(0.5)
                applied = job.step("apply")
                kept = applied - applied % every
                if applied > kept > job.step() and kept not in job.status().get("kept", [kept]):
                    job.note("path", name=OVERTAKEN)
                text = fault.enter_context(unless_control(job, make_fault()))
            time.sleep(5)
        job.is_whole("D108 D230", f"{text}, while steps had overtaken a kept step")
    job.end()


def kept_steps_on_a_slow_store(job):
    """A campaign in which some kept step is nearly always being written."""
    with job.throttled(job.s3[0], 40):
        job.campaign(now() + 120)


def kept_steps_move(job):
    """The job moves to another store, to the disks and back, each time amid a kill and a join. The old place is destroyed."""
    *members, joiner = job.hosts
    job.begin(members)
    job.need(lambda: len(job.status().get("kept", ())) >= 5, "five kept steps")
    for new in f"{job.store}.second", None, f"{job.store}.third":
        line, old = f"store {new or '--none'}", job.store
        joiner.start()
        job.instep(line, job.chance.choice([0.05, 0.2, 0.5]))
        with unless_control(job, job.killed(job.chance.choice([members[:1], job.coordinators]))):
            pass
        if until(lambda: "a coordinator with the job's store" in job.reason(), 5):
            with job.killed(job.coordinators):
                job.store = new
        job.expect("D61 D108", job.insist(line), f"`instep {line}` fails after it was interrupted", fatal=True)
        with job.killed(job.nodes, "empty", job.nodes if new else members[1:2]) as text:
            job.store = new
            if old:
                shutil.rmtree(old.removeprefix("file://"))
        job.is_whole("D61 D108", f"`instep {line}`, and {text}")
        job.await_protection()
        job.lose([joiner])
        change_disks([joiner], "empty")
    joiner.start()
    job.end()


# Commits by snapshot, without a store


def switches_on_disks(job):
    """The disks are slow and quick in turns. Soon after each switch comes a blackout, or a loss of a disk, or both."""
    slow, library = job.folder / "slow", job.folder / "slow.so"
    shell(f"cc -shared -fPIC -xc - -o {library}", SLOW_DISK)
    for host in job.hosts:
        host.wrapper = f"env LD_PRELOAD={library} SLOW_DISK={slow}"
    job.begin()
    for is_blackout, lost in (True, 1), (False, 1), (True, 0):
        for way in "snapshots", "log":
            slow.touch() if way == "snapshots" else slow.unlink()
            is_switched = until(lambda way=way: job.saved_by() == way, 3 * PATIENCE_S)
            job.expect("D93", is_switched, f"`--save auto` did not switch to {way} in {3 * PATIENCE_S} s", True)
            time.sleep(job.chance.choice([0, 0.3, 1, 3]))
            job.await_protection()
            losers = job.chance.sample(job.hosts, lost)
            with unless_control(job, job.killed(job.nodes if is_blackout else losers, "empty", losers)) as text:
                pass
            job.is_whole("D92 D34 D45", f"a switch to {way}, and {text}")
            until(lambda way=way: job.saved_by() == way, PATIENCE_S)
    job.end()


def successors_take_over(job):
    """All members get a notice as new hosts start, and are taken with their disks once they have exited."""
    old, new = job.hosts[:3], job.hosts[3:]
    job.begin(old)
    for delay in 0, 3, 0.5:
        for host in old:
            (job.folder / f"{host}.notice").touch()
        job.note("fault", text=f"the notice of {old}")
        time.sleep(delay)
        start(new)
        job.await_exit("D56 D89 D99", old, "a notice to all")
        job.note("path", name=paths.NOTICE)
        for host in old:
            (job.folder / f"{host}.notice").unlink()
        change_disks(old, "empty")
        job.is_whole("D89 D92", "a notice to all members", new)
        job.await_protection()
        old, new = new, old
    start(new)
    job.end()


# Memory


def shared_memory(host):
    """The bytes in the files in memory that a host has open, which its workers' are among."""
    files = {}
    with contextlib.suppress(OSError, AttributeError):
        for descriptor in Path(f"/proc/{host.process.pid}/fd").iterdir():
            if "memfd:" in str(descriptor.readlink()):
                file = descriptor.stat()
                files[file.st_ino] = file
    return sum(file.st_blocks * 512 for file in files.values())


def tight_memory(job):
    """Workers, hosts and the leader are killed, and the store stalls, while each host has little more than the least."""
    used = []

    def measure():
        while not job.over.wait(0.05):
            used.extend(map(shared_memory, job.hosts))

    threading.Thread(target=measure, daemon=True).start()
    job.begin(awkward=True)
    for host in job.hosts:
        job.one_fault("D94", lambda host=host: job.worker_hit(host, signal.SIGKILL))
        job.one_fault("D94", lambda host=host: job.killed([host], "empty"), goes_on=False)
        job.one_fault("D94", lambda host=host: job.paused(job.s3 or job.others(host)), goes_on=False)
        job.one_fault("D94", lambda: job.killed(job.chance.choice([job.coordinators, job.nodes])), goes_on=False)
    with job.paused(job.s3 or job.hosts[:1]):
        time.sleep(8)
    job.end()
    job.expect("D94", 20e6 < max(used) <= 85e6, f"a host with `--memory 85MB` used {max(used)} bytes")


# Without a log


def blackouts_without_a_log(job):
    """Under `--save-every 4`, every worker or every machine is lost. So is the store, for a while."""
    job.begin()
    for victims in job.hosts, job.hosts + job.coordinators:
        time.sleep(job.chance.uniform(0, 4))
        with unless_control(job, job.killed(victims, "empty")) as text:
            pass
        job.is_whole("D36", text)
    with job.paused(job.s3) as text:
        time.sleep(10)
        job.expect("D8", not job.step("apply") < (time.sleep(2) or job.step("apply")), f"steps went on 10 s into {text}")
    job.is_whole("D39", text)
    job.end()


# Passes


def losses_amid_passes(job):
    """Members are lost in quick succession, at times with the leader, so that a later pass is itself interrupted."""
    pick = job.chance.choice
    job.begin(awkward=True)
    for _ in range(12):
        first, second = job.chance.sample(job.hosts, 2)
        with contextlib.ExitStack() as faults:
            texts = [faults.enter_context(unless_control(job, job.worker_hit(first, signal.SIGKILL)))]
            time.sleep(job.chance.uniform(0, 0.4))
            later = [job.killed([second]), job.paused([second]), job.killed([job.leader()]), job.leaving(second, "notice")]
            texts.append(faults.enter_context(unless_control(job, pick(later))))
            job.expect("D226 B8", job.steps_come(), f"no steps during {' + '.join(texts)}", fatal=True)
        job.is_whole("D226", " + ".join(texts))
    job.end()


# Notices


def needed_member_hangs(job):
    """A member that the job can't do without is deadlocked, and its host gets a notice. A new host takes its place."""
    hung, other, new = job.hosts
    job.begin([hung, other])
    if not job.control:
        job.order(deadlock=job.worker(hung)["by"])
    time.sleep(1)
    (job.folder / f"{hung}.notice").touch()
    job.note("fault", text=f"the notice of {hung}")
    job.await_exit("D115", [hung], "its notice", 25, any_code=True)
    new.start()
    job.is_whole("D115 D28", "the notice of a hung member", [other, new])


def plan():
    snapshots, notices = "--save snapshots", ["--notices file:{0.disk}.notice"]
    on_disks = dict(hosts=5, flags=snapshots, own_flags=notices, takes=[paths.BY_SNAPSHOT])
    short = {
        kept_step_is_unwritten: dict(hosts=5, store="s3", size=1_000_000, keeps=(30, 500), takes=[UNWRITTEN, paths.KEPT]),
        kept_steps_on_a_slow_store: dict(hosts=4, store="s3", size=1_000_000, sent=3_000, flags="--save log")
        | dict(keeps=(40, 500), takes=[paths.KEPT]),
        kept_steps_move: dict(hosts=4, store="file", size=1_000_000, keeps=(20, 500), takes=[paths.KEPT]),
        switches_on_disks: dict(hosts=4, size=300_000, sent=300_000, compute=0.08, flags=PATIENT)
        | dict(takes=[paths.TO_SNAPSHOTS, paths.TO_THE_LOG, paths.BY_SNAPSHOT]),
        successors_take_over: dict(on_disks, hosts=6, takes=[paths.BY_SNAPSHOT, paths.NOTICE]),
        needed_member_hangs: dict(hosts=3, store="file", flags="--min-workers 2", own_flags=notices),
    }
    campaigns = {"by_snapshot_without_a_store": (dict(on_disks, each=2, keeps=(100, 5)), 0.4)}
    without_a_log = dict(store="s3", own_flags=notices, takes=[paths.WITHOUT_A_LOG])
    short[blackouts_without_a_log] = dict(without_a_log, hosts=3, flags="--save-every 4")
    campaigns["without_a_log"] = dict(without_a_log, hosts=5, each=2, standbys=True, flags="--save-every 2"), 0.4
    groups = [f"--processes {processes} {notices[0]}" for processes in (2, 1, 3, 2)]
    kept = dict(hosts=4, standbys=True, store="s3", own_flags=groups, dealing={"batch": 6}, keeps=(40, 500))
    # Each host has a lone member, whose tensors are sent from its arena, and the state is large enough to be watched.
    kept |= dict(size=1_500_000, sent=600_000, compute=0.05)
    campaigns["kept_groups"] = dict(kept, takes=[paths.KEPT]), 0.4
    unlogged = dict(kept, flags="--save-every 2", takes=[paths.KEPT, paths.WITHOUT_A_LOG])
    campaigns["kept_groups_without_a_log"] = unlogged, 0.4
    shares = dict(kept, dealing={"global_batch": 64, "micro_batch": 2, "additive": True}, size=200_000, sent=60_000)
    shares |= dict(compute=0.01, takes=[paths.SHARES, paths.GROUPS])
    campaigns["shares"] = dict(shares, each=2, evaluates=100), 0.4
    campaigns["shares_without_a_log"] = dict(shares, flags="--save-every 2", takes=[*shares["takes"], paths.WITHOUT_A_LOG]), 0.4
    campaigns["shares_without_a_store"] = dict(shares, store=None, standbys=False, keeps=None), 0.4
    tight, variants = dict(hosts=3, each=2, size=3_000_000, sent=1_000_000, compute=0.1, own_flags=["--memory 85MB"]), {}
    for name, flags in ("", ""), ("_without_a_log", "--save-every 2"):
        layout = dict(shares, hosts=5, compute=0.15, flags=flags, takes=[paths.PASSES, paths.GROUPS])
        variants[f"losses_amid_passes{name}"] = layout, losses_amid_passes
    overtaken = dict(hosts=4, store="s3", own_flags=groups, dealing={"batch": 6}, size=1_000_000, sent=3_000, compute=0.05)
    for name, flags in ("", "--save log"), ("_without_a_log", "--save-every 3"):
        layout = dict(overtaken, flags=flags, keeps=(60, 500), takes=[OVERTAKEN, paths.KEPT])
        variants[f"kept_step_is_overtaken{name}"] = layout, kept_step_is_overtaken
    patient = dict(without_a_log, hosts=4, flags=f"{PATIENT} --save-every 5")
    variants["notice_to_all_without_a_log"] = dict(patient), paths.notice_to_all
    variants["joins_without_a_log"] = dict(patient, size=1_000_000, takes=[paths.FROM_MEMORY]), paths.joins_from_memory
    for name, layout in ("", dict(store="s3")), ("_by_snapshot", dict(store="s3", flags=snapshots)), ("_on_disks", {}):
        variants[f"tight_memory{name}"] = tight | layout, tight_memory
    return {job.__name__: (layout, job) for job, layout in short.items()} | campaigns | variants
