"""Jobs for the paths that were added after 759261fb, and the signs by which a record shows that it took one.

A job's `takes` names its paths. If its record lacks one, it has tested nothing, and counts as not run.
As in jobs.py, `job.control` leaves a job's trigger out.
"""

import bisect
import collections
import contextlib
import functools
import math
import os
import signal
import sys
import threading
import time
from pathlib import Path
from time import monotonic as now

from faults import PATIENCE_S
from fleet import INSTEP, Relay, change_disks, send, shell, sizes, start, until
from jobs import PATIENT, not_again, unless_control

BY_SNAPSHOT, TO_SNAPSHOTS, TO_THE_LOG = "commits by snapshot", "a switch to snapshots", "a switch to the log"
WITHOUT_A_LOG = "commits under --save-every"
DELEGATES, ZONES, LANES, EARLY = "delegates", "zones", "several lanes", "a step that is released before the ledger has it"
UNCOVERED, FROM_MEMORY, HERD = "a result whose hashers are lost", "a join from memory", "a herd"
EVALUATION, NOTICE, MIGRATION, BUDGET = "a shared evaluation", "a notice in a file", "a migration", "a full budget"
KEPT, FORK, RELAYED = "an export of a kept step", "a fork", "a member that is heard through another host"
PASSES, SHARES, GROUPS = "a step with a kept pass", "uneven shares", "a step with a group"
# These say only that nothing changes on a path, so they hold if a record that took it breaks no other.
PROMISES = {ZONES: "D95", DELEGATES: "D98", LANES: "D107", GROUPS: "D221", WITHOUT_A_LOG: "D229"}


def taken(judge):
    """Counts the signs of each path."""
    signs = collections.Counter(event["name"] for event in judge.of["path"])
    answers = [event for event in judge.of["status"] if event["leading"] and not event["recovering"]]
    for old, new in zip(answers, answers[1:]):
        ways = [(answer["saving"] or {}).get("by") for answer in (old, new)]
        signs[BY_SNAPSHOT] += ways == ["snapshots"] * 2 and old["committed"] < new["committed"] == new["snapshot"]
        signs[WITHOUT_A_LOG] += "--save-every" in str(new["saving"]) and old["committed"] < new["committed"]
        signs[TO_SNAPSHOTS] += ways == ["log", "snapshots"] and "MB/s" in new["saving"]["reason"]
        signs[TO_THE_LOG] += ways == ["snapshots", "log"] and "no quicker" in new["saving"]["reason"]
        signs[DELEGATES] += any(other not in (None, own) for own, other in zip(new["name"], new["delegate"]))
        signs[ZONES] += len(set(new["zone"]) - {None}) > 1
    signs[KEPT] += sum("--step" in event["source"] for event in judge.of["export"])
    signs["a missed step"] += len({step for event in answers for step in event["missed"] or ()})
    groups = {event["by"] for event in judge.of["start"] if len(event["pids"]) > 1}
    for step in judge.chain.values():
        counts = [len(one["samples"]) for one in step.tries.values()] or [0]
        signs[PASSES] += bool(step.passes)
        signs[SHARES] += judge.is_additive and not step.passes and max(counts) > 1.5 * min(counts)
        signs[GROUPS] += bool(groups & step.tries.keys())
    sharers = collections.defaultdict(set)
    for event in judge.of["share"]:
        sharers[event["step"]].add(event["by"])
    signs[EVALUATION] += sum(len(workers) > 1 for workers in sharers.values())
    # A worker has begun with a state that is newer than any snapshot which was saved by then.
    for first in {event["by"]: event for event in reversed(judge.of["apply"])}.values():
        later = answers[bisect.bisect(answers, first["at"], key=lambda answer: answer["at"]) :]
        signs[FROM_MEMORY] += bool(later) and first["replayed"] and first["step"] - 1 > (later[0]["snapshot"] or 0)
    return signs


# Commits by snapshot


