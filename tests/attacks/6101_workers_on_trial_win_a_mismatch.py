"""Two hosts train with version v1. The operator requires v2, and starts one host with three workers of it, or with two.

In the second step that they take together, well within their trial of ten steps, the new workers submit one more
tensor. A metric that is reported now and then does that. The control's v2 submits the same tensors as v1.

Right: no old worker gets an error, and both old hosts train on. operations.md says that such a version has no
successors, and that any number of workers on trial can't outvote two other members. In the control, no worker gets an
error."""

import time

from harness import CONTROL, NotSetUp, expect, main, need, until

TRIAL = 10


def rollout(lab, workers):
    lab.new_job("--store", lab.store, "--patience", 20)
    settings = {"program": "p6101_rollout.py", "DIFFERS": int(not CONTROL), "NEW_WORKERS": workers}
    old = lab.hosts(2, "--program-version", "v1", VERSION="v1", **settings)
    need(lambda: all(len(lab.steps([host])) > TRIAL + 2 for host in old), "the old hosts to train")
    lab.operate("require", "--program-version", "v2")
    new = lab.host("new", "--program-version", "v2", workers=workers, VERSION="v2", **settings)
    lab.await_workers([new], workers)
    (lab.folder / "go").touch()

    if CONTROL:
        need(lambda: len(lab.steps([new])) > 2 * TRIAL * workers, "the new workers to train")
        return expect(not lab.notes("mismatches"), "a worker got a MismatchError")

    need(lambda: lab.notes("differs") and lab.steps([new]), "the new workers to differ")
    step = lab.notes("differs")[0]["step"]
    taken = step - min(lab.steps([new]))
    if taken >= TRIAL:
        raise NotSetUp("a new worker had passed its trial before all had joined")
    since = time.monotonic()
    until(lambda: all(host.ended() for host in old), 30)
    blamed = lab.notes("mismatches", old)
    expect(
        not blamed,
        f"{workers} workers, at most {taken} steps into their trial, made old workers fail "
        f"{len(blamed)} times, first with: "
        f"{blamed and blamed[0]['text']}. The old hosts' exit codes are {[host.poll() for host in old]}, "
        f"and the new version has since taken {max(lab.steps([new])) - step + 1} steps",
    )
    expect(not any(host.ended() for host in old), "an old host has left for a version that submits other tensors")

    def goes_on():
        return all(
            any(it["at"] > since and it["step"] > step + 3 for it in lab.notes("receipts", [host])) for host in old
        )

    expect(until(goes_on, 30), "the old hosts don't train on")


def three_against_two(lab):
    rollout(lab, 3)


def two_against_two(lab):
    rollout(lab, 2)


main(three_against_two, two_against_two)
