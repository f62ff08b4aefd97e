"""The last step of `samples` may be short, and still gives a sample to every worker that takes part in it."""

import pytest

import instep
from harness import await_flag, log


def consume(**pace):
    state = {"samples": 0}

    def apply(update):
        state["samples"] += int(update["samples"])

    with instep.join(state, apply, **pace) as job:
        for step in job.steps():
            log("offered", worker=job.worker, step=step.number, samples=step.samples, next=job.upcoming(1)[0])
            step.submit("samples", len(step.samples), "sum")
            if receipt := step.commit():
                log("receipt", step=receipt.step, samples=receipt.samples)
    log("ended", outcome=job.outcome, samples=state["samples"])


@pytest.mark.parametrize("pace", [{"batch": 8}, {"global_batch": 32}], ids=["batch", "global_batch"])
@pytest.mark.parametrize(("samples", "last"), [(102, [1, 1, 2, 2]), (98, [1, 1]), (97, [1])])
def test_a_short_last_step_is_shared_evenly_and_surplus_members_sit_it_out(cluster, pace, samples, last):
    cluster.coordinator(min_workers=4)
    cluster.finish(*(cluster.host(consume, 2, {"samples": samples} | pace) for _ in range(2)))
    receipts = cluster.events("receipt")
    assert sorted(sample for receipt in receipts for sample in receipt.samples) == list(range(samples))
    assert sorted(len(receipt.samples) for receipt in receipts if receipt.step == 4) == last
    assert all(offer.samples for offer in cluster.events("offered"))
    assert [(end.outcome, end.samples) for end in cluster.events("ended")] == [("finished", samples)] * 4


def test_upcoming_predicts_a_short_last_step(cluster):
    cluster.finish(cluster.host(consume, 4, {"batch": 8, "samples": 102}))
    predicted = {offer.worker: offer.next for offer in cluster.events("offered", step=3)}
    assert predicted == {offer.worker: offer.samples for offer in cluster.events("offered", step=4)}


def evaluate_at_the_end(stays_aside):
    with instep.join({}, lambda update: None, batch=1, samples=12) as job:
        for step in job.steps():
            receipt = step.commit()
            if receipt and (stays_aside or receipt.cursor.next == 12):
                with job.aside():
                    log("aside" if stays_aside else "evaluated")
                    await_flag("never" if stays_aside else "go")


def test_the_last_sample_finishes_a_job_without_members_although_a_worker_is_still_aside(cluster):
    cluster.coordinator(store=cluster.store())
    cluster.host(evaluate_at_the_end, 1, {"stays_aside": True})
    cluster.wait_events("aside")
    last = cluster.host(evaluate_at_the_end, 1, {"stays_aside": False})
    cluster.wait_events("evaluated")
    cluster.wait_members(0)
    cluster.flag("go")
    cluster.finish(last)
    assert cluster.status()["finished"]