def switches(job):
    """The store's line is thin and wide in turns. Soon after each switch, machines are lost with their disks."""
    job.begin()
    for victims in job.hosts + job.coordinators + job.etcd, job.hosts, job.hosts[1:]:
        for way in "snapshots", "log":
            with job.throttled(job.s3[0], 40) if way == "snapshots" else contextlib.nullcontext():
                is_switched = until(lambda way=way: job.saved_by() == way, 3 * PATIENCE_S)
                job.expect("D93", is_switched, f"`--save auto` did not switch to {way} in {3 * PATIENCE_S} s", True)
                time.sleep(job.chance.choice([0, 0.3, 1, 3]))
                job.export_at_rest()
                with unless_control(job, job.killed(victims, "empty")) as text:
                    pass
                job.is_whole("D92 D36", f"a switch to {way}, and {text}")
                until(lambda way=way: job.saved_by() == way, PATIENCE_S)
    job.end()


def unlogged_steps(job):
    """Many steps are in no log and no snapshot. The leader and all hosts but one are lost, and that one keeps them."""
    first, *others = job.hosts
    job.begin()
    for victims in job.coordinators, job.coordinators + others:
        since = now()
        with job.paused(job.s3):
            job.need(lambda: job.step("apply") > job.step() + 30, "steps that are not saved")
            with unless_control(job, job.killed(victims, "empty")) as text:
                pass
        job.is_whole("D92", text)
        job.note("survivable", since=since, until=now(), text=text, victims=[node.name for node in victims])
    job.end()


def notice_to_all(job):
    """Every host gets its notice at once, and is taken with its disk. No applied step may be lost."""
    job.begin()
    for _ in range(3):
        time.sleep(job.chance.uniform(0, 2))
        for host in job.hosts:
            (job.folder / f"{host}.notice").touch()
        job.note("fault", text=f"the notice of {job.hosts}")
        job.await_exit("D56 D99", job.hosts, "a notice to all")
        job.note("path", name=NOTICE)
        applied, saved = job.step("apply"), job.step()
        job.expect("D92", applied == saved, f"after a notice to all, step {applied} is applied, and {saved} is saved")
        with job.killed(job.hosts + job.coordinators, "empty") as text:
            for host in job.hosts:
                (job.folder / f"{host}.notice").unlink()
        job.is_whole("D36", text)


def small_budget(job):
    """The store is silent, and each host has `--memory 60MB`. Steps must wait before their results take more."""
    job.begin()
    with job.paused(job.s3) as text:
        time.sleep(9)
        held = (job.step("apply") - job.step()) * job.settings["sent"] * 4
        job.expect("D94", held <= 60e6, f"the hosts hold {held} bytes of results during {text}")
        if held and not job.step("apply") < (time.sleep(1) or job.step("apply")):
            job.note("path", name=BUDGET)
        with unless_control(job, job.killed(job.hosts[:1], "empty")):
            pass
    job.is_whole("D94", text)
    job.end()


# The step's path


def release_early(job):
    """Pauses etcd in the middle of a step, until a worker has applied one. Returns whether that was after the pause."""
    step = job.hold() + 3
    job.order(hold=step)
    job.need(lambda: job.status().get("committed") == step, "steps in `advance`")
    send(signal.SIGSTOP, job.etcd)
    job.note("fault", text=f"a pause of {job.etcd}")
    job.order()
    if until(lambda: job.step("apply") > step, 1.5):
        job.note("path", name=EARLY)
    job.expect("D101", job.step() <= step, f"step {job.step()} has a receipt, and the ledger has only step {step}")


def released_step(job):
    """A step is applied that the ledger may never get, since etcd and the leader are then killed with some hosts."""
    job.begin()
    for lost, absent in (0, 0), (2, 0), (0, 2), (1, 2), (3, 0), (0, 3):
        hosts, since = job.chance.sample(job.hosts, 3), now()
        release_early(job)
        if job.control:
            send(signal.SIGCONT, job.etcd)
        with unless_control(job, job.paused(hosts[lost : lost + absent])) as pause:
            with unless_control(job, job.killed(job.etcd + job.coordinators + hosts[:lost], "empty", hosts[:lost])) as text:
                pass
            time.sleep(8 * bool(absent))
        job.is_whole("D101", f"an early release, {text}, and {pause}")
        if not absent:
            job.note("survivable", since=since, until=now(), text=text, victims=[host.name for host in hosts[:lost]])
    job.end()


