"""`step.advance()`: steps run ahead of their receipts, and are given up only when nobody can save them."""

import contextlib
import os
import signal
from collections import defaultdict
from unittest import mock

import pytest

import chronicle
import instep
from chronicle import kill, stop_and_check
from harness import await_flag, flagged, host_name, local_rank, log, wait_until
from harness.obstacles import SURVIVE_FULL_DISKS, fill_disk
from instep._replica import Replica
from scenario import assert_waits_for, lose, newest, with_store

# Gated workers stop before the step after this one until the flag "go", so that saving can be blocked at a known step.
GATE = 20
# A step that gated workers reach while nothing can be saved.
AHEAD = 30
WARNING = "the job has given up"


def worker(gated=False, at_ahead=None, mixed=False, **options):
    """`at_ahead` is what it does after step `AHEAD`. `mixed`: each worker uses `commit` for steps of its own."""
    restore = Replica.restore

    def logged_restore(*arguments):
        log("loaded")
        restore(*arguments)

    def on_step(step):
        if gated and step.number > GATE:
            await_flag("go")

    def advances(step) -> bool:
        turn = 2 * int(host_name()[-1]) + local_rank()
        commits = mixed and (step.number % 7 == turn or (turn == 0 and flagged("always")))
        log("ending", step=step.number, commits=commits)
        return not commits

    def after_step(job):
        if job.applied != AHEAD:
            return
        if at_ahead == "flush":
            is_saved = job.flush()
            log("rested", is_saved=is_saved, committed=job.committed)
        elif at_ahead == "aside":
            with job.aside():
                log("rested", is_saved=True, committed=job.committed)
        elif at_ahead == "exit":
            raise SystemExit

    hooks = {"on_step": on_step, "advances": advances, "after_step": after_step}
    with mock.patch.object(Replica, "restore", logged_restore):
        chronicle.train(**{"size": 4, "compute_s": 0.02} | hooks | options)


def start(cluster, hosts=2, workers=2, args=None, **options):
    """A job whose first step has all its workers, and which may shrink later. Options are the coordinator's."""
    cluster.coordinator(min_workers=hosts * workers, **options)
    wrapper = () if "store" in options else SURVIVE_FULL_DISKS
    return [cluster.host(worker, workers, args, wrapper=wrapper) for _ in range(hosts)]


def allow_shrinking(cluster) -> None:
    assert cluster.attempt("resize", "--min-workers", 1).returncode == 0


def slow_store(cluster) -> dict:
    return with_store(cluster) | {"store": f"{cluster.store()}?delay_ms=200"}


@contextlib.contextmanager
def outage(cluster):
    """Nothing can be saved: the store is away, or if the job has none, every disk is full."""
    store, away = cluster.dir / "store", cluster.dir / "unmounted"
    if store.exists():
        store.rename(away)
        yield
        away.rename(store)
        return
    for host in cluster.hosts:
        fill_disk(host, True)
    yield
    for host in cluster.hosts:
        if host.running:
            fill_disk(host, False)


@contextlib.contextmanager
def steps_pending(cluster, workers=4):
    """Gated workers have applied the steps up to `AHEAD`, and none after `GATE` can be saved until the block ends."""
    cluster.wait_committed(GATE)
    with outage(cluster):
        cluster.flag("go")
        cluster.wait_events("applied", workers, step=AHEAD)
        yield
        assert newest(cluster) <= GATE


def steps_by_pid(events) -> dict[int, list[int]]:
    steps = defaultdict(list)
    for event in events:
        steps[event.pid].append(event.step)
    return steps


def check_receipts(cluster) -> None:
    """A worker that ended its loop has had the receipt of each step that it took part in: in order, and once."""
    receipts = steps_by_pid(cluster.events("receipt"))
    took_part = steps_by_pid(cluster.events("applied", replayed=False))
    ended = {event.pid for event in cluster.events("ended")}
    for pid in receipts.keys() | took_part.keys():
        assert receipts[pid] == took_part[pid][: None if pid in ended else len(receipts[pid])]
    for receipt in cluster.events("receipt"):
        assert receipt.step <= min(receipt.applied, receipt.committed)
        assert receipt.digest == receipt.applied_digest, "the state is not that after step `job.applied`"
    assert all(event.committed >= event.step for event in cluster.events("ended"))


def assert_nobody_reloaded(cluster) -> None:
    """The load at joining is each worker's only one."""
    loads = [event.pid for event in cluster.events("loaded")]
    assert len(loads) == len(set(loads))
    assert not any(WARNING in host.output() for host in cluster.hosts)


