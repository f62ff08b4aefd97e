"""Jobs for the procedures of docs/recovery.md and docs/operations.md, for a job on one machine, and for PyTorch.

As in jobs.py, `job.control` leaves a job's trigger out.
"""

import contextlib
import re
import shutil
import signal
import sys
import threading
import time
from pathlib import Path
from time import monotonic as now

import paths
from faults import PATIENCE_S
from fleet import INSTEP, Node, change_disks, shell, sizes, start, until
from jobs import PATIENT, loop_changes_state, not_again, unless_control

ASKED, ROLLOUT = "a step that `instep keep` asked for", "a host that a rollout replaced"


def names_recover(job, situation):
    """The job must wait, and status must name the command that ends the wait."""
    is_named = until(lambda: "instep recover" in job.instep("status").stdout, PATIENCE_S)
    job.expect("D47", is_named, f"status doesn't name `instep recover` {situation}", fatal=True)


def accept_loss(job):
    """Gives the dry run and then the command. Returns the step after which the dry run said that the job goes on."""
    dry_run = job.instep("recover --timeout 40")
    printed = re.search(r"(?:go|goes) on (?:after step (\d+)|from the beginning)", dry_run.stdout)
    job.expect("D58", printed, f"the dry run said {dry_run.stdout + dry_run.stderr!r}", fatal=True)
    job.expect("D58", not job.steps_come(3, 1), "the job went on after a dry run", fatal=True)
    step = int(printed[1] or 0)
    job.note("accepted", step=step)
    answer = job.instep("recover --accept-data-loss --timeout 40")
    job.expect("D58", answer.returncode == 0, f"after its dry run, the command said {answer.stderr!r}", fatal=True)
    return step


def replace_store(job, copy):
    store = job.folder / "store/bucket/job"
    store.rename(job.folder / "replaced")
    shell(f"mkdir -p {store} && cp -a {copy}/. {store}")
    job.note("fault", text="the store comes back old")


def copy_store(job):
    with job.paused(job.nodes):
        time.sleep(0.2)
        shell(f"cp -a {job.folder}/store/bucket/job {job.folder}/backup")
    return job.folder / "backup"


def recover_without_a_loss(job):
    """The ledger is lost with one host of three. The others have every step, so `instep recover` must cost none."""
    gone, *others = job.hosts
    job.begin(commit=True)
    job.await_protection()
    job.expect("D57", job.instep("init").returncode, "`instep init` succeeded on a running job")
    job.lose(job.nodes)
    since, saved = now(), job.step()
    change_disks(job.ledger, "empty")
    start(job.coordinators + (job.hosts if job.control else others))
    if not job.control:
        names_recover(job, "without the ledger and one host")
        job.expect("D57", job.instep("init").returncode, "`instep init` succeeded beside the hosts of a job")
        step = accept_loss(job)
        job.expect("D58", step >= saved, f"two disks have step {saved}, and `instep recover` goes back to {step}")
        job.is_whole("D58", "instep recover", others)
    gone.start()
    job.is_whole("D37", "the last host returned")
    not_again(job, "D58 B19", saved, since, "after `instep recover`")


def leave_one_host(job):
    """All hosts but one are lost with their disks. Returns the newest receipt's step, 25 s later."""
    job.begin(commit=True)
    job.await_protection()
    job.hold()
    job.lose(job.hosts[1:])
    change_disks(job.hosts[1:], "empty")
    job.order(commit=True)
    time.sleep(25)
    return job.step()


def goes_on_from(job, saved, situation):
    """An operator may have to give `instep recover`, which must cost no step."""
    since = now()
    start(job.nodes)
    if not job.steps_come(15):
        job.instep("recover --timeout 20")
        job.instep("recover --accept-data-loss --timeout 20")
    job.expect("B8", until(lambda: job.newest("receipt", since), PATIENCE_S), f"no steps {situation}", fatal=True)
    not_again(job, "B19", saved, since, situation)


def last_host_restarts_twice(job):
    """The last host is restarted, and again as new hosts arrive."""
    last, *others = job.hosts
    saved = leave_one_host(job)
    with job.killed([last]):
        pass
    time.sleep(10)
    with unless_control(job, job.killed([last])):
        start(others)
        time.sleep(10)
    goes_on_from(job, saved, "after the last host had restarted")