def hashers_are_lost(job, trouble="", left=3):
    """Most hosts of twelve are killed before they have hashed a step, so that some block of its result has no hash."""
    first, others = job.hosts[0], job.hosts[left:]
    job.note("allow", type="UsageError") if "change" in trouble else None
    job.begin()
    step = job.hold() + 1
    orders = {"drift": [job.worker(first)["by"], step], "change": step}
    orders = {name: order for name, order in orders.items() if name in trouble}
    if not job.control:
        job.order(stall=[[host.name for host in others], step], **orders)
        job.need(lambda: len(job.newest("stall")) >= len(others) * job.each, "the others to wait in `apply`")
        time.sleep(1)
    with job.killed(others) as text:
        if not job.control and all(event["step"] < step for event in job.newest("apply", hosts=others)):
            job.note("path", name=UNCOVERED)
        job.order()
        time.sleep(10)
    if "change" in trouble:
        # The loops that made the change may be refused. No step may rest on it, which the judge would see.
        job.steps_come(20)
        return
    job.is_whole("D102", text)
    job.end()


def lanes(job):
    """A campaign with large steps, on hosts with unlike numbers of cores."""
    cores = sorted(os.sched_getaffinity(0))
    for count, host in zip((2, 3, 4, 6), job.hosts, strict=True):
        host.wrapper = f"taskset -c {','.join(map(str, job.chance.sample(cores, min(count, len(cores)))))}"

    def count_threads():
        while not job.over.wait(5):
            for host in job.hosts:
                with contextlib.suppress(OSError, AttributeError):
                    names = [path.read_text() for path in Path(f"/proc/{host.process.pid}/task").glob("*/comm")]
                    if names.count("instep-lane\n") > 1:
                        job.note("path", name=LANES)

    threading.Thread(target=count_threads, daemon=True).start()
    job.campaign(now() + 240)


def long_evaluation(job):
    """Each share takes 4 s. A host is killed in one evaluation, the leader in the next, and a host paused in a third."""
    job.begin()
    for hit, victims in (job.killed, job.hosts[:1]), (job.killed, job.coordinators), (job.paused, job.hosts[1:2]):
        since = now()
        job.order(long_shares=4)
        job.need(lambda since=since: job.newest("share", since + 1), "an evaluation")
        with unless_control(job, hit(victims)) as text:
            time.sleep(5)
        job.order()
        job.is_whole("D96", f"{text}, in an evaluation")
    job.end()


# Joining


def joins_from_memory(job):
    """Hosts join far behind the last snapshot, while a donor or the leader is killed, or a donor has drifted."""
    *members, joiner = job.hosts
    if is_unlogged := "--save snapshots" in job.flags or "--save-every" in job.flags:
        Relay(job).put_s = 0.5

    def set_line(mbit):
        if not is_unlogged:
            shell(f"tc qdisc replace dev v{joiner} root tbf rate {mbit}mbit burst 256kb latency 20ms")

    def is_far_behind():
        status = job.status()
        return is_unlogged or 35 < status.get("committed", 0) - (status.get("snapshot") or 0) < 60

    job.begin(members)
    for victims in [], members[:1], job.coordinators, members[1:], None:
        job.need(is_far_behind, "a long log")
        since = now()
        set_line(8)  # A host fetches the snapshot while its worker starts, and once it has that, the log is the shorter way.
        joiner.start()
        job.need(lambda since=since: job.newest("start", since, [joiner]), "the joiner to start")
        set_line(200)  # On a wider line the log is as quick.
        time.sleep(job.chance.uniform(0, 0.6))
        if victims is None and not job.control:
            job.order(drift=[job.worker(members[0])["by"], 1])
        with unless_control(job, job.killed(victims or [])) as text:
            pass
        job.is_whole("D103", f"a join, and {text}")
        job.lose([joiner])
        change_disks([joiner], "empty")
    joiner.start()
    job.end()


