"""Under `--save-every`, the store begins to answer each put of data 8 s late. Both hosts get a notice while a
regular snapshot is on its way. They have more than the manual's 25 s to leave. A new host then comes.

Right: the job goes on after the last step that the hosts had taken, since a notice loses no work (concepts.md).
The hosts are out in time all the same. The control's store answers at once.
"""

import threading
import time

import lib_7001
import stores
from harness import CONTROL, expect, kill, main, need, until

SETTINGS, LATE, GRACE = {"program": "p7001_counter.py"}, 8, 30


def scenario(lab):
    way, is_saving = lib_7001.gateway(stores.Bucket(lab)), threading.Event()

    def answer_late(method, path):
        if method == "PUT" and "/data/" in path:
            is_saving.set()
            time.sleep(0 if CONTROL else LATE)

    lab.new_job("--store", way.url, "--save-every", 10)
    hosts = lab.hosts(2, **SETTINGS)
    need(lambda: all(len(lab.notes("applied", [host])) >= 20 for host in hosts), "both hosts to train")
    way.served = answer_late
    need(is_saving.is_set, "a regular snapshot")
    time.sleep(1)
    began = time.monotonic()
    for host in hosts:
        host.terminate()
    until(lambda: all(host.ended() for host in hosts), GRACE)
    stayed, codes = time.monotonic() - began, [host.poll() for host in hosts]
    kill(*hosts)
    lab.lose("h0", "h1")
    taken = max(note["step"] for note in lab.notes("applied"))
    way.served = lambda method, path: None
    time.sleep(LATE + 2)

    new = lab.host("new", **SETTINGS)
    need(lambda: lab.notes("applied", [new]), "the new host to take a step")
    first = lab.notes("applied", [new])[0]["step"]
    expect(
        first > taken,
        f"the hosts exited with {codes} after {stayed:.0f} s, and the job went back from step "
        f"{taken} to step {first - 1}",
    )
    expect(None not in codes, f"a host was still there {GRACE} s after its notice")


main(scenario)
