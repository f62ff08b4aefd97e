"""After a first try that has ended before step 1, a fleet goes on from its saved state only with the same program."""

import os
import random
import signal
import sys

import pytest

import instep
from harness import INSTEP, await_flag, first_to, local_rank, log
from harness.cluster import command_for


def train(rate=None, others_rate=None, trouble=None, once=False, waits=False, until=3):
    """Without a `rate`, each process draws its own."""
    state = {"rate": (local_rank() and others_rate) or rate or random.randrange(1 << 40), "sum": 0}

    def apply(update):
        state["sum"] += state["rate"]

    log("started")
    with instep.join(state, apply, batch=1) as job:
        log("joined", rate=state["rate"])
        if waits:
            await_flag("go")
        for step in job.steps(until):
            if trouble and (not once or first_to("trouble")):
                if trouble == "killed":
                    os.kill(os.getpid(), signal.SIGKILL)
                if trouble == "exits":
                    sys.exit(0)
                raise MemoryError
            step.commit()
    log("ended", sum=state["sum"])


def sums(cluster):
    return [end.sum for end in cluster.events("ended")]


def is_refused(host):
    return host.wait() != 0 and "StateMismatch" in host.output() and "`instep run --mended 0`" in host.output()


@pytest.mark.parametrize("has_store", [False, True], ids=["no store", "store"])
def test_the_mended_program_is_refused_in_join_by_a_new_leader_too_until_the_operator_decides(cluster, has_store):
    leader = cluster.coordinator(min_workers=4, store=cluster.store() if has_store else None)

    def start(args, **options):
        return [cluster.host(train, 2, args, dir=cluster.dir / name, **options) for name in ("a", "b")]

    first = start({"rate": 10, "trouble": "fails", "waits": True})
    cluster.wait_events("joined", 4)
    cluster.flag("go")
    # The workers that are too few to be offered a step are stopped by hand.
    cluster.wait_status(lambda _: any("MemoryError" in host.output() for host in first), "a failure")
    cluster.wait_status(lambda _: "a worker has failed before step 1" in leader.output(), "its entry")
    for host in first:
        host.terminate()
        host.wait()
    leader.kill()
    leader.start()

    # Only the state of the worker with `LOCAL_RANK` 0 counts.
    assert all([is_refused(host) for host in start({"rate": 1, "others_rate": 10})])
    assert len(cluster.events("joined")) == 4
    cluster.finish(*start({"rate": 1}, mended=0))
    assert sums(cluster) == [30] * 4


def test_a_program_with_the_same_initial_state_needs_no_flag(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=2)
    first = cluster.host(train, 2, {"rate": 10, "trouble": "fails"})
    cluster.wait_status(lambda _: "failed with" in first.output(), "a failure")
    first.terminate()
    first.wait()
    cluster.finish(cluster.host(train, 2, {"rate": 10, "others_rate": 7}))
    assert sums(cluster) == [30, 30]


def test_nor_does_a_restart_within_one_run(cluster):
    cluster.coordinator()
    cluster.finish(cluster.host(train, 1, {"trouble": "fails", "once": True}, restarts=1))
    assert sums(cluster) == [3 * cluster.events("joined")[0].rate]


@pytest.mark.parametrize("restarts", [0, 1])
def test_another_state_is_refused_after_a_first_try_whose_worker_was_killed(cluster, restarts):
    cluster.coordinator(store=cluster.store())
    assert cluster.host(train, 1, {"rate": 10, "trouble": "killed"}, restarts=restarts).wait() != 0
    assert is_refused(cluster.host(train))
    assert sums(cluster) == []


@pytest.mark.parametrize("is_seeded", [False, True])
@pytest.mark.parametrize("how", ["kill", "terminate"])
def test_the_state_of_a_first_host_that_is_preempted_is_kept(cluster, how, is_seeded):
    cluster.coordinator(store=cluster.store())
    first = cluster.host(train, 1, {"rate": 10, "waits": True})
    cluster.wait_events("joined")
    getattr(first, how)()
    cluster.flag("go")
    first.wait()
    if is_seeded:
        cluster.finish(cluster.host(train, 1, {"rate": 10}))
    else:
        assert is_refused(cluster.host(train))
        cluster.finish(cluster.host(train, mended=0))
    assert sums(cluster)[-1] == 30


def start_an_agent(cluster):
    """Returns a function that starts a worker, which attaches to it."""
    cluster.coordinator(store=cluster.store())
    socket = str(cluster.dir / "agent")
    flags = ["--attach", socket, "--workers", "1", "--dir", f"{socket}.dir", "--listen", "127.0.0.1"]
    cluster.spawn("agent", [INSTEP, "run", *flags, "--join", cluster.addresses()])
    env = {"INSTEP_AGENT": socket, "LOCAL_RANK": "0"}
    return lambda name, **args: cluster.spawn(name, command_for(train, args), env)


def preempt_the_worker_alone(cluster):
    """A scheduler's notice may reach a worker before its host, or only the worker."""
    pid = cluster.wait_events("joined")[0].pid
    cluster.operate("resize", "--min-workers", 2)
    os.kill(pid, signal.SIGTERM)
    cluster.flag("go")


