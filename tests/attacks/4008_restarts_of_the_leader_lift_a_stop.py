"""Three coordinators on etcd, and a stopped job. Whichever leads is restarted, up to eight times. Each restart waits
until a successor has led for 2 s, so two coordinators that know of the stop are running at all times.

Today: at about the third, the restarted process takes the office itself and lifts the stop.

Right: a stop holds while any coordinator that has seen it is running (D83, and 3001).

Cause: in `wants_office` (election/standby.rs), one that would lift the stop waits 3 s longer. But the others count each
takeover as a late pulse, which adds up to 4 s to their wait, and a new process has seen none.

Control: a standby is restarted each time.
"""

from lib_4007 import StoppedJob

from harness import CONTROL, main


def scenario(lab):
    job = StoppedJob(lab)
    for _ in range(8):
        job.restart((job.control.leader() + CONTROL) % 3, lab.store)


main(scenario)
