"""A finished job leaves its store as the manual says: `instep store --none`, and the job is run again on three hosts.
There is no fault. The hosts save the snapshot on their disks and exit, as a rule between two of the command's
questions. That is a race, so it is tried three times.

Today: the job has moved, and each disk has the whole state. The command goes on "waiting for running members, to save a
snapshot in the new place", and fails after its timeout, 600 s by default.

Right: a move to `--none` succeeds once members save a snapshot, also in a finished job that is run again (D155).

Cause: `is_new_place_filled` (coordinator/operator) is judged only when the command asks, and counts only copies on
hosts that are heard then. Nothing keeps the hosts until the command has its answer, or remembers that it was due.

Control: the programs work on for a while after their loops, so the hosts are still there.
"""

from lib_1501 import COUNTED, directories, flaw_in_export

from harness import CONTROL, INSTEP, expect, main, need, until


def scenario(lab):
    lab.new_job("--store", lab.store)
    hosts = lab.hosts(3, program=COUNTED, UNTIL=10)
    need(lambda: all(host.ended() for host in hosts), "the job to finish")
    move = lab.spawn("move", [INSTEP, "store", "--join", lab.address, "--none"])
    need(lambda: "Run the job again" in move.log(), "the command to ask for workers")
    hosts = lab.hosts(3, program=COUNTED, UNTIL=10, AFTER=5 if CONTROL else 0)
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit", 120)
    need(lambda: not lab.status().get("store", True), "the job to have no store")
    need(lambda: not flaw_in_export(lab, 10, *directories(lab, hosts)), "the disks to have the state")
    until(move.ended, 15)
    expect(move.poll() == 0, f"the job has moved, and the command says: {move.log().splitlines()[-1]}")


main(scenario, scenario, scenario)
