"""As in 4106, a stopped job without a store has one coordinator left, which leads and waits for hosts. A second one is
started. Then etcd stalls for 6 s, while the leader's next slow pulse is due.

Today: the new process takes the office as soon as etcd answers, and lifts the stop. Hosts that come train on.

Right: a stop holds while any coordinator that has seen it is running (D83).

Cause: the slow pulse (coordinator/reading.rs) leaves 2 s of slack, and the quiet reads between two pulses count towards
a takeover (election/standby.rs). So the first read after a stall is enough, before the leader can write again.

Control: etcd doesn't stall.
"""

import json
import time
import urllib.request

from lib_1501 import COUNTED
from shares import Control

from harness import CONTROL, expect, kill, main, need, pause, until, wake


def revision(control):
    with urllib.request.urlopen(f"{control.etcd}/v3/maintenance/status", b"{}") as answer:
        return json.load(answer)["header"]["revision"]


def await_slow_pulse(control):
    """Returns just after a write to etcd that has followed 3 s without one."""
    for _ in range(300):
        last = revision(control)
        if not until(lambda last=last: revision(control) != last, 3):
            until(lambda last=last: revision(control) != last, 10)
            return


def scenario(lab):
    control = Control(lab)
    (etcd,) = lab.processes
    coordinators = control.start_all()
    lab.operate("init")
    hosts = lab.hosts(3, program=COUNTED)
    need(lambda: all(lab.newest([host]) > 5 for host in hosts), "every host to train")
    lab.operate("stop")
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit")
    time.sleep(2)  # The standbys read of the stop.
    last, leader = lab.newest(), control.leader()

    kill(coordinators[leader], coordinators[leader - 1])
    need(lambda: lab.status().get("leading"), "a successor")
    await_slow_pulse(control)
    control.start(leader)
    time.sleep(6)
    if not CONTROL:
        pause(etcd)
    time.sleep(6)
    wake(etcd)
    until(lambda: lab.status().get("leader") == control.addresses[leader], 3)

    hosts = lab.hosts(3, program=COUNTED)
    need(lambda: lab.newest() > last or all(host.ended() for host in hosts), "the hosts to train or exit", 180)
    expect(lab.newest() == last, "a coordinator that has seen the stop runs on, and yet the job trains again")


main(scenario)