def kill_after_recover(job):
    """`instep recover` goes on from the last host, which is killed as soon as the command returns."""
    saved = leave_one_host(job)
    job.instep("recover --timeout 20")
    job.instep("recover --accept-data-loss --timeout 20")
    with unless_control(job, job.killed(job.hosts[:1])):
        pass
    goes_on_from(job, saved, "after `instep recover` and a kill of the last host")


def last_host_gets_a_store(job):
    """The leader restarts beside the last host. The job is given a store, and every disk is then destroyed at once."""
    saved, new = leave_one_host(job), f"file://{job.folder}/store/bucket/job"
    with job.killed(job.coordinators):
        pass
    time.sleep(5)
    job.instep(f"store {new} --dry-run --timeout 20")
    answer = job.instep(f"store {new} --accept-data-loss --timeout 40")
    job.expect("D61", answer.returncode == 0, f"`instep store` said {answer.stderr!r}", fatal=True)
    job.store = new
    with unless_control(job, job.killed(job.nodes, "empty")):
        pass
    goes_on_from(job, saved, "after `instep store` and the loss of every disk")


def recover_with_a_loss(job):
    """The store comes back old while the hosts are away. The operator accepts that, and the hosts then return."""
    old, new = job.hosts[:2], job.hosts[2:]
    job.begin(old, commit=True)
    kept, backup = job.step(), copy_store(job)
    job.steps_come(count=30)
    job.lose(job.nodes)
    if not job.control:
        replace_store(job, backup)
    start(job.coordinators + new)
    if not job.control:
        names_recover(job, "with an old store and new hosts")
        step = accept_loss(job)
        job.expect("D58", step >= kept, f"the store has step {kept}, and `instep recover` goes back to {step}")
    job.is_whole("D58", "a start on new hosts", new)
    start(old)
    job.is_whole("D59", "the old hosts returned")
    job.one_fault("D59 D37", lambda: job.killed(job.nodes, "empty", job.ledger), goes_on=False)
    job.end()


def old_store(job, blackout=False):
    """The store is restored from a backup while the members run on. Afterwards the store alone must be enough."""
    job.begin()
    backup = copy_store(job)
    job.is_whole("D28", "a backup of the store")
    job.steps_come(count=30)
    with job.killed(job.nodes) if blackout else job.paused(job.nodes):
        if not job.control:
            replace_store(job, backup)
    job.is_whole("D42", "the store came back old")
    time.sleep(5)  # The leader lists the store every 2 s.
    job.one_fault("D42 D36", lambda: job.killed(job.nodes, "empty"), goes_on=False)


def old_store_in_a_blackout(job):
    """The same while everything is down, so that only the hosts' disks have what the store lost."""
    old_store(job, blackout=True)


def second_run(job):
    """A run with another ledger is started on the same store. The first run is then paused, and wakes up fenced."""
    first, second = job.hosts[:2], job.hosts[2:]
    job.begin(first, commit=True)
    if job.control:
        job.lose(job.coordinators + first)
    rival = Node(job, "c1", job.coordinator_command)
    job.join = f"{rival.ip}:7000"
    start([rival, *second])
    if not job.control:
        is_let_in = until(lambda: job.newest("receipt", hosts=second), 15)
        job.expect("D43", not is_let_in, "a second run committed steps while the first was alive")
        job.expect("D43", job.steps_come(), "the first run stopped when a second was started")
    with unless_control(job, job.paused(job.coordinators + first)):
        job.is_whole("D43", "the first run fell silent", second)
        taken_over = job.step()
    for node in job.coordinators + first:
        node.may_end = True
    time.sleep(15)
    late = [event["step"] for event in job.newest("receipt", hosts=first) if event["step"] >= taken_over]
    job.expect("D43", not late, f"the run that was fenced got receipts for steps {late}")
    job.is_whole("D43", "the first run woke up", second)


