"""Nothing waits for ever for a worker that is stuck in its first step, and a slow first step harms nobody."""

import time

import chronicle
from chronicle import kill, restart
from harness import host_name
from scenario import advance, assert_goes_on, await_workers, start_host, start_hosts


def test_after_a_blackout_the_healthy_workers_go_on_without_a_stuck_one(cluster):
    """All are newcomers. The healthy ones have a short timeout, so they may also fail and come back as learners."""
    coordinator = cluster.coordinator()
    hosts = start_hosts(cluster, 3, workers=2, args={"timeout": 10}, restarts=100)
    advance(cluster, hosts, 20)
    kill(coordinator, *hosts)

    restart(*hosts)
    stuck = start_host(cluster, args={"timeout": 10, "stuck": True})
    await_workers(cluster, [*hosts, stuck], workers=7)
    coordinator.start()
    assert_goes_on(cluster, 90)
    chronicle.step_on(cluster, members=6)


def test_learners_take_over_a_new_job_whose_only_member_is_stuck(cluster):
    cluster.coordinator()
    start_host(cluster, args={"stuck": True})
    (stuck,) = cluster.wait_events("offered")
    start_hosts(cluster, 2)
    assert_goes_on(cluster)
    assert stuck.worker not in cluster.status()["members"]


def compile_and_train(seconds):
    """Compiles once, in the first step that it is offered, for as long as `seconds` says for its host."""
    delays = [seconds[host_name()]]
    chronicle.train(until=20, on_step=lambda _: time.sleep(delays.pop() if delays else 0))


def test_a_first_step_that_is_slow_for_everyone_removes_nobody(cluster):
    """The last worker is later than the least grace, and the job could go on without it."""
    args = {"seconds": {"host-0": 6, "host-1": 6, "host-2": 13}}
    cluster.coordinator(min_workers=3)
    for _ in range(3):
        cluster.host(compile_and_train, args=args)
    cluster.wait_events("offered", 3)
    cluster.operate("resize", "--min-workers", 1)
    cluster.finish()
    assert {receipt.members for receipt in cluster.events("receipt")} == {3}
    chronicle.check(cluster)


def test_a_learner_that_arrives_during_a_slow_first_step_does_not_displace_the_member(cluster):
    args = {"seconds": {"host-0": 9, "host-1": 9}}
    cluster.coordinator()
    cluster.host(compile_and_train, args=args)
    cluster.wait_events("offered")
    cluster.host(compile_and_train, args=args)
    cluster.finish()
    assert cluster.events("receipt", step=1, host="host-0")
    chronicle.check(cluster)
