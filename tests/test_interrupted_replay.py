"""A signal that arrives while `apply` replays a step ends the worker, and says nothing about that step."""

import functools
import inspect
import os
import signal
import sys
import threading

import pytest

import instep
from harness import log


class Preempted(Exception):
    pass


def raise_preempted(number, frame):
    raise Preempted


def exit_without_arguments(number, frame):
    del number, frame
    sys.exit(143)


def exit_with(code, *arguments):
    del arguments
    sys.exit(code)


def exit_without_any(*arguments):
    del arguments
    sys.exit(143)


class Exiting:
    def __call__(self, number, frame):
        del number, frame
        sys.exit(143)


def exit_once(number, frame):
    signal.signal(number, signal.SIG_DFL)
    del number, frame
    sys.exit(143)


def exit_with_a_name(number, frame):
    number = signal.Signals(number).name
    sys.exit(number)


HANDLERS = {
    "exit": lambda *_: sys.exit(143),
    "raise": raise_preempted,
    "delete": exit_without_arguments,
    "delete_all": exit_without_any,
    "partial": functools.partial(exit_with, 143),
    "object": Exiting(),
    "once": exit_once,
    "name": exit_with_a_name,
}


def count(until, dies_at=None, handler=None, exits_in_apply=False):
    """Any replay stays in step 4."""
    state = {"count": 0}
    if handler:
        signal.signal(signal.SIGTERM, HANDLERS[handler])

    def apply(update):
        if update.replayed and update.step == 4:
            if exits_in_apply:
                sys.exit("the loss is not finite")
            log("replaying")
            while True:
                threading.Event().wait(0.1)
        state["count"] += 1

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until):
            if step.number == dies_at:
                os._exit(1)
            step.commit()
    log("ended")


def crash_after_six_steps(cluster):
    cluster.coordinator(store=cluster.store())
    assert cluster.host(count, 1, {"until": 10, "dies_at": 7}).wait() == 1


def interrupt_two_replays(cluster, until, handler):
    crash_after_six_steps(cluster)
    host = cluster.host(count, 2, {"until": until, "handler": handler})
    for replay in cluster.wait_events("replaying", 2):
        os.kill(replay.pid, signal.SIGTERM if handler else signal.SIGINT)
    return host.wait()


@pytest.mark.parametrize("handler", [None, *HANDLERS])
def test_an_interrupted_replay_is_no_reason_to_give_steps_up(cluster, handler):
    assert interrupt_two_replays(cluster, 10, handler) == 1
    assert "would go on after step 6" in cluster.operate("recover")
    assert not cluster.status()["data_lost"]


@pytest.mark.parametrize("handler", [None, "exit"])
def test_an_interrupt_is_not_swallowed_in_a_step_beyond_the_end_of_the_loop(cluster, handler):
    assert interrupt_two_replays(cluster, 2, handler) == 1
    assert not cluster.events("ended")


def test_an_apply_that_exits_by_itself_has_failed(cluster):
    crash_after_six_steps(cluster)
    assert cluster.host(count, 2, {"until": 10, "exits_in_apply": True}).wait() == 1
    assert "Committed steps 4 to 6 would be lost" in cluster.operate("recover")


def fail_at(frame):
    raise ValueError(f"the loss is not finite in line {frame.f_lineno}")


def replay_and_fail(is_interrupted):
    """`apply` gives any error the step's number, as a wrapper does that reports it."""

    def apply(update):
        try:
            if update.step == 4:
                signal.raise_signal(signal.SIGTERM) if is_interrupted else fail_at(inspect.currentframe())
        except Exception as error:
            raise RuntimeError(f"step {update.step} has failed") if is_interrupted else error from None
        state["count"] += 1

    state = {"count": 0}
    signal.signal(signal.SIGTERM, raise_preempted)
    with instep.join(state, apply, batch=1) as job:
        list(job.steps(10))


@pytest.mark.parametrize(("is_interrupted", "verdict"), [(True, "would go on after step 6"), (False, "would be lost")])
def test_a_wrapped_interrupt_is_one_and_a_function_that_takes_a_frame_is_no_handler(cluster, is_interrupted, verdict):
    crash_after_six_steps(cluster)
    assert cluster.host(replay_and_fail, 2, {"is_interrupted": is_interrupted}).wait() == 1
    assert verdict in cluster.operate("recover")


def replay_after_ctrl_c(is_interrupted):
    """The program joins while it handles an earlier Ctrl-C. Its handler of SIGTERM looks the signal up."""

    def handle(number, frame):
        number = signal.Signals(number)
        raise Preempted(number.name)

    def apply(update):
        if update.step == 4:
            signal.raise_signal(signal.SIGTERM) if is_interrupted else fail_at(inspect.currentframe())
        state["count"] += 1

    state = {"count": 0}
    signal.signal(signal.SIGTERM, handle)
    try:
        raise LookupError if is_interrupted else KeyboardInterrupt
    except (KeyboardInterrupt, LookupError):
        with instep.join(state, apply, batch=1) as job:
            list(job.steps(10))


@pytest.mark.parametrize(("is_interrupted", "verdict"), [(True, "would go on after step 6"), (False, "would be lost")])
def test_a_handler_may_look_its_signal_up_and_an_earlier_interrupt_is_none(cluster, is_interrupted, verdict):
    crash_after_six_steps(cluster)
    assert cluster.host(replay_after_ctrl_c, 2, {"is_interrupted": is_interrupted}).wait() == 1
    assert verdict in cluster.operate("recover")