def store_is_dropped_and_added(job):
    """The job leaves its store for the hosts' disks, and later gets a new one. Each old place is destroyed at once."""
    job.begin()
    with unless_control(job, job.killed(job.hosts[:1])):
        job.expect("D61", job.insist("store --none"), "`instep store --none` fails", fatal=True)
    with job.killed(job.nodes) as text:
        new, job.store = f"{job.store}.new", None
        shutil.rmtree(job.folder / "store/bucket/job")
    job.is_whole("D61 D32", f"`instep store --none`, and {text}")
    with unless_control(job, job.killed(job.hosts[1:2])):
        job.expect("D61", job.insist(f"store {new}"), "`instep store` fails for a job without one", fatal=True)
    with job.killed(job.nodes, "empty") as text:
        job.store = new
    job.is_whole("D61 D36", f"the job got a store, and {text}")


def full_disk(job):
    """One host's disk fills up. The job goes on, survives a blackout meanwhile, and later the loss of another disk."""
    full, other, *_ = job.hosts
    shell(f"mkdir {full.disk} && mount -t tmpfs -o size=256m disk {full.disk}")
    job.begin()
    job.await_protection()
    filler, has_room = full.disk / "filler", threading.Event()

    def keep_full():
        with filler.open("ab", buffering=0) as file:
            while not has_room.wait(0.02):
                with contextlib.suppress(OSError):
                    while not job.control:
                        file.write(bytes(1 << 16))

    (thread := threading.Thread(target=keep_full, daemon=True)).start()
    job.note("fault", text=f"the disk of {full} is full")
    job.expect("D38 B8", job.steps_come(count=200), f"no steps while the disk of {full} is full", fatal=True)
    with job.killed(job.nodes) as text:
        pass
    job.is_whole("D38 D32", f"{text}, with a full disk", job.others(full))
    has_room.set()
    thread.join()
    filler.unlink()
    job.is_whole("D38", "room was made")
    job.one_fault("D34 D45", lambda: job.killed(job.nodes, "empty", [other]), goes_on=False)


def exports_amid_faults(job):
    """Exports follow one another without a pause, from the disks and from the leader, while hosts are killed."""
    job.begin()

    def keep_exporting():
        while not is_over.is_set():
            job.export_at_rest()
            job.export()

    is_over = threading.Event()
    (thread := threading.Thread(target=keep_exporting, daemon=True)).start()
    for _ in range(6):
        victims = job.chance.choice([[job.chance.choice(job.hosts)], job.coordinators, job.nodes])
        with unless_control(job, job.killed(victims)) as text:
            time.sleep(job.chance.choice([0, 1]))
        job.is_whole("D28", text)
    is_over.set()
    thread.join()
    job.expect("D52", job.every("export"), "no export succeeded")
    job.end()


def another_jobs_disk(job):
    """A host is started on the directory of another job, which must be left as it is."""
    *others, stray = job.hosts
    job.begin(others, commit=True)
    job.lose(job.nodes)
    if not job.control:
        program = "import instep\nwith instep.join({'w': 0}, print, batch=1) as job:\n  for s in job.steps(3): s.commit()"
        (job.folder / "other.py").write_text(program)
        job.instep(f"run --workers 1 --dir {stray.disk} -- {sys.executable} {job.folder}/other.py")
    before = {path: path.read_bytes() for path in sizes(stray.disk / "pieces")}
    job.need(lambda: before or job.control, "the other job to save something")
    start([stray, *job.coordinators, *others])
    if not job.control:
        job.await_exit("D62", [stray], "its start on another job's directory", any_code=True)
        after = {path: path.read_bytes() for path in sizes(stray.disk / "pieces")}
        job.expect("D62", stray.process.poll() and after == before, "another job's directory was taken or changed")
    job.is_whole("D62", "a host was started on another job's directory", others)


def keep_amid_faults(job):
    """An evaluator runs `instep keep` all through a campaign. Each step that it prints must be there at the end."""
    printed, is_over = set(), threading.Event()

    def keep_asking():
        while not is_over.wait(4):
            saved = job.step()
            if (answer := job.instep("keep --timeout 20")).returncode == 0:
                step = int(answer.stdout)
                job.expect("D232", step >= saved, f"step {saved} had a receipt, and `instep keep` then printed {step}")
                job.note("path", name=ASKED)
                printed.add(step)
                job.export(f"--step {step}")

    (thread := threading.Thread(target=keep_asking, daemon=True)).start()
    job.campaign(now() + 150)
    is_over.set()
    thread.join()
    for step in sorted(printed):
        exported = job.export_at_rest(flags=f"--step {step}")
        job.expect("D232", exported == step or step <= job.kept_after, f"`instep keep` printed {step}, which exports {exported}")