def test_steps_do_not_wait_for_a_slow_store(cluster):
    start(cluster, args={"until": 100}, **slow_store(cluster))
    cluster.finish()
    chronicle.check(cluster)
    check_receipts(cluster)
    leads = sorted(receipt.applied - receipt.step for receipt in cluster.events("receipt"))
    assert len(leads) == 400 and leads[200] >= 2, "most receipts came while later steps were applied already"
    assert {(event.outcome, event.committed) for event in cluster.events("ended")} == {("finished", 100)}


@pytest.mark.parametrize("compute_s", [0.02, 0], ids=["full in time", "full of small steps"])
def test_the_window_stops_steps_during_an_outage_and_status_says_why(cluster, compute_s):
    start(cluster, hosts=2, workers=1, args={"gated": True, "compute_s": compute_s}, **with_store(cluster))
    with steps_pending(cluster, workers=2):
        cluster.wait_status(lambda status: status["since_step_ms"] > 2000, "steps to stop", timeout=30)
        status = assert_waits_for(cluster, "the store")
        assert status["committed"] == GATE and AHEAD <= status["agreed"] <= GATE + 1024
        assert max(event.step for event in cluster.events("applied")) == status["agreed"]
        wait_until(lambda: "the job is waiting for the store" in cluster.hosts[0].output(), "a worker to say why")
    cluster.wait_committed(status["agreed"] + 5)
    stop_and_check(cluster)
    check_receipts(cluster)
    assert_nobody_reloaded(cluster)
    assert {event.outcome for event in cluster.events("ended")} == {"stopped"}


@pytest.mark.parametrize("call", ["flush", "aside", "exit", "until"])
def test_a_call_that_flushes_returns_only_after_the_last_receipt(cluster, call):
    args = {"until": AHEAD} if call == "until" else {"until": AHEAD + 5, "at_ahead": call}
    hosts = start(cluster, args={"gated": True} | args, **with_store(cluster))
    with steps_pending(cluster):
        assert_waits_for(cluster, "the store")
        assert not cluster.events("rested") and not cluster.events("ended")
        assert [len(host.children()) for host in hosts] == [2, 2]
    cluster.finish()
    chronicle.check_so_far(cluster)
    check_receipts(cluster)
    assert_nobody_reloaded(cluster)
    last_receipts = {event.pid: event.time for event in cluster.events("receipt", step=AHEAD)}
    rested = cluster.events("rested")
    assert (len(last_receipts), len(rested)) == (4, 4 if call in ("flush", "aside") else 0)
    assert all(
        event.is_saved and event.committed >= AHEAD and event.time > last_receipts[event.pid] for event in rested
    )


