"""As 7006: one of two hosts is preempted, the other's `apply` goes wrong once, and some seconds later a new host joins.
One job has no store, and the other has `--save snapshots`. The steps are tiny, no step is kept, and the member stays.

Right: no worker finishes with the wrong model. promises.md says that a job which has had two members keeps a lone
member's steps in the log, so that a joiner's replay shows the drift. The control has a store and the default `--save`.
"""

import time

from harness import CONTROL, expect, main, need, until

SETTINGS = {"program": "p7001_counter.py", "UNTIL": 300}


def drift_alone(lab, *flags):
    lab.new_job(*(["--store", lab.store] if CONTROL else flags))
    hosts = lab.hosts(2, **SETTINGS)
    need(lambda: all(len(lab.notes("applied", [host])) >= 20 for host in hosts), "both hosts to train")
    hosts[1].terminate()
    need(hosts[1].ended, "one host to leave")
    step = lab.notes("applied")[-1]["step"] + 20
    (lab.folder / "flip").write_text(str(step))
    (lab.folder / "flip").rename(lab.folder / "flip.h0")
    need(lambda: lab.notes("flips"), "the drift")
    time.sleep(2)
    new = lab.host("new", **SETTINGS)
    until(lambda: new.ended() and hosts[0].ended(), 50)
    wrong = [it for it in lab.notes("ends") if it["outcome"] == "finished" and it["error"]]
    expect(
        not wrong,
        f"h0 drifted in step {step}, and {sorted(it['host'] for it in wrong)} finished with a weight that is off by "
        f"{wrong and wrong[0]['error']}; the exit codes are {[hosts[0].poll(), new.poll()]}",
    )


def without_a_store(lab):
    drift_alone(lab)


def saved_by_snapshots(lab):
    drift_alone(lab, "--store", lab.store, "--save", "snapshots")


main(without_a_store, saved_by_snapshots)
