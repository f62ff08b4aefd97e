"""A job on one machine has finished, with ten kept steps. To free their room, the operator runs it again with `--keep-last 0`. There is no fault.
In the second case the job has a store, and the operator, who sees that it is still full, repeats the command.

Today: the steps leave the commit record, so nothing can export them any more. But `--dir` keeps all of them, and the store keeps whatever had not been
deleted in the moment before the run exited. No later run deletes those, however long it lasts.

Right: `--keep-last 0` deletes all (D164).

Cause: `Writer::recycle` (crates/storage/src/disk/writer.rs) keeps every freed file as a spare until the next trim. For the store, `Deleter::unkept`
(crates/protocol/src/coordinator/durability/retention/deleter.rs) is only in the memory of the leader that dropped the steps, which doesn't wait for it.

Control: the later runs take further steps.
"""

from harness import CONTROL, expect, main, need
from lib_1501 import COUNTED, flaw_in_export
from stores import size_of

STATE_BYTES = 4_000_000


def check(lab, place, *flags):
    def run(*more, **settings):
        machine = lab.alone("machine", *flags, *more, program=COUNTED, SIZE=STATE_BYTES // 8, **settings)
        need(lambda: machine.poll() == 0, "the job to finish")

    run("--keep-every", 5, UNTIL=52)
    run("--keep-last", 0, UNTIL=53 if CONTROL else 52)
    run("--keep-last", 0, UNTIL=54 if CONTROL else 52, AFTER=10)
    need(lambda: "not kept" in flaw_in_export(lab, 10, "--dir", lab.folder / "machine"), "the steps to be dropped", 0)
    states = size_of(lab.folder / place) / STATE_BYTES
    expect(states < 5, f"no step is kept, and {place} still holds {states:.0f} states")


def on_the_disk(lab):
    check(lab, "machine")


def in_a_store(lab):
    check(lab, "store/data", "--store", lab.store)


main(on_the_disk, in_a_store)
