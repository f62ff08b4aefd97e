"""Four hosts of two workers call `flush` after step 10. One has an earlier program, which lacks a decay of all weights
in that step, and its `apply` ends 0.5 s before the others'. There is no fault.

Right: `flush` gives `True` only for the job's state (D4, D202). Control: the stale host is the slow one.
"""

from harness import CONTROL, expect, main, need, until


def scenario(lab):
    lab.new_job("--store", lab.store, "--save", "log", "--min-workers", 8, "--patience", 30)
    options = {"program": "p7205_saves_after_a_flush.py", "workers": 2}
    sound = lab.hosts(3, SECONDS=0 if CONTROL else 0.5, **options)
    lab.host("stale", STALE=1, SECONDS=0.5 if CONTROL else 0, **options)
    need(lambda: lab.newest() >= 1, "step 1")
    lab.operate("resize", "--min-workers", "1")
    need(lambda: any(note["outcome"] == "finished" for note in lab.notes("ends")), "the end")
    until(lambda: all(host.ended() for host in sound), 20)
    vouched = sorted({(note["host"], note["weight"]) for note in lab.notes("flushes") if note["is_sound"]})
    ends = sorted({note["weight"] for note in lab.notes("ends") if note["outcome"] == "finished"})
    expect(
        {weight for _, weight in vouched} <= {5},
        f"the weights after step 10 are 5, and `flush` gave True for {vouched}. The job has finished with {ends}, "
        f"and the sound hosts exit with {[host.poll() for host in sound]}",
    )


main(scenario)
