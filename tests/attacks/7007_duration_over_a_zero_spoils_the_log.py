"""An optimizer keeps a duration, which is 0.0 in its first ten steps. The job's only host is lost after step 40,
and a new host runs the same program.

Right: the job goes on after its last receipt (promise 2), or the program was refused before any step that can't be
replayed had a receipt. The control's optimizer keeps a constant."""

from harness import CONTROL, expect, kill, main, need, until

SETTINGS = {"program": "p7007_timed_optimizer.py", "TIMED": int(not CONTROL)}


def scenario(lab):
    lab.new_job("--store", lab.store)
    first = lab.host("first", **SETTINGS)
    need(lambda: lab.newest() >= 40 or first.ended(), "40 steps")
    if first.ended():
        is_refused = not CONTROL and "UsageError" in first.log() and lab.newest() <= 11
        return expect(is_refused, f"the host failed after step {lab.newest()}: {first.complaints()[-1:]}")
    kill(first)
    lab.lose("first")
    committed = lab.newest()

    new = lab.host("new", **SETTINGS)
    until(lambda: lab.newest([new]) > committed + 10 or new.ended(), 60)
    expect(
        lab.newest([new]) > committed + 10,
        f"{committed} steps had receipts, and the new host can't go on from them. Its exit code is {new.poll()}, "
        f"it says {new.complaints()[-1:]}, and status says: {lab.status().get('waiting_for')}",
    )


main(scenario)
