"""A name that is submitted twice in one step gives an error, and never the result of its first submission."""

import pytest

import instep
from harness import log


def repeat(collective):
    calls = {
        "sum": lambda step, value: step.submit("loss", value, "sum").wait(),
        "broadcast": lambda step, value: step.broadcast("loss", value).wait(),
        "all_gather": lambda step, value: step.all_gather("loss", value).wait(),
        "barrier": lambda step, _: step.barrier(),
    }
    with instep.join({"count": 0}, lambda _: None, batch=1) as job:
        step = next(job.steps())
        calls[collective](step, 1.0)
        try:
            calls[collective](step, 10.0)
            log("second", answer="a result")
        except instep.MismatchError as error:
            log("second", answer=error.kind)


@pytest.mark.parametrize("collective", ["sum", "broadcast", "all_gather", "barrier"])
def test_a_wait_for_a_second_submission_raises(cluster, collective):
    cluster.finish(cluster.host(repeat, 1, {"collective": collective}))
    assert [second.answer for second in cluster.events("second")] == ["twice"]
