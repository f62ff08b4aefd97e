"""The operator stops a job of version v1 in order to change its learning rate, as operations.md says, requires v2, and
resumes. Three hosts of v2 start, and so does one machine that still has v1. `--min-workers` is 4 until the first
step, so that all begin together. In the control, that machine has the old rate but is called v2 too.

Right: the three hosts with the required version train on, and the stale one fails, as in 0.3.0.
"""

from harness import CONTROL, expect, main, need, until


def scenario(lab):
    lab.new_job("--store", lab.store)
    hosts = lab.hosts(3, "--program-version", "v1")
    need(lambda: all(len(lab.steps([host])) > 20 for host in hosts), "the old hosts to train")
    lab.operate("stop")
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit")
    lab.operate("resume")
    lab.operate("require", "--program-version", "v2")
    lab.operate("resize", "--min-workers", "4")
    stopped = lab.newest()

    new = lab.hosts(3, "--program-version", "v2", RATE=0.5)
    stale = lab.host("stale", "--program-version", "v2" if CONTROL else "v1")
    need(lambda: lab.newest() > stopped, "the first step")
    lab.operate("resize", "--min-workers", "1")
    until(lambda: lab.newest(new) > stopped + 100 or all(host.ended() for host in new), 40)
    expect(
        lab.newest(new) > stopped + 100,
        f"the hosts with the required version got to step {lab.newest(new)} and have the exit codes "
        f"{[host.poll() for host in new]}, while the stale one has trained from step {stopped} to "
        f"{lab.newest([stale])} with the old rate",
    )


main(scenario)
