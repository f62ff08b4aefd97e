"""etcd goes back to a backup. The store, the disks and the coordinator's `--dir` are whole, so the job loses no step.

Right: the log of the loss keeps every committed step (operations.md). In the control, etcd is only restarted.
"""

import json
import time

from harness import CONTROL, expect, free_address, kill, main, need


def old_ledger(lab):
    url = f"http://{free_address()}"
    etcd = lab.etcd(url)
    flags = "--store", lab.store, "--takeover-wait", 1, "--http", free_address(), "--etcd", url

    def train(coordinator, run, last):
        hosts = lab.hosts(2, program="p7405_loss_of_a_run.py", RUN=run, UNTIL=last)
        need(lambda: all(host.poll() == 0 for host in hosts), f"run {run} to end")
        time.sleep(2)
        kill(coordinator, etcd)

    train(lab.new_job(*flags), 1, 30)
    lab.back_up("etcd")
    etcd = lab.etcd(url)
    train(lab.coordinator(*flags), 2, 90)
    if not CONTROL:
        lab.restore("etcd")
    etcd = lab.etcd(url)
    train(lab.coordinator(*flags), 3, 120)

    lines = map(json.loads, next((lab.folder / "coordinator").glob("scalars-*.jsonl")).read_text().splitlines())
    lacking = sorted(set(range(1, 121)) - {line["step"] for line in lines})
    expect(not lacking, f"the job has kept all 120 steps, but its log has lost steps {lacking[:1]} to {lacking[-1:]}")


main(old_ledger)
