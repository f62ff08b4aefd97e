"""The store of a job that saves by snapshots goes away, so steps are agreed for up to a minute, and none is committed.

Today: 20 s later, `status` prints "committed step 10, 0.1 s ago". `instep_since_commit_seconds` and the page agree.

Right: that is the time since the last commit, as the line and the metric's help text say (D51, D65).

Cause: `since_commit_ms` in operator/explain.rs is taken from `timing.last_agreed`.

Control: the loop ends its steps with `commit`, so that none is agreed ahead.
"""

import time

from lib_1501 import COUNTED

from harness import CONTROL, expect, main, need


def scenario(lab):
    lab.new_job("--store", lab.store, "--save", "snapshots")
    lab.hosts(2, program=COUNTED, PACE=0.2, COMMIT="1" if CONTROL else "")
    need(lambda: lab.newest() >= 10, "ten steps")
    (lab.folder / "store").rename(lab.folder / "unmounted")
    need(lambda: lab.status().get("stored") is False, "the leader to miss the store")
    before = lab.status()["committed"]
    time.sleep(20)
    status = lab.status()
    need(lambda: status["committed"] == before, "commits to stand still", 0)
    age = status["since_commit_ms"] / 1000
    expect(age > 15, f"nothing has been committed for 20 s, and status dates the last commit to {age:.1f} s ago")


main(scenario)
