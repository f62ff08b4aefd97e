"""Sums at the edge of their types, and names at the edge of their hashes: the result is right, or there is an error."""

import ml_dtypes
import numpy as np
import pytest

import instep
from harness import local_rank, log


def count_tokens(dtype, waits):
    """The sum fits in the first steps, for long enough that the job follows a plan, and then it doesn't."""
    large = np.iinfo(dtype).max // 3

    def apply(update):
        log("applied", step=update.step, tokens=int(update["tokens"][1]))

    with instep.join({}, apply, batch=1) as job:
        has_failed = False
        for step in job.steps(until=12):
            step.submit("w", np.ones(3))
            tokens = step.submit(
                "tokens", np.array([1, large if step.number == 12 and not has_failed else 5], dtype), "sum"
            )
            try:
                if waits:
                    assert tokens.wait()[1] == 20
                step.advance()
            except instep.MismatchError as error:
                has_failed = True
                log("error", step=error.step, kind=error.kind, tensor=error.tensor, ranks=error.ranks)


@pytest.mark.parametrize(("dtype", "waits"), [("int32", True), ("int64", False)])
def test_an_integer_sum_that_does_not_fit_is_an_error_on_every_member(cluster, dtype, waits):
    cluster.run(count_tokens, args={"dtype": dtype, "waits": waits})
    errors = [(event.step, event.kind, event.tensor, event.ranks) for event in cluster.events("error")]
    assert errors == [(12, "overflow", "tokens", [0, 1, 2, 3])] * 4
    assert {event.tokens for event in cluster.events("applied")} == {20}


def average_the_least_floats():
    with instep.join({}, id, batch=8) as job:
        for step in job.steps(until=1):
            for dtype in (ml_dtypes.bfloat16, np.float32, np.float64):
                least = np.array([ml_dtypes.finfo(dtype).min], dtype)
                for op in ("mean", "sample_mean"):
                    assert step.submit(f"{op} {least.dtype}", least, op).wait() == least
            step.advance()


def test_the_mean_of_the_least_float_is_that_float(cluster):
    cluster.run(average_the_least_floats)


def submit_under_colliding_names():
    """As float64 sums without an axis, the two have signatures with the same 64-bit XXH3."""
    name = ["opmphomkejjlfogl", "hjnicfkalcngpfla"][local_rank()]
    with instep.join({}, lambda update: log("applied"), batch=1) as job:
        step = next(job.steps())
        step.submit(name, 1.0, "sum")
        try:
            step.advance()
        except instep.MismatchError as error:
            log("error", kind=error.kind)


def test_two_names_with_one_short_hash_are_not_summed(cluster):
    cluster.run(submit_under_colliding_names, hosts=1)
    assert [event.kind for event in cluster.events("error")] == ["name"] * 2
    assert not cluster.events("applied")


def sum_terms_that_cancel():
    """Each element has the negative term on another rank, so one of them overflows in any order of summation."""
    greatest = np.finfo(np.float32).max
    with instep.join({}, lambda update: None, batch=1) as job:
        for step in job.steps(until=1):
            terms = np.full(3, greatest, np.float32)
            terms[step.membership.rank] = -greatest
            try:
                log("summed", is_right=bool((step.submit("total", terms, "sum").wait() == greatest).all()))
            except instep.MismatchError as error:
                log("summed", is_right=error.tensor == "total")
                return
            step.commit()


def test_a_float_sum_that_fits_its_type_is_finite_or_an_error(cluster):
    cluster.run(sum_terms_that_cancel, hosts=1, workers=3)
    assert [event.is_right for event in cluster.events("summed")] == [True] * 3
