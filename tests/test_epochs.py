"""Members are lost in mid-step. What survivors submitted is carried or refused, and never mixed across epochs."""

import time

import pytest

import exact_sums
import instep
from harness import CORES, flagged, host_name, log, wait_until


def hold_a_step(sees, batch):
    """Once the flag `hold` is up, host-2 submits one tensor of two and waits to be killed."""
    state = {"hold": False}

    def apply(update):
        state["hold"] = bool(update["hold"])
        log("applied", step=update.step, count=int(update["count"]))

    with instep.join(state, apply, **batch, on_resize=lambda receipt: log("resized", size=len(receipt.members))) as job:
        for step in job.steps():
            log("offered", step=step.number, samples=step.samples)
            try:
                count = step.submit("count", 1, "sum")
                if sees == "membership":
                    assert step.membership.members
                elif sees in ("result", "refusal"):
                    count.wait()
                if state["hold"] and not flagged("killed"):
                    log("holding", step=step.number)
                    time.sleep(600 if host_name() == "host-2" else 0)
                hold = step.submit("hold", int(flagged("hold") and not flagged("killed")), "min")
                if sees == "refusal":
                    hold.wait()
            except instep.Refused:
                log("refused", step=step.number, by="wait")
                continue
            if not step.commit():
                log("refused", step=step.number, by="commit")


@pytest.mark.parametrize(
    ("sees", "batch", "refused_by"),
    [
        ("nothing", {"batch": 2}, None),
        ("membership", {"batch": 2}, "commit"),
        ("result", {"batch": 2}, "commit"),
        ("refusal", {"batch": 2}, "wait"),
        ("nothing", {"global_batch": 6}, "commit"),
    ],
    ids=["carried", "saw the membership", "saw a result", "waiting", "samples changed"],
)
def test_a_survivors_step_is_carried_only_if_it_saw_nothing_and_keeps_its_samples(cluster, sees, batch, refused_by):
    cluster.coordinator(patience=60)
    hosts = [cluster.host(hold_a_step, 1, {"sees": sees, "batch": batch}) for _ in range(3)]
    cluster.wait_events("resized", 3, size=3)
    cluster.flag("hold")
    number = cluster.wait_events("holding", 3)[0].step
    epoch = cluster.status()["epoch"]
    cluster.flag("killed")
    hosts[2].kill()

    assert [event.count for event in cluster.wait_events("applied", 2, step=number)] == [2, 2]
    assert cluster.status()["epoch"] == epoch + 1
    for host in hosts[:2]:
        refusals = [event.by for event in cluster.events("refused", host=host.name, step=number)]
        offers = [event.samples for event in cluster.events("offered", host=host.name, step=number)]
        assert refusals == ([refused_by] if refused_by else [])
        assert len(offers) == 1 + len(refusals)
        assert (offers[0] == offers[-1]) == ("batch" in batch)
        wait_until(lambda host=host: cluster.events("resized", host=host.name)[-1].size == 2, "on_resize")


@pytest.mark.alone
@pytest.mark.parametrize("tie", [False, True], ids=["carried", "refused"])
def test_64_workers_with_400_shuffled_tensors_lose_workers_and_hosts_in_mid_step(cluster, tie):
    cluster.coordinator()
    args = {"tensors": 400, "compute_s": max(0.2, 2 / CORES), "tie": tie}
    hosts = [cluster.host(exact_sums.train, 8, args, restarts=int(index == 1)) for index in range(8)]
    cluster.wait_members(64, timeout=200)

    def strike(host, victim):
        cluster.wait_committed(cluster.status()["committed"] + 3)
        exact_sums.order(cluster, "kill", host, victim)

    strike(hosts[1], 3)
    strike(hosts[7], "host")
    strike(hosts[6], 0)
    strike(hosts[6], 5)
    strike(hosts[5], "host")
    # Two hosts of eight are gone, one has lost two workers, and the one that may restart a worker has done so.
    cluster.wait_members(46, timeout=120)
    cluster.wait_committed(cluster.status()["committed"] + 3)
    cluster.flag("stop")
    cluster.finish(*hosts[:5])

    receipts = exact_sums.check(cluster)
    assert max(len(receipt.members) for receipt in receipts.values()) == 64
    for fault in cluster.events("fault"):
        assert fault.worker not in receipts[fault.step].members
        assert not tie or cluster.events("refused", step=fault.step)
    tied = {(event.worker, event.step): event.epoch for event in cluster.events("tied")}
    assert not tie or all(tied[event.worker, event.step] == event.epoch for event in cluster.events("receipt"))
