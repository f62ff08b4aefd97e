"""Under `--save-every`, a joiner needs 16 s to copy the state, and one of six hosts is preempted and replaced every 12
s.

The joiner's line carries four times the results' rate. The other hosts have wide lines, so each replacement is a member
within seconds, and the job always has five or six.

Right: the joiner is admitted. docs/sizing.md gives S / (link - G r) for that, and five times as long is let pass.
Control: no host is preempted.
"""

import itertools
import time

from harness import CONTROL, Wrong, kill, main, need
from lib_6401 import MB, stepping_hosts
from wires import Network

HOSTS, STEP_MB, STATE_MB, PACE, LINE_MBIT, PREEMPT_EVERY = 6, 1, 144, 0.33, 100, 12
PROGRAM = {"program": "p6401_large_steps.py", "STEP_MB": STEP_MB, "STATE_MB": STATE_MB, "PACE": PACE}
PROMISED = STATE_MB / (0.95 * LINE_MBIT / 8 - STEP_MB / PACE)


def case(lab):
    network = Network(lab)
    network.job(*network.bucket(), "--save-every", 10)
    names = (f"h{number}" for number in itertools.count())
    hosts = [network.host(next(names), "--disk", "50MB", **PROGRAM) for _ in range(HOSTS)]
    need(lambda: len(stepping_hosts(lab)) == HOSTS and len(lab.notes("steps")) >= 10 * HOSTS, "steps of all members")

    network.thin("joiner", f"{LINE_MBIT}mbit")
    network.host("joiner", "--disk", "50MB", **PROGRAM)
    began, preemptions = time.monotonic(), 0
    while "joiner" not in stepping_hosts(lab):
        waited = time.monotonic() - began
        if waited > 5 * PROMISED:
            received = int(network.on("joiner", "cat", "/proc/net/dev").split("eth0:")[1].split()[0])
            raise Wrong(
                f"the joiner is not admitted after {waited:.0f} s and {preemptions} preemptions, "
                f"where {PROMISED:.0f} s should "
                f"do. It has downloaded {received // MB} MB, for a state of {STATE_MB} MB"
            )
        if not CONTROL and waited > (preemptions + 0.5) * PREEMPT_EVERY:
            kill(hosts.pop(0))
            hosts.append(network.host(next(names), "--disk", "50MB", **PROGRAM))
            preemptions += 1
        time.sleep(0.2)


main(case)