def stop_amid_faults(job):
    """The job is stopped and resumed amid faults. In between it loses its leader or its ledger, and hosts are started."""
    pick, control = job.chance.choice, job.coordinators + job.etcd
    job.begin(awkward=True)
    meanwhile = [
        lambda: job.killed([job.leader()]),
        lambda: job.killed(control, "empty" if job.store else "same"),
        lambda: job.killed(control + job.hosts, "empty" if job.store else "same"),
        lambda: job.paused([job.leader()]),
    ]
    for make_fault in job.chance.sample(meanwhile, len(meanwhile)):
        victims, since = pick([[job.leader()], [pick(job.hosts)]]), now()
        with unless_control(job, pick([job.killed, job.paused])(victims)) as text:
            job.expect("D55 D82", job.insist("stop"), f"`instep stop` fails during {text}", fatal=True)
        job.await_exit("D55 D22", job.hosts, f"a stop during {text}", 2 * PATIENCE_S)
        last, since = job.step("apply"), now()
        with unless_control(job, make_fault()) as text:
            time.sleep(pick([0, 2]))
        start(job.hosts)
        job.await_exit("D231", job.hosts, f"their start in a stopped job, after {text},", 2 * PATIENCE_S)
        tried = [event["step"] for event in job.newest("receipt", since) if event["step"] > last]
        job.expect("D231 D83", not tried, f"the job was stopped at step {last}, and took {tried} after {text}", fatal=True)
        with unless_control(job, pick([job.killed, job.paused])([job.leader()])) as text:
            job.expect("D231", job.insist("resume"), f"`instep resume` fails during {text}", fatal=True)
        with unless_control(job, job.killed(job.coordinators)) as text:
            pass
        start(job.hosts)
        job.is_whole("D231", f"`instep resume`, and {text}")
    job.end()


def with_versions(job):
    """Returns the version with which each host is started from now on."""
    versions = dict.fromkeys(job.hosts, "old")
    for host in job.hosts:
        host.command = lambda host: f"env VERSION={versions[host]} " + job.host_command(host).replace(
            " -- ", f" --program-version {versions[host]} -- "
        )
    return versions


def rollout_amid_faults(job):
    """Three versions in turn replace the last, with one spare machine, while the leader and other hosts are lost."""
    pick, versions, (*hosts, spare) = job.chance.choice, with_versions(job), job.hosts
    job.begin(hosts, awkward=True)
    for version in "first", "second", "third":
        job.expect("D233", job.insist(f"require --program-version {version}"), "`instep require` fails", fatal=True)
        deadline, since, old = now() + 3 * PATIENCE_S, now(), versions[hosts[0]]
        versions[spare] = version
        spare.start()
        while (left := [host for host in job.hosts if versions[host] == old]) and now() < deadline:
            for host in (host for host in left if not host.running()):
                ours = {event["by"] for event in job.every("start", since) if event["version"] == version}
                steps = sum(event["by"] in ours and not event["replayed"] for event in job.every("apply", since))
                text = f"{host} exited with {host.process.poll()} when the version {version} had taken {steps} steps"
                job.expect("D233", host.process.poll() == 0 and steps >= 9, text)
                job.note("path", name=ROLLOUT)
                versions[host], spare = version, host
                if any(versions[other] == old for other in job.hosts):
                    host.start()
            # An old host that was killed on its way out would come back as one that the job no longer needs.
            victims = [pick([job.leader(), *(host for host in job.hosts if versions[host] == version and host.running())])]
            with unless_control(job, pick([job.killed, job.paused])(victims)):
                time.sleep(pick([0.2, 1, 3]))
            time.sleep(pick([1, 3, 6]))
        job.expect("D233 B8", not left, f"{left} still had {old} {3 * PATIENCE_S} s into a rollout", fatal=True)
        spare.may_end, hosts = True, job.others(spare)
        job.is_whole("D233", f"the rollout of {version}", hosts)
        versions[spare], since = old, now()
        spare.start()
        job.await_exit("D233", [spare], "its start with a version that was replaced", any_code=True)
        job.expect("D233", not job.newest("try", since, [spare]), f"{spare} took a step with a version that was replaced")
    versions[spare] = version
    spare.start()
    job.end()


