"""A job with 60 kept steps gets its first store, which is slow. When that has the newest state, and the hosts are still
putting the kept steps there, every host gets a notice. The coordinator is lost once their loops have ended.

Today: the hosts exit with 0, and none prints `keep this disk`, although most kept steps are only on their disks.

Right: a host with one of the last copies of a kept step hands it over, or says that its disk must be kept
(docs/going-back.md, D89).

Cause: once the record names a store, `own_keep_reason` (host/departure.rs) doesn't look at the kept steps.

Control: the coordinator runs on.
"""

from lib_1501 import COUNTED, lost_among

from harness import CONTROL, INSTEP, expect, kill, main, need


def scenario(lab):
    coordinator = lab.new_job("--keep-every", 3)
    hosts = lab.hosts(2, program=COUNTED)
    need(lambda: lab.newest() > 180, "60 kept steps", 180)
    lab.spawn("move", [INSTEP, "store", "--join", lab.address, f"{lab.store}?delay_ms=300"])
    need(lambda: lab.status().get("stored"), "the store to have the newest state")
    for host in hosts:
        host.terminate()
    need(lambda: len(lab.notes("ends")) == 2, "the loops to end")
    if not CONTROL:
        kill(coordinator)
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit", 300)
    if not any(host.log().rfind("keep this disk") > host.log().rfind("no longer needed") for host in hosts):
        lost = lost_among(lab, range(3, 181, 3), "--store", lab.store)
        expect(not lost, f"no host has asked to keep its disk, and the store lacks {len(lost)} kept steps")


main(scenario)