@pytest.mark.parametrize("who", ["a worker", "a host", "every host"])
def test_workers_with_notice_leave_the_steps_at_once_and_the_loop_after_their_receipts(cluster, who):
    hosts = start(cluster, args={"gated": True}, **with_store(cluster))
    with steps_pending(cluster):
        allow_shrinking(cluster)
        leaving = {"a worker": hosts[0].children()[:1], "a host": hosts[0].children()}.get(who)
        leaving = leaving or hosts[0].children() + hosts[1].children()
        if who == "a worker":
            os.kill(leaving[0], signal.SIGTERM)
        for host in hosts[: len(leaving) // 2]:
            host.terminate()
        if who == "every host":
            cluster.wait_status(lambda status: status["since_step_ms"] > 1000, "steps to stop")
        else:
            cluster.wait_members(4 - len(leaving))
        assert not cluster.events("ended")
    preempted = cluster.wait_events("ended", len(leaving), outcome="preempted")
    assert sorted(event.pid for event in preempted) == sorted(leaving)
    if who == "every host":
        cluster.finish()
        cluster.host(worker)
    chronicle.step_on(cluster)
    stop_and_check(cluster)
    check_receipts(cluster)
    assert_nobody_reloaded(cluster)


@pytest.mark.parametrize("store", [True, False], ids=["store", "disks"])
def test_workers_may_mix_advance_and_commit(cluster, store):
    start(cluster, args={"mixed": True}, **slow_store(cluster) if store else {})
    cluster.wait_committed(15)
    cluster.flag("always")
    chronicle.step_on(cluster)
    stop_and_check(cluster)
    check_receipts(cluster)
    commits = {(event.pid, event.step) for event in cluster.events("ending", commits=True)}
    receipts = [receipt for receipt in cluster.events("receipt") if (receipt.pid, receipt.step) in commits]
    assert len({receipt.pid for receipt in receipts}) == 4
    assert all(receipt.applied == receipt.step for receipt in receipts), "`commit` returned before its receipt"


def test_commit_applies_nothing_that_is_not_saved_even_if_the_others_advance(cluster):
    start(cluster, args={"gated": True, "mixed": True}, **with_store(cluster))
    cluster.wait_committed(GATE)
    with outage(cluster):
        cluster.flag("go")
        assert_waits_for(cluster, "the store")
        waiting = {event.pid for event in cluster.events("ending", commits=True, step=GATE + 1)}
        assert waiting and not waiting & {event.pid for event in cluster.events("applied", step=GATE + 1)}
    chronicle.step_on(cluster)
    stop_and_check(cluster)
    check_receipts(cluster)


@pytest.mark.parametrize("store", [True, False], ids=["store", "disks"])
@pytest.mark.parametrize("lost", ["worker", "host", "silent host", "leader", "leader and host", "ledger"])
def test_a_loss_with_steps_pending_makes_no_survivor_reload_and_costs_no_receipt(cluster, lost, store):
    hosts = start(cluster, hosts=3, args={"gated": True}, **with_store(cluster) if store else {})
    coordinator, victim = cluster.coordinators[0], hosts[0]
    with steps_pending(cluster, workers=6):
        allow_shrinking(cluster)
        if lost == "worker":
            os.kill(victim.children()[0], signal.SIGKILL)
        elif lost == "silent host":
            victim.pause()
        else:
            kill(*{"host": [victim], "leader and host": [coordinator, victim]}.get(lost, [coordinator]))
        if lost == "ledger":
            lose(coordinator)
        if coordinator.running:
            cluster.wait_members(5 if lost == "worker" else 4)
    if not coordinator.running:
        coordinator.command[coordinator.command.index("--min-workers") + 1] = "1"
        coordinator.start()
    survivors = {"worker": 5, "leader": 6, "ledger": 6}.get(lost, 4)
    cluster.wait_events("receipt", survivors, step=AHEAD)
    chronicle.step_on(cluster, members=survivors)
    stop_and_check(cluster, *hosts[1:])
    check_receipts(cluster)
    assert_nobody_reloaded(cluster)


@pytest.mark.parametrize("others", [False, True], ids=["nobody else", "others, within the patience"])
def test_nothing_is_given_up_if_the_paused_hosts_return_before_others_take_over(cluster, others):
    old = start(cluster, args={"gated": True}, patience=60 if others else None, **with_store(cluster))
    with steps_pending(cluster):
        allow_shrinking(cluster)
        for host in old:
            host.pause()
    if others:
        cluster.wait_events("joined", host=cluster.host(worker).name)
    cluster.wait_status(lambda status: status["since_step_ms"] > 4000, "longer than a takeover needs")
    for host in old:
        host.resume()
    chronicle.step_on(cluster, AHEAD, members=4 + others)
    stop_and_check(cluster)
    check_receipts(cluster)
    assert not any(WARNING in host.output() for host in old)


def forget_given_up_steps(cluster, pids: set[int]) -> None:
    """Leaves the record of the job's one chain, by dropping what these workers did after `GATE` and before a reload."""
    reloaded = {event.pid: event.time for event in cluster.events("loaded") if event.pid in pids}
    cluster.forget(
        lambda event: (
            event.event in ("offered", "applied") and event.step > GATE and event.time < reloaded.get(event.pid, 0)
        )
    )


@pytest.mark.parametrize("waiting_in", ["advance", "flush", "the end of the loop"])
def test_steps_are_given_up_if_every_host_that_has_them_is_away_while_others_take_over(cluster, waiting_in):
    until = AHEAD if waiting_in == "the end of the loop" else None
    args = {"gated": True, "until": until, "at_ahead": "flush" if waiting_in == "flush" else None}
    old = start(cluster, args=args, **with_store(cluster))
    with steps_pending(cluster):
        allow_shrinking(cluster)
        for host in old:
            host.pause()
    pids = {pid for host in old for pid in host.children()}
    new = cluster.host(worker, args={"until": GATE + 3})
    cluster.finish(new)
    assert [receipt.step for receipt in cluster.events("receipt", host=new.name)] == [GATE + 1, GATE + 2, GATE + 3]

    if until is None:
        # The job has finished, and would tell these workers so, unless somebody has started it again.
        cluster.host(worker)
        chronicle.step_on(cluster)
    for host in old:
        host.resume()
    if until is None:
        chronicle.step_on(cluster, members=5)
        assert cluster.attempt("stop").returncode == 0
    cluster.finish()

    assert all(host.output().count(WARNING) == 2 for host in old)
    assert all(len(cluster.events("loaded", pid=pid)) == 2 for pid in pids)
    forget_given_up_steps(cluster, pids)
    chronicle.check(cluster)
    check_receipts(cluster)
    if waiting_in == "flush":
        assert [cluster.events("rested", pid=pid)[0].is_saved for pid in pids] == [False] * 4
    if until is not None:
        assert cluster.events("offered", step=GATE + 4)[0].pid in pids
        assert {event.pid for event in cluster.events("ended", step=AHEAD, outcome="finished")} == pids


def test_the_job_resumes_from_the_store_alone_when_all_is_destroyed_right_after_a_receipt(cluster):
    options = slow_store(cluster)
    hosts = start(cluster, **options)
    for _ in range(2):
        chronicle.step_on(cluster, 30)
        kill(cluster.coordinators[-1], *hosts)
        lose(cluster.coordinators[-1], *hosts)
        reported = max(receipt.committed for receipt in cluster.events("receipt"))
        cluster.coordinator(listen=cluster.coordinators[0].address, **options)
        hosts = [cluster.host(worker, 2)]
        resumed = min(offer.step for offer in cluster.wait_events("offered", host=hosts[0].name))
        assert resumed > reported
        cluster.forget(
            lambda event, resumed=resumed, host=hosts[0].name: (
                event.event in ("offered", "applied") and event.step >= resumed and event.host != host
            )
        )
    chronicle.step_on(cluster)
    stop_and_check(cluster, *hosts)
    check_receipts(cluster)


@pytest.mark.parametrize("store", [True, False], ids=["store", "disks"])
def test_workers_join_a_job_that_is_always_ahead_of_its_commits(cluster, store):
    start(cluster, hosts=1, **slow_store(cluster) if store else {})
    for members in 4, 6:
        chronicle.step_on(cluster, 20)
        cluster.host(worker, 2)
        chronicle.step_on(cluster, members=members)
    stop_and_check(cluster)
    check_receipts(cluster)
    assert cluster.events("applied", replayed=True)
    assert not any(WARNING in host.output() for host in cluster.hosts)


def test_on_commit_gets_each_receipt_once_and_may_read_the_job():
    state, seen, resizes = {"count": 0}, [], []

    def on_commit(receipt):
        assert receipt.members == [job.worker] and receipt.step <= job.committed <= job.applied == state["count"]
        with pytest.raises(instep.UsageError, match="on_commit" if receipt.step < 10 else "on_commit|left"):
            job.flush()
        seen.append(receipt.step)

    def apply(update):
        state["count"] += 1

    def on_resize(receipt):
        resizes.append((receipt.step, len(job.upcoming(1))))

    with instep.join(state, apply, batch=1, on_commit=on_commit, on_resize=on_resize) as job:
        for step in job.steps(until=9):
            assert job.outcome is None
            assert step.advance() is True if step.number % 3 else step.commit().step == seen[-1]
            with pytest.raises(instep.UsageError, match="over"):
                step.advance()
        assert (seen, job.outcome) == (list(range(1, 10)), "finished")
        step = next(job.steps())
        step.abort()
        assert (step.advance(), type(step.refusal), job.outcome) == (False, instep.Refused, None)
        assert next(job.steps()).advance()
    assert (seen, resizes[0], job.committed) == (list(range(1, 11)), (1, 1), 10)


@pytest.mark.parametrize("call", ["advance", "commit", "flush", "steps", "close"])
def test_what_on_commit_raises_comes_out_of_the_call_and_costs_no_other_receipt(call):
    error, seen = ZeroDivisionError("mine"), []

    def on_commit(receipt):
        seen.append(receipt.step)
        if receipt.step == 2:
            raise error

    def run():
        for step in job.steps(until=None if call == "advance" else 2):
            step.commit() if call == "commit" else step.advance()
            if step.number == 2 and call in ("flush", "close"):
                getattr(job, call)()

    with instep.join({}, lambda update: None, batch=1, on_commit=on_commit) as job:
        with pytest.raises(ZeroDivisionError) as caught:
            run()
        assert caught.value is error
        if call != "close":
            for step in job.steps(until=job.applied + 2):
                step.advance()
    assert seen == list(range(1, job.applied + 1))
