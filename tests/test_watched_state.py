"""A result is write-protected in place of being hashed at once. A program that writes to it must not notice."""

import mmap
import os
import sys

import numpy as np
import pytest

import instep
from harness import log, wait_until

ELEMENTS = 4 << 20


def is_protected(array):
    with open("/proc/self/pagemap", "rb") as pages:
        pages.seek(array[ELEMENTS // 2 :].ctypes.data // os.sysconf("SC_PAGESIZE") * 8)
        return bool(int.from_bytes(pages.read(8), sys.byteorder) >> 57 & 1)


def borrow(way):
    """Four members. After some steps, the loop has other weights for a while."""
    state = {"w": np.zeros(ELEMENTS, np.float32)}
    protected = []

    def apply(update):
        assert not is_protected(state["w"])
        state["w"] += 1

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=12):
            if not step.advance():
                continue
            protected.append(is_protected(state["w"]))
            if step.number % 4:
                continue
            kept = state["w"].copy()
            if way == "in place":
                state["w"][:] = 0
            elif way == "system call":
                with open("/dev/zero", "rb", buffering=0) as zeros:
                    assert zeros.readinto(state["w"]) > 0
            else:
                state["w"] = np.zeros(ELEMENTS, np.float32)
            assert state["w"][0] == 0
            state["w"][:] = kept
            if step.number == 8:
                log("flushed", is_confirmed=job.flush())
    log("ended", is_right=bool((state["w"] == 12).all()), was_protected=any(protected))


def drift_in_one_process(after):
    """Four groups of two. One element of one follower differs after step 6 or 7, so once outside its group's share."""
    state = {"w": np.zeros(ELEMENTS, np.float32)}

    def apply(update):
        state["w"] += 1
        if update.step == after and is_culprit:
            state["w"][-1] = 0

    with instep.join(state, apply, batch=1) as job:
        is_culprit = os.environ["LOCAL_RANK"] == "1"
        for step in job.steps(until=12):
            step.advance()
            if step.number == after:
                log("flushed", is_confirmed=job.flush(), group=int(os.environ["LOCAL_RANK"]) // 2)


def may_protect():
    kernel = tuple(int(number) for number in os.uname().release.split("-")[0].split(".")[:2])
    return kernel >= (6, 7) and os.access("/dev/userfaultfd", os.R_OK)


@pytest.mark.parametrize("way", ["in place", "system call", "another array"])
def test_a_loop_may_borrow_a_state_that_is_watched(cluster, way):
    host = cluster.host(borrow, 4, {"way": way}, dir=cluster.dir / "job", min_workers=4, restarts=0, patience=60)
    cluster.finish(host)
    assert [each.is_confirmed for each in cluster.events("flushed")] == [True] * 4
    assert [each.is_right for each in cluster.events("ended")] == [True] * 4
    assert all(each.was_protected for each in cluster.events("ended")) or not may_protect()


def discard_a_page():
    memory = mmap.mmap(-1, 4 * ELEMENTS, mmap.MAP_PRIVATE)
    state = {"w": np.frombuffer(memory, np.float32)}

    def apply(update):
        state["w"] += 1

    with instep.join(state, apply, batch=1) as job:
        log("joined")
        for step in job.steps(until=12):
            if step.advance() and step.number == 3:
                memory.madvise(mmap.MADV_DONTNEED, 2 * ELEMENTS, mmap.PAGESIZE)
    log("ended")


def test_workers_that_discard_a_page_of_the_state_are_not_restarted_without_that_change(cluster):
    cluster.coordinator(min_workers=4, patience=600, store=cluster.store())
    hosts = [cluster.host(discard_a_page, restarts=3) for _ in range(4)]
    assert [host.wait() for host in hosts] == [3] * 4
    assert len(cluster.events("joined")) == 4 and not cluster.events("ended")


@pytest.mark.parametrize("way", ["in place", "another array"])
def test_every_process_of_a_group_watches_its_state_and_may_borrow_it(cluster, way):
    options = {"processes": 2, "min_workers": 4, "restarts": 0, "patience": 60}
    cluster.finish(cluster.host(borrow, 4, {"way": way}, dir=cluster.dir / "job", **options))
    assert [each.is_confirmed for each in cluster.events("flushed")] == [True] * 8
    assert [each.is_right for each in cluster.events("ended")] == [True] * 8
    assert all(each.was_protected for each in cluster.events("ended")) or not may_protect()


@pytest.mark.parametrize("after", [6, 7])
def test_a_flush_confirms_no_group_in_which_one_process_has_drifted(cluster, after):
    options = {"processes": 2, "min_workers": 4, "restarts": 0, "patience": 60}
    host = cluster.host(drift_in_one_process, 4, {"after": after}, dir=cluster.dir / "job", **options)
    wait_until(lambda: 'the states of processes 0 and 1 of this worker differ in "w"' in host.output(), "the error")
    assert not cluster.events("flushed", group=0, is_confirmed=True)
