"""One of three hosts gets a notice while its receipts wait for a snapshot that takes 50 s, and the other two train on.

The receipts wait for it under `--save-every`, and after a kept step that later steps have overtaken. The store works,
and is only slow for the size of the state. With a store, a host is out 25 s after its notice, with exit code 0, and
this allows it 33 s.
The control has the same store and the same notice, without those flags."""

import time

import stores
from harness import CONTROL, ENVIRONMENT, expect, main, need, until

STATE, RATE, KEPT, LIMIT = 30 * stores.MB, 0.6 * stores.MB, 70, 33


def leaves_in_time(lab, flags, step):
    gateway = stores.Bucket(lab).gateway()
    ENVIRONMENT["AWS_ENDPOINT"] = gateway.endpoint
    lab.new_job("--store", stores.URL, *([] if CONTROL else flags))
    hosts = lab.hosts(3, program="p6201_worker.py", BYTES=STATE, PACE=0.1)
    need(lambda: len(lab.status().get("members", [])) == 3 and lab.status()["agreed"] >= 30, "three members")
    gateway.up.rate = RATE
    # The next step may wait for the kept one's snapshot, which is right too.
    need(lambda: lab.status().get("agreed", 0) >= step, f"step {step}")
    time.sleep(0.5)
    before = lab.status()["agreed"]
    hosts[0].terminate()
    has_left = until(hosts[0].ended, LIMIT)
    said = hosts[0].log().strip().splitlines()[-1]
    expect(
        has_left,
        f"the host is still there {LIMIT} s after its notice, while the others have taken "
        f"{lab.status()['agreed'] - before} steps without it. It says: {said}",
    )
    expect(hosts[0].returncode == 0, f"the host exited with {hosts[0].returncode} after its notice. It says: {said}")


def under_save_every(lab):
    leaves_in_time(lab, ["--save-every", 100], 40)


def beside_a_kept_step(lab):
    leaves_in_time(lab, ["--keep-every", KEPT], KEPT)


main(under_save_every, beside_a_kept_step)
