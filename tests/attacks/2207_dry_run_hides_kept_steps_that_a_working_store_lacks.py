"""A fleet's store works, but has lost the objects of two old kept steps, as to a rule that expires them. The hosts that have copies are stopped, and the job
runs on new ones. The operator means to leave the store, and first asks `instep store --none --dry-run`.

Today: it prints "Nothing would be given up". The same command with `--accept-data-loss` then gives up both steps for good, though the stopped hosts' disks
have them whole.

Right: `--accept-data-loss` gives up no more than `--dry-run` printed (D157). So the dry run names them, or the second command fails.

Cause: `due_forecast` (crates/protocol/src/coordinator/operator/decisions.rs) ignores damaged kept steps while the store answers, and
`PendingChange::leave_behind` (crates/protocol/src/coordinator/durability/store/change.rs) doesn't look at the forecast.

Control: the store loses nothing.
"""

import numpy as np

from harness import CONTROL, expect, files_in, instep, main, need
from lib_1501 import COUNTED, directories, keep_dry_runs_in, lost_among

EXPIRED = [10, 20]


def scenario(lab):
    keep_dry_runs_in(lab)
    lab.new_job("--store", lab.store, "--keep-every", 10, "--min-workers", 2)
    stopped = lab.hosts(2, program=COUNTED, UNTIL=35, SIZE=1000)
    need(lambda: all(host.ended() for host in stopped), "the first hosts to end")
    running = [lab.host(name, program=COUNTED, SIZE=1000, PACE=0.1) for name in ("new0", "new1")]
    states = [] if CONTROL else [(np.arange(1000.0) + step).tobytes() for step in EXPIRED]
    for path in files_in(lab.folder / "store/data"):
        if any(path.exists() and state in path.read_bytes() for state in states):
            path.unlink()
    need(lambda: lab.newest() > 45 and (CONTROL or lab.status()["kept"][0] == 30), "the leader to see the loss")
    need(lambda: not lost_among(lab, EXPIRED, *directories(lab, stopped + running)), "the copies on the disks", 0)

    move = "store", "--join", lab.address, "--none"
    forecast = instep(*move, "--dry-run").stdout.strip()
    instep(*move, "--accept-data-loss", seconds=60)
    lost = lost_among(lab, EXPIRED, *directories(lab, stopped + running))
    expect(
        not lost or "kept step" in forecast,
        f"the kept steps {lost} were given up after a dry run that said: {forecast}",
    )


main(scenario)
