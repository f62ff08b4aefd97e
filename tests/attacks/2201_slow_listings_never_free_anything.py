"""A fleet commits by snapshot to a bucket whose listings take a second, as in a large one. It has kept twenty steps. To free their room, the operator
restarts the coordinator with `--keep-last 0` while the job runs on. There is no fault.

Today: the steps leave the commit record, but all of their objects stay in the bucket for as long as the job runs. So does everything else that only a
listing finds, such as what an earlier leader or a failed deletion has left. Nothing warns of it.

Right: `--keep-last 0` deletes all (D164), and the store needs room for two snapshots and the log (D49).

Cause: `may_hold_the_last_state` (crates/protocol/src/coordinator/durability/retention/deleter.rs) ignores a listing that lacks the snapshot which is
committed when the answer arrives. If a listing takes longer than a snapshot, that one was always written after the listing was made.

Control: listings are answered at once.
"""

from harness import CONTROL, expect, files_in, kill, main, need, until
from lib_1501 import COUNTED
from stores import Bucket

STATE_BYTES = 400_000


def scenario(lab):
    def old_states_left():
        return sum(size for path, (size, _) in old.items() if path.exists()) / STATE_BYTES

    bucket = Bucket(lab)
    gateway = bucket.gateway()
    gateway.listing_delay = 0 if CONTROL else 1
    flags = "--store", gateway.url, "--save", "snapshots"
    coordinator = lab.new_job(*flags, "--keep-every", 5)
    lab.hosts(2, program=COUNTED, SIZE=STATE_BYTES // 8)
    need(lambda: lab.newest() > 100, "twenty kept steps")
    kill(coordinator)
    old = files_in(bucket.folder / "job/data")
    lab.coordinator(*flags, "--keep-last", 0)
    goal = lab.newest() + 20
    need(lambda: lab.newest() > goal and lab.status().get("kept") == [], "the job to go on without kept steps")
    expect(
        until(lambda: old_states_left() < 1, 30),
        f"no step is kept, and 30 s and {lab.newest() - goal} steps later the store still holds {old_states_left():.0f} old states",
    )


main(scenario)