def bad_rollout(job, version):
    """A version that crashes or drifts is required, and its workers keep coming back. The old hosts must train on."""
    versions, old, new = with_versions(job), job.hosts[:3], job.hosts[3:]
    job.begin(old)
    job.expect("D234", job.insist(f"require --program-version {version}"), "`instep require` fails", fatal=True)
    versions |= dict.fromkeys(new, "old" if job.control else version)
    for victims in [], job.coordinators, old[:1], []:
        if len(new) > len(old):  # They take their first step together, as the majority.
            job.lose(new)
            job.insist(f"resize --min-workers {len(job.hosts)}")
            since = now()
            start(new)
            job.need(lambda since=since: len(job.newest("try", since, new)) >= len(new), "the new workers' first step")
            time.sleep(job.chance.choice([0, 0.1, 1]))
            job.insist("resize --min-workers 1")
        else:
            start(new)
            time.sleep(job.chance.uniform(3, 8))
        with job.killed(victims) as text:
            pass
        for host in new:
            host.may_end = True
        job.is_whole("D234", f"a rollout of a version that {version}, and {text}", old)
    job.lose(new)
    job.expect("D234", job.insist("require --program-version old"), "the old version can't be required again", fatal=True)
    versions |= dict.fromkeys(new, "old")
    start(new)
    job.end()


def one_machine(job):
    """`instep run` without `--join` is killed at its start and amid its steps, and is run again each time."""
    (machine,) = job.hosts
    store = f"--store {job.store}" if job.store else ""
    machine.enter, job.where = "", f"--dir {machine.disk}"  # Its coordinator listens on the operator's loopback.
    machine.command = lambda _: f"{INSTEP} run --workers {job.each} {job.where} {store} {job.flags} -- {job.program}"
    job.order(awkward=True)
    machine.start()
    threading.Thread(target=job.ask_for_exports, daemon=True).start()
    for _ in range(4):
        time.sleep(job.chance.uniform(0, 1.5))
        with unless_control(job, job.killed([machine])) as text:
            pass
        job.is_whole("D64", text)
        with unless_control(job, job.worker_hit(machine, signal.SIGKILL)) as text:
            time.sleep(job.chance.choice([0, 0.1, 1]))
        job.is_whole("D63", text)
    job.expect("D55 D84", job.insist("stop"), "`instep stop --dir` fails", fatal=True)
    job.await_exit("D55 D22", job.hosts, "instep stop")
    exported = job.export_at_rest()
    job.expect("D22 D52", exported == job.step(), f"the job was stopped at step {job.step()}, and exports {exported}")


def pytorch(job):
    """A PyTorch job loses a host, a worker and its power. It must end with the weights of one plain process."""
    import torch_worker

    def takes_steps(after):
        since, count = now(), job.settings["workers"]
        are_in = until(lambda: len(job.newest("torch_receipt", since)) >= count, 2 * PATIENCE_S)
        job.expect("D28 B8", are_in, f"not all workers took steps after {after}", fatal=True)

    job.program = f"{sys.executable} {Path(__file__).with_name('torch_worker.py')}"
    job.environment |= {"GLOO_SOCKET_IFNAME": "lo"}
    start(job.coordinators)
    job.need(lambda: job.instep("init").returncode == 0, "the job to be created")
    start(job.hosts)
    takes_steps("the start")
    for hit, victims in (job.killed, job.hosts[:1]), (job.paused, job.hosts[1:2]), (job.killed, job.nodes):
        with unless_control(job, hit(victims)) as text:
            time.sleep(2)
        takes_steps(text)
    for number in (signal.SIGKILL, signal.SIGSTOP) if job.settings.get("sharded") and not job.control else ():
        with job.worker_hit(job.chance.choice(job.hosts), number) as text:
            time.sleep(3)
        takes_steps(text)
    job.lose(job.hosts)
    last = job.settings["until"] = job.step("torch_apply") + 20
    start(job.hosts)
    job.await_exit("D22", job.hosts, "a restart for 20 steps", 2 * PATIENCE_S)

    # A step that was given up is taken again in a later epoch.
    applied = sorted(job.every("torch_apply"), key=lambda event: event["epoch"])
    samples = {event["step"]: event["samples"] for event in applied}
    batches = [samples[number] for number in range(1, last + 1)]
    used = [sample for batch in batches for sample in batch]
    job.expect("B4", len(set(used)) == len(used), "a sample is in two steps")
    if job.settings.get("additive"):
        size = torch_worker.dealing(job.settings)["global_batch"]
        is_whole = all(batch == list(range(size * index, size * index + size)) for index, batch in enumerate(batches))
        job.expect("B4 D20", is_whole, f"a step has not exactly the next {size} samples")
    ends = job.every("torch_done")
    job.expect("D21", ends and {end["outcome"] for end in ends} == {"finished"}, "not every loop has finished")
    for end in ends:
        distance = torch_worker.distance_from_plain(batches, end["weights"], job.settings.get("large", 0))
        ids = "D71 D73 D78" + " D222" * job.settings.get("sharded", False) + " D226" * job.settings.get("additive", False)
        job.expect(ids, distance < 1e-9, f"after step {last} the weights are {distance} from plain PyTorch's")


