"""A new job lacks `--min-workers`, and the operator runs `instep stop`.

Today: each worker warns that "the job has finished at step 0, and the hosts that have its state have left", and advises
to "run the job again on the hosts that finished it". The job has not finished, has no state, and no host has left.

Right: a worker of a stopped job doesn't say that the job has finished (D21, D55).

Cause: the fix of 4003 (host/workers/missed_end.rs) reuses the message for a worker that has missed a job's end.

Control: the job has its workers, and is stopped after some steps.
"""

from lib_1501 import COUNTED

from harness import CONTROL, expect, main, need


def scenario(lab):
    lab.new_job("--store", lab.store, "--min-workers", 1 if CONTROL else 2)
    (host,) = lab.hosts(1, program=COUNTED)
    need(lambda: lab.steps() if CONTROL else lab.notes("starts"), "the worker")
    lab.operate("stop")
    need(host.ended, "the host to exit", 120)
    claims = [line for line in host.log().splitlines() if "has finished" in line]
    expect(not claims, f"the job was stopped before it had a state, and the worker says: {claims}")


main(scenario)
