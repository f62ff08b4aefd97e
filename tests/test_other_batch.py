"""A worker that counts samples otherwise than the job, as with a stale `global_batch`, never takes the job over."""

import instep
from harness import await_flag, log


def train(global_batch, evaluates=False):
    def apply(update):
        log("applied", samples=int(update["samples"]))

    with instep.join({}, apply, global_batch=global_batch) as job:
        for step in job.steps():
            step.submit("samples", len(step.samples), "sum")
            if step.commit() and step.number == 5 and evaluates:
                with job.aside():
                    log("aside")
                    await_flag("go")


def wait_until_kept_out(cluster):
    def is_decided(status):
        return "host-1 has another `global_batch`" in (status["waiting_for"] or "") or status["committed"] > 5

    assert cluster.wait_status(is_decided, "a word on the other host")["committed"] <= 5


def test_not_while_every_member_is_aside(cluster):
    cluster.coordinator(store=cluster.store())
    sound = cluster.host(train, 1, {"global_batch": 8, "evaluates": True})
    cluster.wait_events("aside")
    stale = cluster.host(train, 1, {"global_batch": 2})
    wait_until_kept_out(cluster)
    cluster.flag("go")
    assert stale.wait() != 0 and "counts samples by" in stale.output()
    cluster.operate("stop")
    cluster.finish(sound)
    assert {event.samples for event in cluster.events("applied")} == {8}


def test_status_names_its_host_if_the_job_waits_for_workers(cluster):
    cluster.coordinator(store=cluster.store(), min_workers=2)
    cluster.host(train, 1, {"global_batch": 8})
    cluster.host(train, 1, {"global_batch": 2})
    cluster.wait_status(lambda status: "has another `global_batch`" in (status["waiting_for"] or ""), "the reason")