def plan():
    """Maps each job's name to its machines and its faults."""
    layouts = {
        second_run: dict(hosts=4, store="s3", flags=PATIENT),
        pytorch: dict(hosts=3, store="file"),
        recover_without_a_loss: dict(hosts=3, flags=PATIENT),
        recover_with_a_loss: dict(hosts=4, store="file", flags=PATIENT),
        old_store: dict(hosts=3, store="file", flags=PATIENT),
        old_store_in_a_blackout: dict(hosts=3, store="file", flags=PATIENT),
        store_is_dropped_and_added: dict(hosts=3, each=2, store="file"),
        full_disk: dict(hosts=4, flags=PATIENT),
        exports_amid_faults: dict(hosts=4, size=1_000_000, sent=200_000),
        another_jobs_disk: dict(hosts=3, flags=PATIENT),
        one_machine: dict(hosts=1, each=3),
        last_host_restarts_twice: dict(hosts=6, flags=PATIENT),
        kill_after_recover: dict(hosts=5, size=4_000_000, flags=PATIENT),
        last_host_gets_a_store: dict(hosts=5, size=4_000_000, flags=PATIENT),
    }
    groups = [f"--processes {processes}" for processes in (2, 1, 3, 2)]
    fleet = dict(hosts=4, standbys=True, store="s3", own_flags=groups, dealing={"batch": 6})
    shares = dict(fleet, flags="--save-every 2", dealing={"global_batch": 64, "micro_batch": 2, "additive": True})
    steering = {}
    for job, path in (keep_amid_faults, [ASKED]), (stop_amid_faults, []), (rollout_amid_faults, [ROLLOUT]):
        steering[job.__name__] = dict(fleet, takes=path), job
        steering[f"{job.__name__}_without_a_log"] = dict(shares, takes=[*path, paths.SHARES]), job
        steering[f"{job.__name__}_without_a_store"] = dict(fleet, hosts=5, store=None, takes=path), job
    for version, hosts, name in ("crashes", 5, ""), ("drifts", 5, ""), ("drifts", 9, "_as_the_majority"):
        layout = dict(hosts=hosts, store="file", own_flags=groups, dealing={"batch": 6})
        steering[f"rollout_that_{version}{name}"] = layout, lambda job, version=version: bad_rollout(job, version)
    sharded = dict(hosts=3, store="file", own_flags=["--processes 2"], sharded=True)
    return steering | {job.__name__: (layout, job) for job, layout in layouts.items()} | {
        "sharded_pytorch": (dict(sharded), pytorch),
        "sharded_pytorch_with_shares": (dict(sharded, additive=True, flags="--save-every 2"), pytorch),
        "one_machine_with_a_store": (dict(hosts=1, each=8, store="file", size=10_000_000), one_machine),
        "large_pytorch": (dict(hosts=3, each=2, store="file", large=1_500_000, flags="--save snapshots"), pytorch),
        "additive_pytorch": (dict(hosts=3, each=2, store="file", additive=True), pytorch),
        "mended_without_a_store": (dict(hosts=3, each=3, flags=PATIENT), loop_changes_state),
    }