def test_so_is_that_of_one_whose_worker_alone_has_had_the_notice(cluster):
    cluster.coordinator(store=cluster.store())
    first = cluster.host(train, 1, {"rate": 10, "waits": True})
    preempt_the_worker_alone(cluster)
    cluster.finish(first)
    assert is_refused(cluster.host(train, 2))
    cluster.finish(cluster.host(train, 2, mended=0))
    assert sums(cluster) == [0, 30, 30]


def test_also_if_that_worker_had_attached(cluster):
    attach = start_an_agent(cluster)
    first = attach("first", rate=10, waits=True)
    preempt_the_worker_alone(cluster)
    assert first.wait() == 0
    assert is_refused(attach("other"))
    assert [worker.wait() for worker in [attach("second", rate=10), attach("third", rate=10)]] == [0, 0]
    assert sums(cluster) == [0, 30, 30]


def test_one_faulty_host_stops_neither_a_host_of_the_same_try_nor_a_later_one(cluster):
    cluster.coordinator(store=cluster.store())
    sound = cluster.host(train, 1, {"rate": 10, "waits": True})
    cluster.wait_events("joined")
    assert cluster.host(train, 1, {"trouble": "fails"}).wait() != 0
    cluster.operate("resize", "--min-workers", 2)
    later = cluster.host(train)
    cluster.wait_events("started", 3)
    cluster.flag("go")
    cluster.finish(sound, later)
    assert sums(cluster) == [30, 30]


def test_a_mended_program_does_not_train_from_the_state_of_a_first_try_that_hung(cluster):
    cluster.coordinator(store=cluster.store())
    first = cluster.host(train, 1, {"rate": 10, "waits": True})
    cluster.wait_events("joined")
    os.kill(first.pid, signal.SIGINT)
    first.wait()
    cluster.host(train, 1, {"rate": 1}).wait()
    assert sums(cluster) in ([3], [])


def test_nor_from_that_of_one_that_exited_with_0(cluster):
    cluster.coordinator(store=cluster.store())
    assert cluster.host(train, 1, {"rate": 10, "trouble": "exits"}).wait() == 0
    assert is_refused(cluster.host(train, 1, {"rate": 1}))


@pytest.mark.parametrize("has_store", [False, True], ids=["no store", "store"])
def test_nor_from_that_of_one_that_an_operator_has_stopped(cluster, has_store):
    leader = cluster.coordinator(store=cluster.store() if has_store else None)
    first = cluster.host(train, 1, {"rate": 10, "waits": True})
    cluster.wait_events("joined")
    cluster.operate("stop")
    cluster.flag("go")
    cluster.finish(first)
    leader.kill()
    leader.start()
    cluster.operate("resume")
    assert is_refused(cluster.host(train, 1, {"rate": 1}, dir=first.dir))


@pytest.mark.parametrize("trouble", ["fails", "killed"])
def test_nor_from_that_of_one_that_had_attached_to_the_same_agent(cluster, trouble):
    cluster.coordinator(store=cluster.store())
    socket = str(cluster.dir / "agent")
    flags = ["--attach", socket, "--workers", "1", "--dir", f"{socket}.dir", "--listen", "127.0.0.1"]
    cluster.spawn("agent", [INSTEP, "run", *flags, "--join", cluster.addresses()])

    def attach(name, **args):
        return cluster.spawn(name, command_for(train, args), {"INSTEP_AGENT": socket, "LOCAL_RANK": "0"})

    assert attach("first", rate=10, trouble=trouble).wait() != 0
    assert is_refused(attach("mended", rate=1))
    assert attach("unchanged", rate=10).wait() == 0
    assert sums(cluster) == [30]


def test_a_state_that_a_loop_without_steps_has_saved_needs_no_flag_after_a_failed_try(cluster):
    cluster.coordinator(store=cluster.store())
    cluster.finish(cluster.host(train, 1, {"rate": 10, "until": 0}))
    assert cluster.host(train, 1, {"trouble": "fails"}).wait() != 0
    cluster.finish(cluster.host(train))
    assert sums(cluster) == [0, 30]


@pytest.mark.parametrize("how", ["kill", "terminate"])
def test_a_first_try_that_is_ended_like_a_preempted_one_is_not_trained_from(cluster, how):
    cluster.coordinator(store=cluster.store())
    first = cluster.host(train, 1, {"rate": 10, "waits": True, "trouble": "exits"})
    cluster.wait_events("joined")
    getattr(first, how)()
    cluster.wait_status(lambda _: not first.running or "got notice" in first.output(), "the signal")
    cluster.flag("go")
    first.wait()
    cluster.host(train, 1, {"rate": 1}).wait()
    assert 30 not in sums(cluster)


def test_a_host_that_has_run_beside_the_first_needs_no_flag_once_that_is_lost(cluster):
    cluster.coordinator(store=cluster.store())
    first = cluster.host(train, 1, {"rate": 10, "waits": True})
    cluster.wait_events("joined")
    cluster.operate("resize", "--min-workers", 3)
    second = cluster.host(train)
    cluster.wait_events("joined", 2)
    first.kill()
    cluster.finish(second, cluster.host(train, 2))
    assert sums(cluster) == [30, 30, 30]
