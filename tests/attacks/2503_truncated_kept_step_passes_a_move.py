"""A fleet without a store keeps every tenth step. The operator gives it a bucket, which confirms one put of the kept
step 10 and keeps only half of it. Once `instep store` has succeeded, the machines are released.

Today: the command exits with 0, but step 10 can't be exported from the store.

Right: a success leaves a new store that is enough (D61, D123). Scenario 1251 has the same fault in the log.

Cause: `KeptScrub::handle_copied` (crates/protocol/src/coordinator/durability/kept/scrub.rs) forgets a fault on the
word of the host that has put the slice. Nobody looks at its size before the next listing, and the command doesn't
wait for that.

Control: the bucket keeps all of it.
"""

import os
import time

from harness import CONTROL, expect, instep, kill, main, need
from lib_1501 import COUNTED, flaw_in_export
from stores import Bucket, Relay


def scenario(lab):
    bucket, hit = Bucket(lab), []

    class Truncating(Relay):
        def reply(self, status, headers, body):
            if self.command == "PUT" and status == 200 and not hit and "-s10-" in self.path:
                hit.append(bucket.folder.parent / self.path.lstrip("/"))
                if not CONTROL:
                    os.truncate(hit[0], hit[0].stat().st_size // 2)
            super().reply(status, headers, body)

    gateway = bucket.gateway()
    gateway.RequestHandlerClass = Truncating
    # As with a real state, the kept steps take longer than the newest snapshot.
    gateway.fault = lambda method, path: time.sleep(5 if method == "PUT" and "-s10-" in path and not hit else 0)
    lab.new_job("--keep-every", 10, "--min-workers", 2)
    hosts = lab.hosts(2, program=COUNTED, SIZE=1_000_000)
    need(lambda: lab.newest() > 55, "five kept steps")

    move = instep("store", "--join", lab.address, gateway.url, seconds=70)
    kill(*hosts)
    need(lambda: hit and move.returncode == 0, f"the move: {move.stderr[-200:]}", 0)
    flaw = flaw_in_export(lab, 10, "--store", gateway.url)
    expect(not flaw, f"the move succeeded, and the store lacks the kept step 10: {flaw}")


main(scenario)
