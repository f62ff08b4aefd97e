"""A new job asks for two workers, and only one has come. The operator gives up and runs `instep stop`, which succeeds.

Today: the worker stays in `join` until its `timeout`, fails with `Unreachable`, and is restarted three times. With the
default `timeout` its host is held for 40 minutes, and then exits with 1. `status` says that the job waits for nothing.

Right: the loop ends as stopped, and the host exits with 0 (D55, D22, D47).

Cause: `Snapshots::found` (durability/snapshots/mod.rs) orders the first snapshot only once `--min-workers` are
present, also in a stopped job, and a worker is told of a stop only once it has the job's state.

Control: the job has taken steps before it falls below its minimum.
"""

from lib_1501 import COUNTED

from harness import CONTROL, expect, kill, main, need


def scenario(lab):
    lab.new_job("--store", lab.store, "--min-workers", 2)
    host = lab.host("h0", "--restarts", 0, program=COUNTED, TIMEOUT=45)
    if CONTROL:
        other = lab.host("h1", program=COUNTED)
        need(lambda: lab.newest() > 10, "ten steps")
        kill(other)
    need(lambda: "--min-workers 1" in (lab.status().get("waiting_for") or ""), "the job to wait for a second worker")
    lab.operate("stop")
    need(host.ended, "the host to exit", 150)
    expect(host.returncode == 0, f"the stop has not ended the worker's wait, and its host exits with {host.returncode}")


main(scenario)
