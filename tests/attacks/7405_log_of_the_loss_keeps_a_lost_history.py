"""A job goes back to a backup of its store, with a new ledger in etcd and empty disks. The coordinator keeps its
`--dir`.

Right: the log of the loss has the steps that the job has now, and none that was given up (operations.md). In the
control, the coordinator has an empty `--dir` too.
"""

import json
import time

from harness import CONTROL, expect, free_address, kill, main, need


def restore(lab):
    etcd = f"http://{free_address()}"
    lab.etcd(etcd)
    flags = "--store", lab.store, "--takeover-wait", 1, "--http", free_address(), "--etcd", etcd

    def train(coordinator, run, last):
        hosts = lab.hosts(2, program="p7405_loss_of_a_run.py", RUN=run, UNTIL=last)
        need(lambda: all(host.poll() == 0 for host in hosts), f"run {run} to end")
        time.sleep(3)
        kill(coordinator)

    train(lab.new_job(*flags), 1, 30)
    lab.back_up("store")
    train(lab.coordinator(*flags), 2, 90)
    lab.restore("store")
    lab.lose("h0", "h1", *["coordinator"] * CONTROL)
    train(lab.coordinator(*flags, "--etcd-prefix", "/restored"), 3, 120)

    lines = map(json.loads, next((lab.folder / "coordinator").glob("scalars-*.jsonl")).read_text().splitlines())
    stale = [line["step"] for line in lines if line["values"]["loss"] == 2]
    expect(
        not stale,
        f"the job has taken steps 31 to 120 again, but its log has the lost run's values for {len(stale)} of them, "
        f"up to step {max(stale, default=0)}, and goes on from there with the new run's",
    )


main(restore)
