"""The Trainer has `enable_jit_checkpoint`, which is transformers' setting for preemptible machines. One of two workers
gets a notice by SIGTERM. Afterwards the job is run once more.

Today: the whole job counts as finished after a third of its steps, and both workers go on to the lines that publish the
model. Running it again takes no further step.

Right: that worker leaves, and the lines after `train` run only for a finished job. Or the setting is refused
(D193, concepts.md).

Cause: transformers installs a handler, so instep installs none, and its callback sets `should_training_stop`.
`Run._do_all_stop` in _trainers/run.py passes that on to all, and the last step's sums keep it for good. Lightning's
handler is removed before `join`, and the Trainer's is not.

Control: the setting is off.
"""

import os
import signal

from lib_1401 import is_refused

from harness import CONTROL, expect, main, need


def run(lab):
    options = {"workers": 2, "program": "p3106_jit.py", "JIT": int(not CONTROL)}
    machine = lab.alone("machine", **options)
    need(lambda: len({it["pid"] for it in lab.notes("batches")}) == 2 or machine.ended(), "both workers to train", 200)
    if not machine.ended():
        os.kill(lab.notes("batches")[-1]["pid"], signal.SIGTERM)
    if not (is_refused(machine) or is_refused(lab.alone("machine", **options))):
        ends = [end["step"] for end in lab.notes("ends")]
        expect(set(ends) == {60}, f"train() has returned before step 60, in two runs after the steps {ends}")


main(run)
