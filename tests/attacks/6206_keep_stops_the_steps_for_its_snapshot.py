"""An operator runs `instep keep` on a job whose snapshots take 12 s, and whose hosts have ample memory.

Steps go on while a kept step is saved to a slow store, if the hosts have the memory for the state. So some steps after
the kept one must be agreed before its snapshot is half done. In the control, `--keep-every` asks for the step in place
of the command."""

import time

import stores
from harness import CONTROL, ENVIRONMENT, INSTEP, expect, main, need

STATE, SECONDS, KEPT = 12 * stores.MB, 12, 40


def scenario(lab):
    gateway = stores.Bucket(lab).gateway()
    gateway.up.rate = STATE / SECONDS
    ENVIRONMENT["AWS_ENDPOINT"] = gateway.endpoint
    lab.new_job("--store", stores.URL, "--save-every", 100, "--min-workers", 2, *["--keep-every", KEPT] * CONTROL)
    lab.hosts(2, program="p6201_worker.py", BYTES=STATE, PACE=0.2)
    need(lambda: lab.status().get("agreed", 0) >= KEPT, f"step {KEPT}", 90)
    if not CONTROL:
        lab.spawn("keep", [INSTEP, "keep", "--join", lab.address])
    time.sleep(1)
    first = lab.status()["agreed"]
    time.sleep(SECONDS / 2 - 1)
    status = lab.status()
    need(lambda: lab.status().get("kept"), "the step to be kept")
    expect(
        status["agreed"] > first + 3,
        f"the job stood at step {first} for {SECONDS / 2 - 1:.0f} s and more, and waited for {status['waiting_for']}",
    )


main(scenario)