def joiner_is_left_alone(job):
    """The store is silent. A host joins from the members' memory, and they are then lost, at times with the leader."""
    *members, joiner = job.hosts
    job.begin(members)
    for victims in members, members + job.coordinators:
        with job.paused(job.s3):
            job.need(lambda: job.step("apply") > job.step() + 20, "steps that are not saved")
            since = now()
            joiner.start()
            until(lambda since=since: job.newest("try", since, [joiner]), 15)
            time.sleep(0.5)
            lost = now()
            job.lose(victims)
            change_disks(members, "empty")
        start(job.coordinators)
        text = f"a join from memory, and the loss of {victims}"
        job.is_whole("D103", text, [joiner])
        if job.newest("try", since, [joiner]):
            job.note("survivable", since=since - 30, until=lost, text=text, victims=[node.name for node in victims])
        start(members)
        job.is_whole("D28", "the members' return")
        job.lose([joiner])
        change_disks([joiner], "empty")
        job.is_whole("D28", "a kill", members)
    joiner.start()
    job.end()


def herd(job):
    """Every host is replaced at once, three times. The second and third herds lose members while they download."""
    relay, state_bytes = Relay(job), job.settings["size"] * 4
    job.begin()
    for hit in None, job.killed, job.paused:
        since = now()
        with job.killed(job.hosts + job.coordinators, "empty", job.hosts) as text:
            relay.read_by.clear()
        job.need(lambda: sum(relay.read_by[host.ip] for host in job.hosts) > 1 << 20, "the hosts to read the store")
        roots = sorted(job.hosts, key=lambda host: -relay.read_by[host.ip])[:2]
        with hit(roots) if hit and not job.control else contextlib.nullcontext():
            went_on = until(lambda since=since: job.newest("receipt", since + 1), PATIENCE_S)
            job.expect("D104 B8", went_on, f"no steps after {text}, while {roots} were away", fatal=True)
        job.is_whole("D104", text)
        if sum(relay.read_by[host.ip] for host in job.hosts) < len(job.hosts) * state_bytes / 2:
            job.note("path", name=HERD)
    job.end()


# Kept steps and forks


def kept_steps_are_lost(job):
    """The store loses its large objects. The job must go on, and each step that status still lists must be there."""
    job.begin()
    job.need(lambda: len(job.status().get("kept", ())) >= 5, "five kept steps")
    with unless_control(job, job.killed(job.hosts[:1], "empty")):
        pass
    job.is_whole("D28", "a kill")
    if not job.control:
        job.store_is_repaired(job.spoil_store())
    step = job.hold()

    def are_all_there():
        return all(job.export_at_rest(flags=f"--step {kept}") == kept for kept in job.status().get("kept", [0]))

    job.expect("D108", until(are_all_there, PATIENCE_S), f"after step {step}, status lists a step that the store lacks")
    job.end()


def fork(job):
    """A running job is forked amid a kill, by a command that is interrupted. The fork then takes the old job's place."""
    job.begin(awkward=True)
    job.need(lambda: len(job.status().get("kept", ())) >= 3, "three kept steps")
    with unless_control(job, job.killed(job.hosts[:1])):
        step, new = job.status()["kept"][-2], f"file://{job.folder}/fork"
        job.export(f"--step {step}")
        end = next(event["cursor"][0] for event in job.every("receipt") if event["step"] == step)
        skipped = end + job.chance.choice([0, 7]), end + 500
        source = f"--from {job.store}" if job.store else f"--join {job.join}"
        line = f"fork {source} --step {step} --skip-samples {skipped[0]}:{skipped[1]} --store {new}"
        job.instep(line, job.chance.choice([0.02, 0.04, 0.08]))
        job.expect("D109", job.insist(line), "`instep fork` fails after it was interrupted", fatal=True)
    job.is_whole("D109", "a fork")
    job.exports_kept_steps(job.hold() - 1) if job.store else None
    with job.killed(job.hosts + job.coordinators, "empty"):
        job.store, job.settings["epochs_from"] = new, 1_000_000
        job.order(awkward=True)
        time.sleep(5)  # An export of the old job may be under way.
        old = sizes(job.folder / "store")
        job.note("accepted", step=step)
        job.note("fork", step=step, skipped=skipped)
    job.is_whole("D109", "the start of a fork")
    job.note("path", name=FORK)
    for victims in job.hosts[:1], job.hosts + job.coordinators:
        job.one_fault("D109", lambda victims=victims: job.killed(victims, "empty"), goes_on=False)
    job.kept_after = step  # It lacks the old job's kept steps.
    job.end()
    job.expect("D109", sizes(job.folder / "store") == old, "the fork has changed the old job's store")


