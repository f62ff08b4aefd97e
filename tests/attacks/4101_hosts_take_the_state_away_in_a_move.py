"""A job gets its first store, which takes the commit records and then answers SlowDown to every piece. So the job has
moved, and its whole state is still only on the disks. Every host gets a notice, and the coordinator is lost once their
workers have left.

Today: the hosts exit with 0, and none prints `keep this disk`, although the store has no snapshot at all.

Right: a host that takes one of the last copies of an unfinished job away says so, and never exits with 0 (D89, B19).

Cause: once the record names a store, `own_keep_reason` (host/departure.rs) looks for kept steps of an earlier
generation, but not for a snapshot or a log of one.

Control: the coordinator runs on.
"""

from lib_1501 import COUNTED
from stores import SLOW_DOWN, Bucket

from harness import CONTROL, INSTEP, expect, instep, kill, main, need


def scenario(lab):
    gateway, records = Bucket(lab).gateway(), []

    def refuse_pieces(method, path):
        if method == "PUT" and "/records/" in path:
            records.append(path)
        return SLOW_DOWN if method == "PUT" and "/data/" in path and records else None

    gateway.fault = refuse_pieces
    coordinator = lab.new_job()
    hosts = lab.hosts(2, program=COUNTED)
    need(lambda: all(lab.newest([host]) > 20 for host in hosts), "both hosts to train")
    lab.spawn("move", [INSTEP, "store", "--join", lab.address, gateway.url])
    need(lambda: "can write to the store" in (lab.status().get("waiting_for") or ""), "the job to have moved", 120)
    for host in hosts:
        host.terminate()
    need(lambda: all("told to leave" in host.log() for host in hosts), "the workers to leave", 120)
    if not CONTROL:
        kill(coordinator)
    need(lambda: all(host.ended() for host in hosts), "the hosts to exit", 300)
    if not any(host.log().rfind("keep this disk") > host.log().rfind("no longer needed") for host in hosts):
        export = instep("export", "--store", gateway.url, "--allow-older", "--out", lab.folder / "out.safetensors")
        codes = [host.poll() for host in hosts]
        expect(not export.returncode, f"the hosts have exited with {codes}, and the store has no state of the job")


main(scenario)
