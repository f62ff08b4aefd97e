"""An operator sees what a step waits for, and steers the job with `resize`, `evict` and `stop`."""

import contextlib
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import instep
from harness import await_flag, flagged, host_name, local_rank, log, wait_until
from harness.cluster import INSTEP
from harness.obstacles import Valve, frozen_thread


def train():
    """Counts its steps in its state. On a flag, the first worker of host-1 dawdles between its two tensors."""
    state = {"count": np.zeros(1, np.int64)}

    def apply(update):
        state["count"] += update["early"]

    with instep.join(state, apply, batch=1) as job:
        log("joined", worker=job.worker, slot=local_rank())
        for step in job.steps():
            time.sleep(0.02)
            step.submit("early", np.ones(1, np.int64))
            if flagged("dawdle") and (host_name(), local_rank()) == ("host-1", 0):
                await_flag("go")
            step.submit("late", np.ones(4096, np.float32))
            if receipt := step.commit():
                assert state["count"][0] == receipt.step
        log("ended", worker=job.worker, applied=job.applied)


def start(cluster, hosts=2, workers=2, **options):
    cluster.coordinator(**{"patience": 600} | options)
    started = [cluster.host(train, workers) for _ in range(hosts)]
    goes_on(cluster, members=hosts * workers)
    return started


def goes_on(cluster, members):
    return cluster.wait_committed(cluster.wait_members(members)["committed"] + 3)


def operate(cluster, verb, *arguments, succeeds=True):
    result = cluster.command(verb, "--join", cluster.addresses(), *arguments)
    assert result.returncode == (0 if succeeds else 1), result.stderr
    return result.stdout if succeeds else result.stderr


def stuck_on(cluster, pattern):
    """Waits until status blames this, and checks that the screen says the same and that no step is committed."""
    status = cluster.wait_status(lambda status: re.search(pattern, status["waiting_for"] or ""), pattern, timeout=20)
    assert re.search(f"^waiting for +.*{pattern}", operate(cluster, "status"), re.MULTILINE)
    assert cluster.status()["committed"] == status["committed"]
    return status


def test_status_names_the_rank_that_computes_and_the_tensor_that_it_owes(cluster):
    start(cluster)
    (dawdler,) = cluster.events("joined", host="host-1", slot=0)
    rank = cluster.status()["members"].index(dawdler.worker)
    cluster.flag("dawdle")
    stuck_on(cluster, rf'the compute of rank {rank} \(host-1, pid {dawdler.pid}\).*tensor "late"')
    assert re.search(r"workers\nhost-1 .* 1 computing, 1 waiting\nhost-0 .* 2 waiting\n", operate(cluster, "status"))
    cluster.flag("go")
    assert goes_on(cluster, 4)["waiting_for"] is None


def test_status_names_a_silent_host(cluster):
    _, paused = start(cluster)
    paused.pause()
    stuck_on(cluster, "a sign of life from host-1")
    paused.resume()
    goes_on(cluster, 4)


def test_status_names_the_network(cluster):
    cluster.coordinator(patience=600)
    with contextlib.ExitStack() as stack:
        valves = []
        for _ in range(2):
            listen = cluster.free_address()
            advertised = listen.replace(".1:", ".254:")
            valves.append(stack.enter_context(contextlib.closing(Valve(advertised, to=listen))))
            cluster.host(train, listen=listen, advertise=advertised.rpartition(":")[0])
        goes_on(cluster, 2)
        for valve in valves:
            valve.flowing.clear()
        stuck_on(cluster, "the network, at host-")
        for valve in valves:
            valve.flowing.set()
        goes_on(cluster, 2)


def test_status_names_a_disk_that_hangs(cluster):
    _, host = start(cluster)
    with frozen_thread(host.pid, "instep-log"):
        stuck_on(cluster, "the disk of host-1$")
    goes_on(cluster, 4)


def test_status_names_the_store(cluster):
    start(cluster, store=cluster.store())
    assert "the loss of every host" in cluster.status()["survives"]
    (cluster.dir / "store").rename(cluster.dir / "unmounted")
    stuck_on(cluster, "the store file://.*/store: .*(No such file|doesn't exist).*`instep store --accept-data-loss`")
    (cluster.dir / "unmounted").rename(cluster.dir / "store")
    goes_on(cluster, 4)


def test_status_names_the_store_that_holds_up_the_first_snapshot(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=2)
    cluster.host(train)
    stuck_on(cluster, "workers: 0 of at least 2 are members, 1 ")
    (cluster.dir / "store").rename(cluster.dir / "unmounted")
    cluster.host(train)
    stuck_on(cluster, "the first snapshot, .*the store")
    assert not (cluster.dir / "store").exists(), "a host without the share made a store of its own"
    (cluster.dir / "unmounted").rename(cluster.dir / "store")
    goes_on(cluster, 2)


