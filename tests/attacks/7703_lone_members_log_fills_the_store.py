"""Two hosts train with a store that has a quota, and one of them is preempted. The quota is well above what
docs/sizing.md asks for. One case has a log, and the other `--save-every`. In the control, both hosts stay.

Right: the other host trains on. sizing.md says that a full store drops the holds on the log, and
journal/drift-of-a-lone-member.md that a snapshot is taken when the room is used up.
"""

import stores
from harness import CONTROL, expect, main, need, until

PROGRAM, STEPS = "p7703_wide.py", 120


def left_alone(lab, quota, *flags):
    bucket = stores.Bucket(lab)
    way = bucket.gateway()
    way.quota = quota
    lab.new_job("--store", way.url, *flags)
    hosts = lab.hosts(2, program=PROGRAM)
    need(lambda: all(len(lab.steps([host])) > 20 for host in hosts), "both hosts to train")
    if not CONTROL:
        hosts[1].terminate()
        need(hosts[1].ended, "one host to leave")

    goal = lab.newest() + STEPS
    while (step := lab.newest()) < goal:
        expect(
            until(lambda step=step: lab.newest() > step, 25),
            f"nothing is committed after step {step}. The store has {bucket.size() // 10**6} MB for a state of 2 MB, "
            f"and the job waits for {lab.status().get('waiting_for')}",
        )


def with_a_log(lab):
    left_alone(lab, 150_000_000)


def under_save_every(lab):
    left_alone(lab, 40_000_000, "--save-every", 3)


main(with_a_log, under_save_every)
