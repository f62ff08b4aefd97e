"""The Trainer's writer is killed before a step's log and evaluation. Its successor's host is paused while it repeats
the first of those two logs, and wakes when the others have gone on.

Today: that worker calls `on_log` in an endless loop. It never returns to the job, and never ends.

Right: it comes back by itself, and ends with the job (D28, B8).

Cause: `Run._between_steps` in _trainers/run.py empties `_unlogged` while its argument `is_writer` holds. Once
`_resign_if_overtaken` has cleared `self.is_writer`, `confirm_log` puts each repeated log back on that list.

Control: the host is not paused.
"""

from harness import CONTROL, expect, main, need, pause, until, wake

OPTIONS = {"program": "p3510_trainer.py", "FAULTS": 1}


def run(lab):
    lab.new_job("--store", lab.store, "--patience", 2, "--min-workers", 2)
    hosts = lab.hosts(3, **OPTIONS)
    need(lambda: lab.notes("waits"), "the repeated log", 200)
    (writer,) = (host for host in hosts if lab.notes("waits", [host]))
    if not CONTROL:
        pause(writer)
        need(lambda: any(each["step"] > 13 for each in lab.notes("steps")), "the others to go on", 200)
    (lab.folder / "flag.woken").touch()
    wake(writer)
    until(lambda: writer.ended() or len(lab.notes("logs", [writer])) > 1000, 60)
    logs = len(lab.notes("logs", [writer]))
    expect(logs < 30, f"the woken writer logs without end: {logs} calls so far")
    expect(writer.ended(), "the woken writer has not ended")


main(run)
