"""The Trainer keeps two checkpoints, and a callback adds a file to each in `on_save`, as those for PEFT's adapters do.
The writer's host is paused while it saves step 4. It wakes when the other has reached step 18.

Today: it publishes nothing, but calls `on_save` as the main process. That makes checkpoint-4 again, without weights.
The next save keeps that folder as the second newest, and deletes checkpoint-16.

Right: one worker at a time saves, and checkpoints 16 and 20 are left (D191, D192).

Cause: `_try_save` in _trainers/saving.py returns in silence when the job has gone on, and that worker stays the
writer for the rest of its step's callbacks.

Control: the callback adds nothing.
"""

import time

from lib_1401 import is_refused

from harness import CONTROL, expect, main, need, pause, until, wake


def run(lab):
    lab.new_job("--store", lab.store, "--patience", 2)
    hosts = lab.hosts(2, program="p3108_on_save.py", ADDS=int(not CONTROL))
    need(lambda: lab.notes("saves"), "the first save", 200)
    (writer,) = (host for host in hosts if lab.notes("saves", [host]))
    pause(writer)
    need(lambda: lab.notes("waits"), "step 18", 200)
    (lab.folder / "flag.woken").touch()
    wake(writer)
    until(lambda: lab.notes("saved", [writer]), 15)
    # The Trainer goes by the times of checkpoints only if they are over a second apart.
    time.sleep(1.5)
    (lab.folder / "flag.rest").touch()
    expect(not is_refused(*hosts), "the job was refused")
    whole = sorted(path.parent.name for path in lab.folder.glob("out/checkpoint-*/model.safetensors"))
    expect(whole == ["checkpoint-16", "checkpoint-20"], f"the checkpoints that have weights are {whole}")


main(run)
