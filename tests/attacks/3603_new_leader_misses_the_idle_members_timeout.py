"""Two hosts have one sample a step and `timeout=20`. The member with the sample hangs, and 7 s later the coordinator is
killed and started again at once.

Today: the idle member gets `Unreachable`, and only the hung one is left.

Right: the idle member takes over before its `timeout`, and coordinators may be restarted freely (D24, D83).

Cause: `add_outlasting_idle` (failure_detector/lateness.rs) counts from `idle_since`, which is only in the leader's
memory. The roster says what the `timeout` is, but not how much of it has passed.

Control: the coordinator is not restarted.
"""

import time

from harness import CONTROL, expect, kill, main, need, until


def scenario(lab):
    coordinator = lab.new_job("--store", lab.store)
    hosts = lab.hosts(2, "--restarts", 0, program="p3603_hangs.py", TIMEOUT=20)
    need((lab.folder / "flag.hung").exists, "a member to hang")
    time.sleep(7)
    goal = lab.newest() + 5
    if not CONTROL:
        kill(coordinator)
        lab.coordinator("--store", lab.store)
    until(lambda: lab.newest() > goal or any(host.ended() for host in hosts), 40)
    expect(not any("Unreachable" in host.log() for host in hosts), "the idle member gave up before it took over")
    expect(lab.newest() > goal, "the job stands still")


main(scenario)
