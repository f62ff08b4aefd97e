"""The coordinator is restarted at the start of a `job.evaluate`, whose two shares take 66 s and 69 s.

`job.evaluate` removes nobody for taking long, and coordinators may be restarted freely. So both workers are members of
the steps after the evaluation, as they are in the control, which leaves the restart out."""

import time

from harness import CONTROL, expect, kill, main, need


def scenario(lab):
    coordinator = lab.new_job("--store", lab.store, "--min-workers", 2)
    for name, seconds in ("h0", 66), ("h1", 69):
        lab.host(name, program="p6202_worker.py", SHARE=seconds)
    need(lambda: len(lab.notes("shares")) == 2, "the evaluation to begin")
    lab.operate("resize", "--min-workers", "1")
    if not CONTROL:
        kill(coordinator)
        lab.coordinator("--store", lab.store, "--min-workers", 2)
    need(lambda: any(note["step"] > 25 for note in lab.notes("applied")), "the steps after the evaluation", 160)
    time.sleep(1)
    status = lab.status()
    shares = [(note["host"], note["items"]) for note in lab.notes("shares")]
    expect(
        len(status["members"]) == 2 and not status["removals"],
        f"a healthy member was removed: {status['epochs'][-1]['reason']}. The shares that were computed: {shares}",
    )


main(scenario)
