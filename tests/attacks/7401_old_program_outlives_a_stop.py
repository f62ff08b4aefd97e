"""The operator changes the program: `instep stop`, `instep resume`, and new hosts. One old worker is away meanwhile,
for a few seconds. It is evaluating in `job.aside()`, or its host is paused.

Right: `instep stop` ends every loop, and `instep resume` lifts a stop only once the loops have ended (operations.md).
So the old program takes no step after the stop. Either command may wait for that worker, or fail while it is away. In
the control, the worker is back before `instep resume`."""

import time

from harness import CONTROL, expect, instep, main, need, pause, until, wake

PROGRAM = "p7401_two_versions.py"


def change_program(lab, go_away, come_back):
    lab.new_job("--store", lab.store)
    away, other = lab.hosts(2, program=PROGRAM, VERSION=1)
    need(lambda: lab.newest([away]) > 10 and lab.newest([other]) > 10, "steps of both hosts")
    go_away(away)
    need(lambda: len(lab.status().get("members", [])) == 1, "the job to go on without that worker")

    has_stopped = instep("stop", "--join", lab.address, "--timeout", 10).returncode == 0
    need(other.ended, "the other host to exit")
    status = lab.status()
    time.sleep(2)
    if CONTROL or not has_stopped or instep("resume", "--join", lab.address, "--timeout", 10).returncode:
        come_back(away)
        need(away.ended, "the host that was away to exit")
        lab.operate("resume")

    new = [lab.host(name, program=PROGRAM, VERSION=2) for name in ("n0", "n1")]
    need(lambda: all(lab.newest([host]) for host in new), "steps of the new hosts")
    come_back(away)
    last = status["committed"]
    until(lambda: away.ended() or lab.newest([away]) > last, 20)
    time.sleep(2)
    mixed = {note["step"]: note["mean"] for note in lab.notes("receipts") if note["step"] > last}
    mixed = {step: mean for step, mean in mixed.items() if mean not in (None, 2)}
    expect(
        not mixed,
        f"the job was stopped at step {last} and waited for {status['waiting_for'] or 'nothing'}, and `instep resume` "
        f"succeeded, but one loop never ended: {len(mixed)} committed steps from {min(mixed, default=0)} on have the "
        "old program's gradients",
    )


def aside(lab):
    def go_away(host):
        (lab.folder / f"flag.evaluate.{host.name}").touch()
        need(lambda: lab.notes("evaluations"), "the evaluation")

    change_program(lab, go_away, lambda host: (lab.folder / f"flag.evaluate.{host.name}").unlink(missing_ok=True))


def paused(lab):
    change_program(lab, pause, wake)


main(aside, paused)
