"""The store flips one bit of one slice of a new snapshot as it takes it. Once the job has deleted the snapshot before
that one, both hosts are lost with their disks, and a new host comes.

Right: the job goes on after its last receipt (promise 2). The bit was wrong before the put was answered, so one read
before the deletion would have shown it. The control's store damages nothing.
"""

import threading
import time
from urllib.parse import unquote

import lib_7001
import stores
from harness import CONTROL, expect, kill, main, need, until

SETTINGS = {"FROZEN": 96_000_000, "WIDTH": 100_000, "PACE": 0.01}
LEAST_SLICE = 4_000_000


def scenario(lab):
    bucket = stores.Bucket(lab)
    way = lib_7001.gateway(bucket)
    slices, damaged, armed, lock = {}, [], threading.Event(), threading.Lock()

    def served(method, path):
        file = bucket.folder.parent / unquote(path).lstrip("/")
        if method != "PUT" or not file.is_file() or file.stat().st_size < LEAST_SLICE:
            return
        with lock:
            snapshot = slices.setdefault(file.name.split("-")[-2], [])
            snapshot.append(file)
            if armed.is_set() and not damaged and len(slices) > 1 and len(snapshot) == 4:
                damaged.append((file, next(reversed(list(slices.values())[:-1]))))
                with file.open("r+b") as data:
                    data.seek(LEAST_SLICE // 2)
                    byte = data.read(1)[0]
                    data.seek(LEAST_SLICE // 2)
                    data.write(bytes([byte ^ (not CONTROL)]))

    way.served = served
    lab.new_job("--store", way.url)
    hosts = lab.hosts(2, **SETTINGS)
    need(lambda: all(len(lab.steps([host])) > 20 for host in hosts), "both hosts to train")
    armed.set()
    need(lambda: damaged, "a new snapshot", 90)
    older = damaged[0][1]
    until(lambda: not any(file.exists() for file in older), 30)
    survives = lab.status().get("survives")
    kill(*hosts)
    lab.lose("h0", "h1")
    committed = lab.newest()

    time.sleep(2)
    new = lab.host("new", **SETTINGS)
    if not lab.goes_on(40, [new]):
        reason = lab.status().get("waiting_for")
        expect(
            False,
            f"all {committed} committed steps are out of reach. Status had said: {survives}. It now says: {reason}",
        )


main(scenario)
