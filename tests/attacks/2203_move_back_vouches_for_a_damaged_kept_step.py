"""One byte of a kept step is damaged in a finished job's store. `instep store` moves the job, and fails since that step has stayed behind. So the operator
takes the job back to its old store.

Today: that command succeeds, and `instep status` lists the step again, without a warning. It can't be exported. Its only sound copies are on the hosts'
disks, which the operator was to keep only until the command had succeeded.

Right: `instep store` succeeds only if the new store is enough (D61, D123), and each listed step exports (D108).

Cause: `ObjectCopier::handle_store` (crates/protocol/src/coordinator/durability/store/copy.rs) drops the news that a kept slice could not be copied, and
leaves it to a listing of the new store. That shows the damaged object with its right size. Nothing reads kept steps while the job has no members.

Control: nothing is damaged.
"""

import numpy as np

from harness import CONTROL, expect, files_in, instep, main, need
from lib_1501 import COUNTED, lost_among

KEPT = [10, 20, 30]


def scenario(lab):
    lab.new_job("--store", lab.store, "--keep-every", 10)
    hosts = lab.hosts(2, program=COUNTED, UNTIL=35, SIZE=1000)
    need(lambda: all(host.ended() for host in hosts), "the job to finish")
    state = (np.arange(1000.0) + 20).tobytes()
    for path in [] if CONTROL else files_in(lab.folder / "store/data"):
        if path.exists() and state in (data := path.read_bytes()):
            path.write_bytes(data.replace(state, b"!" + state[1:]))

    away = instep("store", "--join", lab.address, f"{lab.store}-new")
    need(lambda: CONTROL or "left behind" in away.stderr, "the first move to report the damage", 0)
    back = instep("store", "--join", lab.address, lab.store)
    lost, listed = lost_among(lab, KEPT, "--store", lab.store), lab.status()["kept"]
    expect(
        not lost or (back.returncode and not set(lost) & set(listed)),
        f"the move exited with {back.returncode} and status lists {listed}, but {lost} can't be exported",
    )


main(scenario)
