"""A job keeps every 60th step in a store that takes 5 s over a slice, so steps go on while a kept one is saved. During
such a save both workers are killed, as by a lack of memory, and the coordinator is restarted. The hosts run on.

Right: no agreed step is computed again while a member's host is left (promises.md, "Steps that are agreed and not yet
committed"). In the control the coordinator runs on.
"""

import os
import signal
import time

import lib_7001
import stores
from harness import CONTROL, expect, kill, main, need

EVERY, LEAST_SLICE = 60, 500_000


def scenario(lab):
    bucket = stores.Bucket(lab)
    way = lib_7001.gateway(bucket)

    def take_long(method, path):
        file = bucket.folder.parent / path.lstrip("/")
        time.sleep(5 if method == "PUT" and file.is_file() and file.stat().st_size > LEAST_SLICE else 0)

    way.served = take_long
    flags = "--store", way.url, "--keep-every", EVERY
    coordinator = lab.new_job(*flags)
    hosts = lab.hosts(2, program="p7001_counter.py", WIDTH=500_000, PACE=0.1)

    def taken():
        return max((note["step"] for note in lab.notes("applied")), default=0)

    def is_overtaking():
        step = taken()
        return step > EVERY and 5 <= step % EVERY <= 15 and lab.newest() <= step - step % EVERY

    need(is_overtaking, "steps to go on while a kept one is saved", 90)
    for path in lab.folder.glob("applied.*"):
        os.kill(int(path.suffix[1:]), signal.SIGKILL)
    if not CONTROL:
        kill(coordinator)
        lab.coordinator(*flags)
    agreed, since = taken(), time.monotonic()

    need(lambda: any(note["at"] > since + 0.5 for note in lab.notes("applied")), "further steps", 70)
    first = min(note["step"] for note in lab.notes("applied") if note["at"] > since + 0.5)
    expect(not any(host.ended() for host in hosts), f"the hosts' exit codes are {[host.poll() for host in hosts]}")
    expect(
        first > agreed,
        f"both hosts ran throughout, and the job went back from the agreed step {agreed} to step {first - 1}",
    )


main(scenario)
