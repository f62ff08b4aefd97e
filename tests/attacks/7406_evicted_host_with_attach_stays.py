"""The operator evicts a host that was started with `--attach`, and the scheduler then starts another worker for it.

Right: the host exits (operations.md). If it stays, as it does when only its worker is evicted, it takes the new
worker in. The control evicts the worker.
"""

import sys

from harness import CONTROL, INSTEP, PROGRAMS, expect, main, need, until


def evict(lab):
    lab.new_job("--store", lab.store)
    socket = lab.folder / "socket"
    place = "--join", lab.address, "--dir", lab.folder / "host", "--name", "host"
    host = lab.spawn("host", [INSTEP, "run", "--workers", 1, *place, "--attach", socket])
    need(lambda: lab.status().get("hosts"), "the host")

    def worker(name):
        return lab.spawn(name, [sys.executable, PROGRAMS / "plain.py"], INSTEP_AGENT=socket, LOCAL_RANK=0)

    first = worker("first")
    need(lambda: lab.newest([first]) > 10, "steps")
    lab.operate("evict", lab.status()["members"][0] if CONTROL else "host")
    need(first.ended, "the worker to leave")
    if until(host.ended, 25):
        return
    second = worker("second")
    until(lambda: second.ended() or lab.newest([second]), 20)
    expect(
        lab.newest([second]),
        f"the host still runs 25 s after its eviction, and a new worker has exited with {second.poll()} without a step",
    )


main(evict)
