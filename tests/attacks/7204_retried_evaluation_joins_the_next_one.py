"""Three workers evaluate two splits of one size, in a loop over the splits. One worker's first read fails once, and its
program calls `job.evaluate` again.

Right: every worker gets the loss 1 for "train" and 100 for "val" (D96, B9). Control: no read fails.
"""

from harness import CONTROL, expect, main, need


def scenario(lab):
    lab.new_job("--store", lab.store, "--min-workers", 3, "--patience", 30)
    options = {"program": "p7204_evaluates_two_splits.py"}
    hosts = [*lab.hosts(2, **options), lab.host("unlucky", **options, **{} if CONTROL else {"FAILS": 1})]
    need(lambda: all(host.ended() for host in hosts), "the end")
    found = {note["host"]: (note["train"], note["val"]) for note in lab.notes("evaluations")}
    expect(
        list(found.values()) == [(1, 100)] * 3,
        f"the losses of the two splits are (1, 100), and the hosts got {found}. "
        f"They exit with {[it.poll() for it in hosts]}",
    )


main(scenario)
