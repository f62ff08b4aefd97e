"""The link between a spare and one member drops its packets, and that member keeps every result that it can't pass on.

Four members take steps of 17 MB, each with the `--memory` that docs/sizing.md asks for. The spare still reaches the
leader, the store and the other three.

Right: the results and gradients that each member's agent holds stay within `--memory`. Twice that is let pass, and the
agent's private memory is not counted. No member's host exits. Nothing is asked of the spare.
Control: the link works."""

import time

from harness import CONTROL, NotSetUp, expect, main, need
from lib_6401 import MB, least_memory, shared_bytes, stepping_hosts
from wires import Network

HOSTS, STEP_MB, STATE_MB = 4, 17, 51
MEMORY_MB = least_memory(STATE_MB, STEP_MB)
FLAGS = "--memory", f"{MEMORY_MB}MB", "--disk", "50MB"
PROGRAM = {"program": "p6401_large_steps.py", "STEP_MB": STEP_MB, "STATE_MB": STATE_MB, "PACE": 0.2}


def has_spare(lab):
    return any(state == "spare" for host in lab.status().get("hosts", []) for _, state in host["workers"])


def case(lab):
    network = Network(lab)
    network.job("--store", lab.store, "--max-workers", HOSTS)
    members = [network.host(f"h{number}", *FLAGS, **PROGRAM) for number in range(HOSTS)]
    need(lambda: len(stepping_hosts(lab)) == HOSTS and lab.newest() >= 10, "steps of all members")
    spare = network.host("spare", *FLAGS, **PROGRAM)
    need(lambda: has_spare(lab), "the spare to catch up")
    time.sleep(2)

    if not CONTROL:
        network.cut([spare], members[:1])
    began, first = time.monotonic(), lab.newest()
    while (steps := lab.newest() - first) < 80 and time.monotonic() < began + 60:
        for host in members:
            expect(not host.ended(), f"{host.name} exited with {host.returncode}")
            held = shared_bytes(host) // MB
            why = (
                f"{host.name} holds {held} MB under --memory {MEMORY_MB}MB, {steps} steps after "
                f"the spare lost its link to h0"
            )
            expect(held <= 2 * MEMORY_MB, why)
        time.sleep(0.25)
    if steps < 40:
        raise NotSetUp(f"the job took only {steps} steps in 60 s")


main(case)