def test_status_names_the_ledger(cluster):
    start(cluster, etcd=cluster.etcd())
    for member in cluster.etcd_members[:2]:
        member.pause()
    stuck_on(cluster, "the ledger, .*etcd")
    for member in cluster.etcd_members[:2]:
        member.resume()
    goes_on(cluster, 4)


def test_status_says_how_many_disks_may_be_lost_as_hosts_come_and_go(cluster):
    hosts = start(cluster, hosts=5, workers=1)
    one, none = "loss of 1 disk", "but not the loss of a disk"
    for members, survives in [(5, "loss of 2 disk"), (4, one), (3, one), (2, none), (1, none)]:
        for host in hosts[members:]:
            host.kill()
        cluster.wait_members(members)
        cluster.wait_status(lambda status, survives=survives: survives in status["survives"], survives)
    assert re.search(r"why\n\d+ +\d+ +1 +host-1 is gone\n\d+ +\d+ +2 +host-2 is gone\n", operate(cluster, "status"))


def test_status_says_what_is_missing_when_the_only_disk_is_lost(cluster):
    (host,) = start(cluster, hosts=1)
    host.kill()
    shutil.rmtree(host.dir)
    host.start()
    cluster.wait_status(lambda status: status["data_lost"], "the loss to be known")
    assert re.search("^MISSING +a host or a store that holds", operate(cluster, "status"), re.MULTILINE)


def test_resize_makes_spares_takes_them_back_and_holds_the_job(cluster):
    start(cluster)
    operate(cluster, "resize", "--max-workers", 1)
    status = goes_on(cluster, 1)
    assert status["epochs"][-1]["reason"] == "an operator changed the limits; 3 became spares"
    cluster.wait_status(lambda status: len(status["learners"]) == 3, "three spares")
    operate(cluster, "resize", "--max-workers", 8)
    goes_on(cluster, 4)

    operate(cluster, "resize", "--min-workers", 5)
    stuck_on(cluster, "workers: 4 of at least 5")
    cluster.host(train)
    goes_on(cluster, 5)
    assert not cluster.events("ended")


def test_a_resize_is_in_the_ledger_and_outlives_its_coordinator(cluster):
    start(cluster)
    operate(cluster, "resize", "--max-workers", 3)
    goes_on(cluster, 3)
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    cluster.wait_status(lambda status: status["steps"], "a step under the new leader")
    assert goes_on(cluster, 3)["max_workers"] == 3


def insisting(cluster, verb, *arguments):
    """Starts a command that no commit is coming for, and gives the leader time to take it."""
    cluster.flag("dawdle")
    stuck_on(cluster, "the compute of rank")
    command = cluster.spawn(verb, [INSTEP, verb, "--join", cluster.addresses(), *map(str, arguments)])
    time.sleep(0.7)
    return command


def test_a_resize_is_asked_again_of_a_coordinator_that_restarts(cluster):
    start(cluster)
    resize = insisting(cluster, "resize", "--max-workers", 3)
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    cluster.finish(resize)
    assert cluster.status()["max_workers"] == 3


def test_a_stop_is_asked_again_of_the_standby_that_takes_over(cluster):
    etcd = cluster.etcd(1)
    cluster.coordinator(etcd=etcd, patience=600)
    start(cluster, etcd=etcd)
    leader = cluster.leader()
    stop = insisting(cluster, "stop")
    leader.kill()
    wait_until(lambda: "the job is stopped" in stop.output(), "the stop to be in the ledger")
    assert sum("an operator stopped" in note["reason"] for note in cluster.status()["epochs"]) == 1
    cluster.flag("go")
    cluster.finish(stop)
    status = cluster.status()
    assert status["snapshot"] == status["committed"]
    cluster.finish()


def test_a_change_that_the_ledger_does_not_take_is_no_success(cluster):
    start(cluster, etcd=cluster.etcd(1))
    cluster.etcd_members[0].pause()
    said = operate(cluster, "resize", "--max-workers", 3, "--timeout", 1, succeeds=False)
    assert "isn't known to be in the ledger" in said


def test_two_resizes_in_one_step_each_change_their_own_limit(cluster):
    start(cluster)
    # No commit comes, so each change waits for two seconds, and the other arrives meanwhile.
    cluster.flag("dawdle")
    stuck_on(cluster, "the compute of rank")
    for least, most in (2, 7), (3, 6):
        flags = [("--min-workers", least), ("--max-workers", most)]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda flag: operate(cluster, "resize", *flag), flags))
        status = cluster.status()
        assert (status["min_workers"], status["max_workers"]) == (least, most)


def test_nonsense_is_refused_and_changes_nothing(cluster):
    start(cluster, min_workers=4)
    epoch = cluster.status()["epoch"]
    assert "at least 4 and at most 2" in operate(cluster, "resize", "--max-workers", 2, succeeds=False)
    assert "at least 0" in operate(cluster, "resize", "--min-workers", 0, succeeds=False)
    assert 'no worker or host is called "host-9"' in operate(cluster, "evict", "host-9", succeeds=False)
    assert goes_on(cluster, 4)["epoch"] == epoch


