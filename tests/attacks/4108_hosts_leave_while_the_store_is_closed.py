"""A job leaves its store by `instep store --none`. The store answers SlowDown to the record that closes it, and
meanwhile every host gets a notice. The store takes the record once they have gone.

Today: the hosts exit with 0, and none prints `keep this disk`. The job then has no store, and waits for their disks.
If those are gone, `instep recover` offers only the very beginning, and `instep store` can't go back to the old store.
This is 4015, with a notice in place of a stop.

Right: the job stays in its store, or its hosts ask for their disks to be kept (D89).

Cause: `LastCopies::judge` (durability/replication/last_copies.rs) gives no verdict while the sink is the store, even if
the closing record is on its way and can't be called off.

Control: the notice comes after the move.
"""

import threading

from lib_1501 import COUNTED
from stores import SLOW_DOWN, Bucket

from harness import CONTROL, INSTEP, expect, main, need, until


def scenario(lab):
    gateway, is_closing = Bucket(lab).gateway(), threading.Event()

    def refuse_the_closing_record(method, path):
        if method != "PUT" or "/records/" not in path:
            return None
        if not is_closing.is_set() and "closing record" in (lab.status().get("waiting_for") or ""):
            is_closing.set()
        return SLOW_DOWN if is_closing.is_set() else None

    def has_moved():
        status = lab.status()
        return status.get("job") and not status["store"]

    lab.new_job("--store", gateway.url)
    hosts = lab.hosts(2, program=COUNTED)
    need(lambda: all(lab.newest([host]) > 5 for host in hosts), "both hosts to train")
    if not CONTROL:
        gateway.fault = refuse_the_closing_record
    move = lab.spawn("move", [INSTEP, "store", "--join", lab.address, "--none"])
    need(move.ended if CONTROL else is_closing.is_set, "the closing record", 120)
    for host in hosts:
        host.terminate()
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit", 300)
    gateway.fault = lambda *_: None
    if not any(host.log().rfind("keep this disk") > host.log().rfind("no longer needed") for host in hosts):
        expect(not until(has_moved, 60), "no host has asked to keep its disk, and the job has then left its store")


main(scenario)
