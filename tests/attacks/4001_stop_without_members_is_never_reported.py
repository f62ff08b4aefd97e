"""Both hosts of a job with a store leave on a notice, and the operator then runs `instep stop`, which succeeds.

Today: `status` has neither `stopped` nor `finished`, and says that the job waits for nothing. `instep_stopped` stays 0,
so the alert InstepIsStalled fires, and the page says "waiting". Yet the stop holds: a host that comes takes no step.

Right: `status` says `stopped` (docs/operations.md, D47, D55, D65).

Cause: `stopped` in operator/explain.rs needs `finish::has_finished`, and so a `Finish` entry, which only a worker
that ends its loop can cause.

Control: the hosts are still there at the stop.
"""

from lib_1501 import COUNTED

from harness import CONTROL, expect, main, need, until


def scenario(lab):
    lab.new_job("--store", lab.store)
    hosts = lab.hosts(2, program=COUNTED)
    need(lambda: all(lab.newest([host]) > 10 for host in hosts), "both hosts to train")
    if not CONTROL:
        for host in hosts:
            host.terminate()
        need(lambda: all(host.ended() for host in hosts), "the hosts to leave")
    lab.operate("stop")
    is_reported = until(lambda: lab.status().get("stopped"), 30)
    expect(is_reported, f"status doesn't say that the job is stopped, and waits for {lab.status().get('waiting_for')}")


main(scenario)
