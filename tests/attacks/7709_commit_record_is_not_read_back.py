"""As 7005, but the store flips one bit of a commit record as it takes it. The job is a lone `instep run`, whose machine
is lost with its disk just after that step's receipts. Another machine then runs the job on the same store.

Right: the job goes on after its last receipt (promise 2), since promises.md lets the ledger and the disks be lost once
a step is committed. The bit was wrong before the put was answered. The control's store damages nothing.
"""

import threading
import time
from urllib.parse import unquote

import lib_7001
import stores
from harness import CONTROL, expect, instep, kill, main, need, until


def scenario(lab):
    bucket = stores.Bucket(lab)
    way, armed, damaged = lib_7001.gateway(bucket), threading.Event(), threading.Event()

    def served(method, path):
        if method == "PUT" and "/records/" in path and armed.is_set() and not damaged.is_set():
            damaged.set()
            file = bucket.folder.parent / unquote(path).lstrip("/")
            data = bytearray(file.read_bytes())
            data[len(data) // 2] ^= not CONTROL
            file.write_bytes(data)

    way.served = served
    host = lab.alone("h0", "--store", way.url, workers=2)
    step = lab.advance([host], 20)
    time.sleep(1)
    armed.set()
    lab.hold([host], step + 1)
    need(lambda: damaged.is_set() and lab.newest() > step, "one more step")
    kill(host)
    lab.lose("h0")
    committed = lab.newest()

    new = lab.alone("new", "--store", way.url, "--takeover-wait", 1, workers=2)
    if not lab.goes_on(15, [new]):
        reason = lab.status(new).get("waiting_for")
        instep("recover", "--dir", lab.folder / "new", "--accept-data-loss")
        until(lambda: lab.steps([new]), 20)
        expect(
            False,
            f"step {committed} had receipts. The job waited for {reason}. "
            f"After `instep recover` it took step {min(lab.steps([new]), default=None)}, "
            f"and the history's flaw is: {lab.flaw_in_history()}",
        )


main(scenario)