def begins_at_a_checkpoint(job):
    """A new job begins at `start_step`. Machines are killed as it is founded, and after its first steps."""
    job.launch(awkward=True)
    # Each worker has another initial state, so hosts that are all lost before the first step need this flag to go on.
    flags, job.host_flags = job.host_flags, f"{job.host_flags} --mended 0"
    for kind in () if job.control else ("start", "joined", "try", "apply", "receipt"):
        began = now() * (kind != "start")
        until(lambda kind=kind, began=began: job.newest(kind, began), PATIENCE_S)
        victims = job.chance.choice([job.hosts + job.coordinators, job.hosts] if job.store else [job.hosts])
        with job.killed(victims, "empty" if job.store else "same", job.hosts):
            pass
    job.host_flags = flags
    job.is_whole("D111", "kills as the job was founded")
    first = job.every("try")[0]["step"]
    job.expect("D111", first == job.settings["dealing"]["start_step"] + 1, f"the job began with step {first}")
    job.one_fault("D111 D37", lambda: job.killed(job.nodes, "empty", job.ledger), goes_on=False)
    job.end()


# The leader's links


def only_the_leader_is_cut_off(job):
    """One host after another loses its link to the leader, at times with a second fault. The job must go on."""
    job.begin()
    for host, second in zip(job.hosts, (None, job.killed, job.paused, None)):
        epoch, other = job.newest("receipt")[-1]["epoch"], job.chance.choice(job.others(host))
        with unless_control(job, job.parted([host], job.coordinators)) as text:
            time.sleep(1.2)
            since = now()
            if until(lambda: job.newest("receipt", since, [host]), 2) and job.newest("receipt")[-1]["epoch"] == epoch:
                job.note("path", name=RELAYED)
            with second([other]) if second else contextlib.nullcontext():
                job.expect("D110 B8", job.steps_come(count=40), f"no steps during {text}")
        job.is_whole("D110", text)
    with job.parted(job.hosts[:1], job.coordinators) as text, job.killed(job.coordinators):
        pass
    job.is_whole("D110", f"{text}, and a restart of the leader")
    job.end()


# The trainers


def trainer(job, kind):
    """A trainer loses hosts, its leader and its power at any moment. It must end as it does without instep."""
    import trainer_worker

    def takes_steps(after):
        since = now() + 1
        are_in = until(lambda: len(job.newest("trained", since)) >= len(job.hosts), 4 * PATIENCE_S)
        job.expect("D28 B8", are_in, f"not all workers took steps after {after}", fatal=True)

    def distance(found, right):
        return max(abs(a - b) for a, b in zip([0, *found], [0, *right])) if len(found) == len(right) else math.inf

    job.program = f"{sys.executable} {Path(__file__).with_name('trainer_worker.py')} {kind}"
    job.environment |= {"HF_HUB_OFFLINE": "1"}
    start(job.coordinators)
    job.need(lambda: job.instep("init").returncode == 0, "the job to be created")
    start(job.hosts)
    takes_steps("the start")
    first, second, third = ([host] for host in job.hosts)
    hits = [(job.killed, first), (job.paused, second), (job.parted, third), (job.killed, job.coordinators)]
    for hit, victims in job.chance.sample(hits, len(hits)) + [(job.killed, job.nodes), (job.killed, first + second)]:
        time.sleep(job.chance.uniform(0, 2))
        with unless_control(job, hit(victims)) as text:
            time.sleep(3)
        takes_steps(text)
    job.order(hurry=True)
    job.await_exit("D22", job.hosts, "the last fault", 4 * PATIENCE_S)

    promise, ends = "D106" if kind == "diloco" else "D105", job.every("trainer_done")
    job.expect(promise, len(ends) == len(job.hosts), f"{len(ends)} programs of {len(job.hosts)} have finished")
    if kind == "diloco":
        (right, used), logged = trainer_worker.plain_diloco(job.every("outer"), job.every("local")), []
        job.expect("B4 D106", len(set(used)) == len(used), "a sample is in two steps")
    else:
        with open(job.folder / "plain.log", "w") as log, contextlib.redirect_stdout(log), contextlib.redirect_stderr(log):
            right, logged = trainer_worker.PROGRAMS[kind](job.folder / "plain", True)
    for end in ends:
        apart = distance(end["weights"], right), distance(end["logged"], logged)
        text = f"the weights are {apart[0]}, and the logged numbers {apart[1]}, from those without instep"
        job.expect(promise, apart[0] < 1e-7 and apart[1] < 1e-4, text)


