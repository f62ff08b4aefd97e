"""Five hosts, no store, and the default `--copies 3`. One host pauses, and the others confirm ten more steps. Then
there is a blackout, in which two disks are lost. In the second case there are three hosts, and one disk is lost.

Today: the paused host is dropped from the witnesses at once. A job of four witnesses may lack only one, and a job of
two none. So the job waits for an operator, although the disks that are left have every confirmed step.

Right: "A pause doesn't lower k" (docs/promises.md), so the job goes on by itself (D34).

Cause: `are_too_few` in crates/protocol/src/coordinator/durability/replication/silent_hosts.rs asks for k witnesses.
That keeps k copies, but `fatal_losses` (coordinator/shared/quorum.rs) gives k only for 2k - 1 of them.

Control: nobody pauses.
"""

from harness import CONTROL, kill, main, need, pause, until


def play(lab, count, lost):
    coordinator = lab.new_job()
    hosts = lab.hosts(count)
    lab.warm_up(hosts)
    need(lambda: lab.status().get("copies") == 3, "three copies")

    pause(*([] if CONTROL else hosts[-1:]))
    goal = lab.newest() + 10
    until(lambda: lab.newest() >= goal, 10)
    kill(coordinator, *hosts)
    lab.lose(*lost)

    lab.coordinator()
    lab.hosts(count)
    lab.expect_progress(f"after a blackout that lost {len(lost)} of {count} disks", 20)


def five_hosts(lab):
    play(lab, 5, ["h0", "h1"])


def three_hosts(lab):
    play(lab, 3, ["h0"])


main(five_hosts, three_hosts)
