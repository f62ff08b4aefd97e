"""Three coordinators on etcd, and no store. An operator stops the job, and its hosts exit. The leader is restarted, and
later its successor, while the third coordinator runs on. Then the hosts are started again, as after a reboot.

Cause: with the hosts gone, no successor gets its quorum, so the ledger says `recovering` for good. `follow`
(reading.rs) sets `has_seen_stop` only while it doesn't, so a restarted coordinator never learns that the stop is in
force. The one that knows makes way, since it is hindered. Whoever then has the office lifts the stop, and the job
trains on.

Right: the job stays stopped while a coordinator that has seen the stop is running.

Control: the job has a store.
"""

import time

from shares import Control

from harness import CONTROL, expect, main, need, until


def scenario(lab):
    control, flags = Control(lab), ("--store", lab.store) * CONTROL
    coordinators = control.start_all(*flags)
    lab.operate("init")
    hosts = lab.hosts(2, program="advancing.py")
    need(lambda: lab.newest() >= 10, "steps")
    lab.operate("stop")
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit")
    last = lab.newest()

    first = control.leader()
    restarted = [first, (first + 1) % 3]
    for number in restarted:
        coordinators[number].terminate()
        coordinators[number].wait()
        control.start(number, *flags)
        time.sleep(5)
    until(lambda: control.leader() in restarted, 20)

    hosts = lab.hosts(2, program="advancing.py")
    until(lambda: all(host.ended() for host in hosts) or lab.newest() > last + 20, 30)
    need(lambda: not coordinators[(first + 2) % 3].ended(), "the third coordinator to run on", 1)
    expect(lab.newest() == last, f"the job was stopped at step {last}, and has gone on to step {lab.newest()}")


main(scenario)
