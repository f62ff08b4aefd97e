"""Three hosts, and no store. After `instep stop`, one host's program works on until the other two have exited, as
one that saves a model does. As a scheduler would, the scenario releases each machine that exits with 0 and without
`keep this disk`. The coordinator and three hosts are then started again, with the disks that were kept.

Today: two disks are let go, and the job then waits for ever for "1 more of the last 3 hosts", or `instep recover`.

Right: a job that was stopped goes on from the disks that it asked to keep (D55, D89).

Cause: in a job without members, `dismiss` (coordinator/ending/dismissal.rs) lets a host go that the newest record still
names as a witness, and no later record drops it.

Control: no disk is released.
"""

from lib_1501 import COUNTED

from harness import CONTROL, expect, kill, main, need, until


def scenario(lab):
    coordinator = lab.new_job()
    slow = lab.host("h0", program="p4107_slow_to_exit.py")
    quick = [lab.host(name, program=COUNTED) for name in ("h1", "h2")]
    need(lambda: all(lab.newest([host]) > 10 for host in [slow, *quick]), "every host to train")
    lab.operate("stop")
    need(lambda: all(host.ended() for host in quick), "two hosts to exit", 120)
    (lab.folder / "exit").touch()
    need(slow.ended, "the last host to exit", 120)
    released = [host.name for host in [slow, *quick] if not host.poll() and "keep this disk" not in host.log()]
    if not CONTROL:
        lab.lose(*released)

    last = lab.newest()
    kill(coordinator)
    lab.coordinator()
    lab.operate("resume")
    lab.hosts(3, program=COUNTED)
    goes_on = until(lambda: lab.newest() > last, 90)
    expect(goes_on, f"without the released {released}, the job waits for {lab.status().get('waiting_for')}")


main(scenario)
