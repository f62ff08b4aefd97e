"""Three hosts keep every 30th step in a bucket. While step 30 is saved they are all paused, until the leader gives
that try up. They wake, the snapshot resumes, and the job goes on past step 60. No host or disk is ever lost. Then the
bucket loses one slice of step 30.

Today: the slice is never put back, and step 30 can no longer be exported.

Right: lost objects are replaced from the hosts (D41), and kept steps are repaired like the newest snapshot (D164).

Cause: `Slices::resume` (crates/protocol/src/coordinator/durability/snapshots/slices.rs) marks the holders of the slices
that it takes over as `Released`, and `Slices::saved` names only those that are `InMemory`. So the manifest has no
replica of any slice from an earlier try.

Control: nobody pauses.
"""

import threading
import time

from lib_1501 import COUNTED, flaw_in_export
from stores import Bucket

from harness import CONTROL, expect, files_in, main, need, pause, until, wake


def scenario(lab):
    bucket, is_open = Bucket(lab), threading.Event()

    def hold_last_slice(method, path):
        if method == "PUT" and "-s30-" in path:
            snapshot, number = path.split("-")[-2:]
            if snapshot < "8" and int(number) % 3 == 2:  # The ids of the log have their top bit set.
                is_open.wait(60)

    def slices():
        return [path for path, (size, _) in files_in(bucket.folder).items() if "-s30-" in path.name and size > 500_000]

    gateway = bucket.gateway()
    gateway.fault = hold_last_slice
    coordinator = lab.new_job("--store", gateway.url, "--keep-every", 30, "--min-workers", 3)
    hosts = lab.hosts(3, program=COUNTED, SIZE=300_000)
    need(lambda: len(slices()) >= 2, "two slices of step 30")
    time.sleep(1)
    early = slices()[0]
    if not CONTROL:
        pause(*hosts)
        need(lambda: "gave up the snapshot of step 30" in coordinator.log(), "the first try to be given up")
        wake(*hosts)
    is_open.set()
    need(lambda: lab.newest() > 65, "step 65")
    need(lambda: not flaw_in_export(lab, 30, "--store", gateway.url), "a whole step 30", 0)

    early.unlink()
    until(early.exists, 20)
    flaw = flaw_in_export(lab, 30, "--store", gateway.url)
    expect(not flaw, f"the kept step 30 is not repaired, although all of its hosts run: {flaw}")


main(scenario)
