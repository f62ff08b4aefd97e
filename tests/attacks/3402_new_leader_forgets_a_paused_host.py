"""No store, and the default `--copies 3`. One host pauses, and the coordinator is restarted. All that follows takes a
few seconds. Of three hosts, a blackout then loses one disk. Of five, two more hosts pause, and a blackout loses the
disks of the other two.

Today: the job of three waits for an operator. The job of five has confirmed steps on only two disks, and loses them.

Right: "A pause doesn't lower k" for 40 s (docs/promises.md), and coordinators may be restarted freely (D83). So both
jobs go on by themselves, with every confirmed step (D34, B19).

Cause: `handle_tick` in crates/protocol/src/coordinator/durability/replication/silent_hosts.rs begins a new leader's
count with the record's witnesses, and leaves out its `silent` hosts. The next records then drop those too.

Control: the coordinator is not restarted before the blackout.
"""

from harness import CONTROL, kill, main, need, pause


def play(lab, count, later_paused, lost):
    coordinator = lab.new_job()
    hosts = lab.hosts(count)
    lab.warm_up(hosts)
    need(lambda: lab.status().get("copies") == 3, "three copies")

    pause(hosts[-1])
    need(lambda: lab.goes_on(5), "steps without the paused host", 5)
    if not CONTROL:
        kill(coordinator)
        coordinator = lab.coordinator()
    need(lambda: lab.goes_on(5), "further steps", 5)
    pause(*(hosts[number] for number in later_paused))
    lab.goes_on(4)
    kill(coordinator, *hosts)
    lab.lose(*lost)

    lab.coordinator()
    lab.hosts(count)
    lab.expect_progress(f"after a blackout at step {lab.newest()} that lost {len(lost)} of {count} disks", 15)


def five_hosts(lab):
    play(lab, 5, [2, 3], ["h0", "h1"])


def three_hosts(lab):
    play(lab, 3, [], ["h0"])


main(five_hosts, three_hosts)
