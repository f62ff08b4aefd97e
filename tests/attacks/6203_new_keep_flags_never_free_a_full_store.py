"""Kept steps fill a bucket's quota, and the operator restarts the coordinator to keep fewer: more rarely, and only the
last two.

The job has `--save-every`, so the steps since the last kept one are agreed and not committed, and the new
`--keep-every` divides one of them. The job takes new values of both flags, so it must delete the older kept steps and
go on.
The control gives a `--keep-every` that is a multiple of the old one."""

import time

import stores
from harness import CONTROL, ENVIRONMENT, expect, kill, main, need, until

EVERY, STATE = 20, 4 * stores.MB


def scenario(lab):
    gateway = stores.Bucket(lab).gateway()
    gateway.quota = 7.5 * STATE
    ENVIRONMENT["AWS_ENDPOINT"] = gateway.endpoint
    flags = "--store", stores.URL, "--save-every", 100
    coordinator = lab.new_job(*flags, "--keep-every", EVERY)
    lab.hosts(2, program="p6201_worker.py", BYTES=STATE, PACE=0.03)

    def is_full():
        status = lab.status()
        return "room" in (status.get("waiting_for") or "") and status["agreed"] >= status["committed"] + EVERY

    need(is_full, "the store to be full")
    time.sleep(2)
    before = lab.status()
    rarely = before["committed"] + (EVERY if CONTROL else EVERY // 2)
    kill(coordinator)
    lab.coordinator(*flags, "--keep-every", rarely, "--keep-last", 2)
    goes_on = until(lambda: lab.status().get("committed", 0) > before["agreed"], 75)
    status = lab.status()
    expect(
        goes_on,
        f"75 s after a start with --keep-every {rarely} --keep-last 2, the job is still at step {status['committed']} "
        f"and keeps {status['kept']}. It waits for {status['waiting_for']}",
    )


main(scenario)
