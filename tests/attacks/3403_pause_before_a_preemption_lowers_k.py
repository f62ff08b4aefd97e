"""No store, and the default `--copies 3`. One host pauses, and another is then killed. All that follows takes a few
seconds. Of the three hosts that are left, a blackout loses one disk. Of five, two more pause, and a blackout loses the
disks of the other two.

Today: the job of three waits for an operator. The job of five has confirmed steps on only two disks, and loses them.

Right: "A pause doesn't lower k" for 40 s (docs/promises.md). So both go on, with every confirmed step (D34, B19).

Cause: `handle_tick` in crates/protocol/src/coordinator/durability/replication/silent_hosts.rs forgets a silent host at
once if the other witnesses give the same k. It is then missing from the count when one of those goes.

Control: the kill comes before the pause.
"""

from harness import CONTROL, kill, main, need, pause


def play(lab, count, later_paused, lost):
    coordinator = lab.new_job()
    hosts = lab.hosts(count + 1)
    lab.warm_up(hosts)
    need(lambda: lab.status().get("copies") == 3, "three copies")

    faults = [(pause, hosts[-2]), (kill, hosts[-1])]
    for fault, host in reversed(faults) if CONTROL else faults:
        fault(host)
        need(lambda: lab.goes_on(5), f"steps without {host.name}", 5)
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
