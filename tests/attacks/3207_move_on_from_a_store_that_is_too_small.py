"""A fleet without a store is given one whose file system is too small for a snapshot. The job says that it waits for
room, so the operator runs `instep store` with a larger one.

Today: that command waits for room in the small store until its timeout, and the job stands still.

Right: the job moves and goes on, since its members and its disks have everything (D61, D155, B8).

Cause: `PendingChange::advance` (coordinator/durability/store/change.rs) lets the disks carry a job out of a store that
lacks objects only if `store_access_trouble` says that no host can write. A full store still takes the hosts' probes.

Control: the first store has room.
"""

from directories import enter_mount_namespace, small_disk
from lib_1501 import COUNTED

from harness import CONTROL, expect, instep, main, need, until


def scenario(lab):
    with small_disk(lab, "store", 200 if CONTROL else 6):
        lab.new_job("--min-workers", 2)
        lab.hosts(2, program=COUNTED, SIZE=1_000_000)
        need(lambda: lab.newest() > 20, "step 20")
        instep("store", "--join", lab.address, lab.store, "--timeout", 8)
        need(lambda: CONTROL or "room" in (lab.status().get("waiting_for") or ""), "the job to wait for room")

        move = instep("store", "--join", lab.address, f"file://{lab.folder}/larger", "--timeout", 35, seconds=50)
        expect(move.returncode == 0, f"the job can't move on to a larger store: {move.stderr[-300:]}")
        goal = lab.newest() + 10
        expect(until(lambda: lab.newest() > goal, 20), "the job stands still in the larger store")


enter_mount_namespace()
main(scenario)