# The upgrade


def migration(job):
    """759261fb runs the job through faults, and is killed. This version takes over, and is killed as it does so."""
    released, program = Path(os.environ["INSTEP_RELEASED"], ".venv/bin"), job.program
    job.binary, job.settings["released"] = str(released / "instep"), True
    job.program = f"{released / 'python'} {program.split()[1]}"
    job.begin(awkward=True)
    with job.killed(job.hosts[:1]):
        time.sleep(2)
    job.is_whole("D28", "a kill, on the released version")
    job.await_protection()
    job.lose(job.hosts + job.coordinators)
    since, saved = now(), job.step()
    job.binary, job.program, job.settings["released"] = INSTEP, program, False
    start(job.coordinators + job.hosts)
    for kind in () if job.control else ("start", "apply", "try", "receipt"):
        began = now()
        until(lambda kind=kind, began=began: job.newest(kind, began), PATIENCE_S)
        time.sleep(job.chance.choice([0, 0.05, 0.2]))
        with job.killed(job.chance.choice([job.hosts + job.coordinators, job.coordinators, job.hosts])):
            pass
    job.is_whole("D100", "the upgrade")
    not_again(job, "D100 B3", saved, since, "after the upgrade")
    job.note("path", name=MIGRATION)
    job.one_fault("D100", lambda: job.killed(job.nodes, "empty", job.hosts if job.store else job.hosts[:1]), False)
    job.end()


def single_processes(job):
    """One process of a group after another is killed or paused, while the workers are awkward."""
    job.begin(awkward=True)
    for number in [signal.SIGKILL, signal.SIGSTOP] * 6 * (not job.control):
        with job.worker_hit(job.chance.choice(job.hosts[:2]), number) as text:
            job.expect("D28 B8", job.steps_come(count=20), f"no steps for {PATIENCE_S} s after {text}", fatal=True)
        job.is_whole("D28", text)


