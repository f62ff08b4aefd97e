"""A running fleet has twenty kept steps in a bucket, and its disks have room for only the newer ones. The bucket is closed for good. The operator gives it up
with `instep store --none --accept-data-loss`.

Today: the command says that kept steps would be lost "unless the running hosts have all of it", and then names none as left behind. From then on
`instep status` lists all twenty without a warning, although about half are on no disk. So the operator has no reason to rescue them from the bucket.

Right: each listed step exports (D108), and one that can't be repaired gets a warning (D164).

Cause: recovery leaves the store with the kept steps' `replicas` as they were, though the hosts have since trimmed that cache. `KeptCopies::writers` and
`steps_out_of_reach` (crates/protocol/src/coordinator/durability/kept/copies.rs) distrust them only during a move that the leader itself carries out.

Control: the disks have room for all.
"""

from harness import CONTROL, expect, instep, kill, main, need, until
from lib_1501 import COUNTED, keep_dry_runs_in, lost_among
from stores import Bucket


def scenario(lab):
    keep_dry_runs_in(lab)
    gateway = Bucket(lab).gateway()
    coordinator = lab.new_job("--store", gateway.url, "--keep-every", 5, "--min-workers", 3)
    lab.hosts(3, "--disk", "1GB" if CONTROL else "40MB", program=COUNTED, SIZE=250_000)
    need(lambda: lab.newest() > 100, "twenty kept steps")
    kill(coordinator)
    lab.coordinator("--store", gateway.url, "--keep-every", 0)  # More would fill the disks.
    need(lambda: lab.newest() > 130, "the job to go on")
    gateway.fault = lambda *_: (403, "AccessDenied")
    move = instep("store", "--join", lab.address, "--none", "--accept-data-loss", seconds=90)
    need(lambda: move.returncode == 0, f"the move: {move.stderr[-200:]}", 0)

    lost = lost_among(lab, range(5, 101, 5), "--join", lab.address)
    expect(
        until(lambda: not set(lost) & set(lab.status()["kept"]), 20),
        f"status still lists the lost kept steps {lost}, with the warnings {lab.status()['warnings']}",
    )


main(scenario)
