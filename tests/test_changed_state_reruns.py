"""The error for a loop that has changed the state stays with the job, until a host is started with `--mended`."""

import pytest

from test_changed_state import train


@pytest.mark.parametrize("saved_in", ["directory", "store"])
def test_a_run_that_is_started_again_gets_the_error_again(cluster, saved_in):
    """With a store, each run has a new directory, and so a new ledger."""
    place = {"dir": cluster.dir / "job"} if saved_in == "directory" else {"store": cluster.store()}
    for mended in (None, None, 2):
        assert cluster.host(train, 1, {"change": "number"}, mended=mended, **place).wait(100) == 3
        assert "`instep run --mended 3`" in cluster.events("refused")[-1].message
    assert [receipt.step for receipt in cluster.events("receipt")] == [1, 2, 3]

    cluster.finish(cluster.host(train, mended=3, **place))
    assert [ended.w for ended in cluster.events("ended")] == [8]


def test_a_late_joiner_gets_the_error_from_a_new_leader_and_may_join_a_mended_host(cluster):
    leader = cluster.coordinator(store=cluster.store())
    assert cluster.host(train, 1, {"change": "number"}).wait(100) == 3
    leader.kill()
    leader.start()
    assert cluster.host(train, 1, {"change": "number"}).wait(100) == 3
    assert "--mended 3" in cluster.wait_status(lambda status: status["waiting_for"], "a reason")["waiting_for"]
    assert [receipt.step for receipt in cluster.events("receipt")] == [1, 2, 3]

    cluster.operate("resize", "--min-workers", 2)
    mended = cluster.host(train, mended=3)
    cluster.wait_status(lambda status: status["members"], "the mended worker to be a member")
    cluster.finish(mended, cluster.host(train))
    assert [ended.w for ended in cluster.events("ended")] == [8, 8]
