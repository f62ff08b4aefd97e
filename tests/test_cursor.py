"""Every sample is consumed once, whoever comes and goes. `chronicle.check` compares each cursor with its sums."""

import pytest

import chronicle
from chronicle import kill, marks, results, start, step_on, stop_and_check, train


def churn(cluster) -> None:
    """Loses a host in the middle of a step, then another, and takes both back. It needs `--copies 1`."""
    for host in cluster.hosts[:2]:
        host.kill()
        step_on(cluster, 3)
    for host in cluster.hosts[:2]:
        host.start()
        step_on(cluster, 3, host=host.name)


def test_with_a_batch_a_lost_workers_samples_are_owed_and_handed_out_first(cluster):
    start(cluster, args={"batch": 5}, copies=1)
    churn(cluster)
    stop_and_check(cluster)
    receipts = cluster.events("receipt")
    assert all(len(receipt.samples) == 5 for receipt in receipts)
    assert any(receipt.cursor[1] for receipt in receipts)
    assert receipts[-1].cursor[1] == []


@pytest.mark.parametrize("global_batch", [1, 4, 13])
def test_a_global_batch_is_exact_whatever_the_membership(cluster, global_batch):
    start(cluster, args={"global_batch": global_batch}, copies=1)
    churn(cluster)
    stop_and_check(cluster)
    assert {count for count, _, _ in results(cluster.events("applied"))} == {global_batch}
    assert {2, 4, 6} <= {receipt.members for receipt in cluster.events("receipt")}


@pytest.mark.parametrize("pace", [{"batch": 3}, {"global_batch": 11}], ids=["batch", "global_batch"])
def test_finite_samples_end_the_job_with_each_consumed_once(cluster, pace):
    start(cluster, args={"samples": 5003, "compute_s": 0.2} | pace, copies=1)
    churn(cluster)
    kill(*cluster.coordinators, *cluster.hosts)
    chronicle.restart(*cluster.coordinators, *cluster.hosts)
    cluster.flag("hurry")
    cluster.finish()
    chronicle.check(cluster)
    tallies = results(cluster.events("applied"))
    assert all(count > 0 for count, _, _ in tallies)
    assert [sum(tally[part] for tally in tallies) for part in (0, 1)] == [5003, marks(range(5003)).sum()]


def test_fewer_samples_than_workers_take_one_step(cluster):
    cluster.run(train, hosts=2, workers=2, args={"batch": 1, "samples": 3})
    chronicle.check(cluster)
    assert sorted(receipt.samples for receipt in cluster.events("receipt")) == [[0], [1], [2]]
    assert [(end.outcome, end.step) for end in cluster.events("ended")] == [("finished", 1)] * 4


def test_a_job_whose_samples_are_used_up_does_nothing_more_until_it_is_given_more(cluster):
    directory = cluster.dir / "job"
    for samples, steps in [(20, 4), (20, 4), (30, 6)]:
        cluster.finish(cluster.host(train, 2, {"global_batch": 5, "samples": samples}, dir=directory))
        assert cluster.events("ended")[-1].step == steps
    chronicle.check(cluster)