def test_an_evicted_worker_or_host_ends_cleanly_and_stays_out(cluster):
    _, evicted = start(cluster)
    worker = cluster.events("joined", host="host-0")[0].worker
    operate(cluster, "evict", worker)
    cluster.wait_events("ended", worker=worker)
    assert worker not in goes_on(cluster, 3)["members"]

    assert "2 worker(s) leave" in operate(cluster, "evict", "host-1")
    cluster.finish(evicted)
    status = goes_on(cluster, 1)
    assert all("an operator evicted host-" in note["reason"] for note in status["epochs"][-2:])


def test_a_scheduler_can_tell_an_evicted_host_from_one_whose_job_has_ended(cluster):
    cluster.coordinator(store=cluster.store(), patience=600)
    codes = {"exit_code_on_notice": 75, "exit_code_on_eviction": 76}
    stays, evicted = (cluster.host(train, 2, **codes) for _ in range(2))
    goes_on(cluster, 4)
    operate(cluster, "evict", "host-1")
    assert evicted.wait() == 76
    operate(cluster, "evict", cluster.events("joined", host="host-0")[0].worker)
    goes_on(cluster, 1)
    operate(cluster, "stop")
    cluster.finish(stays)


def test_an_evicted_host_with_the_last_copy_does_not_exit_with_0(cluster):
    (host,) = start(cluster, hosts=1)
    operate(cluster, "evict", "host-0")
    assert host.wait(120) == 1 and "keep this disk" in host.output()


def train_with_a_late_worker():
    if local_rank() == 1:
        await_flag("imported")
    train()


def test_an_evicted_host_leaves_although_one_of_its_workers_was_still_starting(cluster):
    start(cluster, hosts=1)
    evicted = cluster.host(train_with_a_late_worker, 2)
    goes_on(cluster, 3)
    assert "1 worker(s) leave" in operate(cluster, "evict", "host-1")
    cluster.flag("imported")
    cluster.finish(evicted)
    goes_on(cluster, 2)


def test_evicting_a_worker_that_hangs_frees_the_step(cluster):
    start(cluster)
    cluster.flag("dawdle")
    stuck_on(cluster, "the compute of rank")
    # With this much patience, no commit is coming for the proposal to ride on.
    operate(cluster, "evict", cluster.events("joined", host="host-1", slot=0)[0].worker)
    goes_on(cluster, 3)


def test_stop_ends_every_worker_at_one_step_with_a_final_snapshot(cluster):
    hosts = start(cluster)
    operate(cluster, "stop")
    cluster.finish()
    status = cluster.status()
    assert [ended.applied for ended in cluster.events("ended")] == [status["committed"]] * 4
    assert status["stopped"] and not status["finished"] and status["snapshot"] == status["committed"]
    assert "the job was stopped" in operate(cluster, "status")

    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    cluster.operate("resume")
    for host in hosts:
        host.start()
    cluster.wait_committed(status["committed"] + 3)


def test_a_job_whose_store_is_gone_goes_on_once_an_operator_gives_it_up(cluster):
    start(cluster, store=cluster.store())
    (cluster.dir / "store").rename(cluster.dir / "unmounted")
    stuck = stuck_on(cluster, "the store")
    (old,) = cluster.coordinators
    old.kill()
    without_store = cluster.coordinator(listen=old.address, dir=old.dir, patience=600)
    stuck_on(cluster, "a coordinator with the job's store")
    refused = cluster.attempt("store", "--none", "--accept-data-loss")
    assert refused.returncode == 1 and "Start it with --store" in refused.stderr
    without_store.kill()
    old.start()
    stuck_on(cluster, "the store")
    cluster.operate("store", "--none", "--accept-data-loss")
    assert "any crash or power loss" in cluster.wait_committed(stuck["committed"] + 3)["survives"]


def test_a_job_on_one_machine_is_found_by_its_directory_and_goes_on_after_a_stop(cluster):
    host = cluster.host(train, workers=2)
    for runs in 1, 2:
        wait_until(lambda: "steps/s" in cluster.command("status", "--dir", host.dir).stdout, "a step")
        assert cluster.command("stop", "--dir", host.dir).returncode == 0
        cluster.finish(host)
        if runs == 1:
            host.start()
    first, _, second, _ = (ended.applied for ended in cluster.events("ended"))
    assert second > first > 0


def test_a_standby_sends_the_operator_on_to_the_leader(cluster):
    etcd = cluster.etcd(1)
    cluster.coordinator(etcd=etcd)
    start(cluster, etcd=etcd)
    (standby,) = set(cluster.coordinators) - {cluster.leader()}
    assert cluster.command("evict", "--join", standby.address, "host-1").returncode == 0
    goes_on(cluster, 2)
