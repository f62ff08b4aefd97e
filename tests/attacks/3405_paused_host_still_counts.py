"""No store, and the default `--copies 3`. One host pauses. The leader then restarts, or another host is killed or leaves on a
notice. Further pauses leave too few hosts running.

Right: "A pause doesn't lower k", and the last host goes on alone only "if all others have left in good order"
(docs/promises.md). So nothing is committed until the paused hosts wake (D34, D138).

Cause: the leader forgot the first paused host. Scenarios 3402, 3403 and 3406 go on from here to a loss of disks.

Control: the first host pauses together with the others.
"""

from harness import CONTROL, expect, kill, main, need, pause, wake


def play(lab, count, running, fault):
    coordinator = lab.new_job()
    hosts = lab.hosts(count)
    lab.warm_up(hosts)
    need(lambda: lab.status().get("copies") == 3, "three copies")

    if not CONTROL:
        pause(hosts[-1])
        lab.expect_progress("without the paused host")
    fault(coordinator, hosts[-2])
    sleepers = [host for host in hosts[running:] if not host.ended()]
    pause(*sleepers)
    # Receipts of earlier steps may still be on their way.
    lab.goes_on(2)
    expect(not lab.goes_on(4), f"steps are confirmed on only {running} of {count} disks")

    wake(*sleepers)
    lab.expect_progress("after the paused hosts have woken")


def new_leader(lab):
    def restart(coordinator, _host):
        kill(coordinator)
        lab.coordinator()
        lab.expect_progress("under the new leader")

    play(lab, 5, 2, restart)


def preemption(lab):
    def preempt(_coordinator, host):
        kill(host)
        lab.expect_progress("without the killed host")

    play(lab, 6, 2, preempt)


def notice(lab):
    def give_notice(_coordinator, host):
        host.terminate()
        need(host.ended, "the host with notice to exit")

    play(lab, 3, 1, give_notice)


main(new_leader, preemption, notice)