def plan():
    """Maps each job's name to its machines, and to its share of the time or its own faults."""
    snapshots, notices = "--save snapshots", "--notices file:{0.disk}.notice"
    zones = [f"--zone {zone} {notices}" for zone in "abc"]
    in_pairs = {"global_batch": 26, "micro_batch": 2}
    sizes = [f"--processes {processes}" for processes in (3, 2, 1, 2)]
    campaigns = {
        "by_snapshot": dict(hosts=5, each=2, standbys=True, store="s3", flags=snapshots, own_flags=[notices])
        | dict(dealing=in_pairs, evaluates=40, takes=[BY_SNAPSHOT, EVALUATION]),
        "many_hosts": dict(hosts=14, standbys=True, store="file", flags="--delegates-from 4", own_flags=zones)
        | dict(compute=0.08, evaluates=100, takes=[DELEGATES, ZONES]),
        "delegates_without_a_store": dict(hosts=7, flags="--delegates-from 3", own_flags=zones[:2])
        | dict(compute=0.05, dealing={"batch": 4, "micro_batch": 2}, takes=[DELEGATES, ZONES]),
        "groups": dict(hosts=4, each=2, standbys=True, store="s3", own_flags=sizes)
        | dict(dealing={"batch": 6}, evaluates=40, takes=[EVALUATION]),
        "groups_without_a_store": dict(hosts=4, own_flags=sizes, dealing=in_pairs),
        "kept": dict(hosts=4, each=2, standbys=True, store="s3", keeps=(30, 500), takes=[KEPT]),
    }
    twelve = dict(hosts=12, store="file", size=4_000_000, compute=0.05, flags=PATIENT, takes=[UNCOVERED])
    short = {
        lanes: dict(hosts=4, each=2, store="file", size=2_500_000, sent=2_500_000, compute=0.1, takes=[LANES]),
        switches: dict(hosts=3, store="s3", size=300_000, sent=300_000, compute=0.08, flags=PATIENT)
        | dict(takes=[TO_SNAPSHOTS, TO_THE_LOG, BY_SNAPSHOT]),
        released_step: dict(hosts=3, standbys=True, store="file", compute=0.05, flags="--patience 3", takes=[EARLY]),
        joins_from_memory: dict(hosts=4, store="s3", size=12_000_000, sent=250_000, flags=PATIENT, takes=[FROM_MEMORY]),
        herd: dict(hosts=10, store="s3", size=3_000_000, sent=100, compute=0.1, takes=[HERD]),
        hashers_are_lost: twelve,
        fork: dict(hosts=3, store="file", size=2_000_000, keeps=(40, 100), takes=[KEPT, FORK]),
        kept_steps_are_lost: dict(hosts=3, store="file", keeps=(20, 8), flags=PATIENT, takes=[KEPT]),
        only_the_leader_is_cut_off: dict(hosts=5, store="file", compute=0.05, takes=[RELAYED]),
        unlogged_steps: dict(hosts=3, store="s3", flags=f"{PATIENT} {snapshots}", takes=[BY_SNAPSHOT]),
        notice_to_all: dict(hosts=3, store="s3", flags=f"{PATIENT} {snapshots}", own_flags=[notices])
        | dict(takes=[BY_SNAPSHOT, NOTICE]),
        small_budget: dict(hosts=3, store="s3", size=500_000, sent=500_000, own_flags=["--memory 60MB"], takes=[BUDGET]),
        single_processes: dict(hosts=3, each=2, store="file", own_flags=sizes, dealing={"batch": 6}, evaluates=40),
        long_evaluation: dict(hosts=3, each=2, store="file", evaluates=20, takes=[EVALUATION]),
    }
    variants = {
        f"hashers_are_lost_after_a_{trouble}": (dict(twelve), lambda job, it=trouble: hashers_are_lost(job, it))
        for trouble in ("drift", "change")
    }
    for trouble in "", "drift", "change":
        # With two workers, one hashes the whole result for its host. With 36 MB, all wait for the leader's sum.
        for name, layout, left in ("pairs", dict(each=2), 2), ("large", dict(size=9_000_000), 3), ("alone", {}, 1):
            faults = functools.partial(hashers_are_lost, trouble=trouble, left=left)
            variants[f"hashers_{name}" + f"_{trouble}" * bool(trouble)] = twelve | layout, faults
    for name, bit in ("drift_and_change", 2), ("change_undoes_a_drift", 1):
        faults = functools.partial(hashers_are_lost, trouble=name)
        variants[f"hashers_{name}"] = dict(twelve, size=9_000_000, changed_bit=bit), faults
    unlogged = dict(hosts=4, store="s3", size=1_000_000, flags=f"{PATIENT} {snapshots}", takes=[FROM_MEMORY, BY_SNAPSHOT])
    variants["joins_without_a_log"] = unlogged, joins_from_memory
    variants["joiner_is_left_alone"] = dict(unlogged, hosts=3, compute=0.1), joiner_is_left_alone
    later = {"batch": 3, "start_step": 1234, "start_cursor": 50_001}
    for name, layout in ("", {}), ("_with_a_store", dict(store="file", flags=snapshots, evaluates=10)):
        variants[f"begins_at_a_checkpoint{name}"] = dict(hosts=3, dealing=later, **layout), begins_at_a_checkpoint
    in_snapshots = dict(hosts=3, store="s3", keeps=(25, 6), flags=snapshots, takes=[KEPT, BY_SNAPSHOT])
    variants["kept_without_a_log"] = in_snapshots, lambda job: job.campaign(now() + 120)
    for kind in "transformers", "lightning", "diloco":
        variants[kind] = dict(hosts=3, store="file"), lambda job, kind=kind: trainer(job, kind)
    if "INSTEP_RELEASED" in os.environ:
        variants["migration"] = dict(hosts=4, each=2, takes=[MIGRATION]), migration
        variants["migration_with_a_store"] = dict(hosts=3, standbys=True, store="s3", takes=[MIGRATION]), migration
    jobs = {name: (layout, 0.6) for name, layout in campaigns.items()}
    return jobs | {job.__name__: (layout, job) for job, layout in short.items()} | variants
