"""Three coordinators on etcd, and a stopped job whose hosts have exited. The leader and one standby are ended, so the
third takes over, and waits: for the hosts in a job without a store, or for a store that is down. One of the two is
started again 15 s later, while the third runs on.

Today: the new process takes the office after 10 s and lifts the stop. Hosts that come train on.

Right: a stop holds while any coordinator that has seen it is running (D83).

Cause: once its turn of 4 s is over, a hindered leader sends no pulse that counts (coordinator/reading.rs).
A standby learns of the stop only when the ledger moves, so it takes that leader for a dead one.

Control: the other standby runs on too.
"""

import time

from lib_1501 import COUNTED
from shares import Control
from stores import SLOW_DOWN, Bucket

from harness import CONTROL, expect, kill, main, need, until


def restart_beside_a_waiting_leader(lab, gateway=None):
    control, flags = Control(lab), ("--store", gateway.url) if gateway else ()
    coordinators = control.start_all(*flags)
    lab.operate("init")
    hosts = lab.hosts(3, program=COUNTED)
    need(lambda: all(lab.newest([host]) > 5 for host in hosts), "every host to train")
    lab.operate("stop")
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit")
    time.sleep(2)  # The standbys read of the stop.
    last, leader = lab.newest(), control.leader()

    if gateway:
        gateway.fault = lambda *_: SLOW_DOWN
    kill(coordinators[leader], *([] if CONTROL else [coordinators[leader - 1]]))
    need(lambda: lab.status().get("leading"), "a successor")
    time.sleep(15)  # Its turn ends.
    control.start(leader, *flags)
    until(lambda: lab.status().get("leader") == control.addresses[leader], 30)
    if gateway:
        gateway.fault = lambda *_: None

    hosts = lab.hosts(3, program=COUNTED)
    need(lambda: lab.newest() > last or all(host.ended() for host in hosts), "the hosts to train or exit", 180)
    expect(lab.newest() == last, "a coordinator that has seen the stop runs on, and yet the job trains again")


def without_a_store(lab):
    restart_beside_a_waiting_leader(lab)


def with_a_store_that_is_down(lab):
    restart_beside_a_waiting_leader(lab, Bucket(lab).gateway())


main(without_a_store, with_a_store_that_is_down)
