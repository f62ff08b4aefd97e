"""The standby can't use the bucket, as after its key has expired. The sound coordinator is restarted three times, and
the job runs well in between. Each time the standby takes the office first, and has to hand it back.

Cause: `Handover::turns` (coordinator/election/leader_change.rs) doubles the turn, and is cleared only while that very
coordinator leads unhindered. It is not when another one commits steps, which shows that the fault is not everyone's. So
the job stands still for twice as long after each takeover, up to over four minutes.

Right (D30): a leader that lacks the store is replaced after 4 s. This allows 14 s, for the two takeovers too.

Control: the standby is restarted before each round.
"""

import time

from shares import Control
from stores import Bucket

from harness import CONTROL, expect, kill, main, need


def scenario(lab):
    control, bucket = Control(lab), Bucket(lab)
    lab.address = ",".join(control.addresses[:2])
    sound, barred = bucket.gateway(), bucket.gateway()
    barred.fault = lambda method, path: (403, "AccessDenied")
    leader = control.start(0, "--store", sound.url)
    lab.operate("init")
    standby = control.start(1, "--store", barred.url)
    lab.hosts(2, program="advancing.py")

    stalls = []
    for _ in range(3):
        if CONTROL:
            kill(standby)
            standby = control.start(1, "--store", barred.url)
        goal = lab.newest() + 60
        need(lambda goal=goal: lab.newest() >= goal, "steps")
        takeovers, began = standby.log().count("taking over"), time.monotonic()
        kill(leader)
        need(lambda it=standby, before=takeovers: it.log().count("taking over") > before, "the takeover")
        last, leader = lab.newest(), control.start(0, "--store", sound.url)
        need(lambda last=last: lab.newest() > last, "the next step")
        stalls.append(round(time.monotonic() - began, 1))
    expect(max(stalls) <= 14, f"the takeovers stopped the job for {stalls} s")


main(scenario)
