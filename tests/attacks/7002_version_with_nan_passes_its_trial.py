"""Three hosts train with version v1. The operator requires v2, and starts three hosts of it. All of v2's gradients are
NaN.

Right: the job is not handed to a version that can't take one finite step. No old host leaves, and the job trains again.
operations.md lets old hosts train on if a version fails in its first steps. The control's v2 is sound, and takes over.
"""

import time

from harness import CONTROL, expect, main, need, until

PROGRAM, TRIAL = "p7002_rollout.py", 10


def rollout(lab, old_hosts, new_hosts):
    lab.new_job("--store", lab.store)
    old = lab.hosts(old_hosts, "--program-version", "v1", program=PROGRAM)
    need(lambda: all(len(lab.notes("trained", [host])) > 2 * TRIAL for host in old), "the old hosts to train")
    lab.operate("require", "--program-version", "v2")
    settings = {"program": PROGRAM, "NAN": int(not CONTROL)}
    new = [lab.host(f"new{number}", "--program-version", "v2", **settings) for number in range(new_hosts)]
    need(lambda: lab.notes("submits", new), "the new version to take part")
    until(lambda: all(host.ended() for host in old) or all(host.ended() for host in new), 35)

    since, left = time.monotonic(), [host.name for host in old if host.ended()]
    trains = until(lambda: sum(note["at"] > since for note in lab.notes("trained")) >= TRIAL, 25)
    skipped = len({note["step"] for note in lab.notes("skipped")})
    expect(
        trains and (CONTROL or not left),
        f"{len(left)} of {old_hosts} old hosts left for a version without one finite step, and the job "
        f"{'trains' if trains else 'no longer trains'}; {skipped} steps were skipped; "
        f"the exit codes are {[host.poll() for host in old]} and, of the new hosts, {[host.poll() for host in new]}",
    )


def three_new_hosts(lab):
    rollout(lab, 3, 3)


def one_new_host(lab):
    rollout(lab, 3, 1)


main(three_new_hosts, one_new_host)
