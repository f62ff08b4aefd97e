"""A job with `local_steps=10` trains in epochs of 25 steps. Each is one pass with a sampler of its own seed, and ends
by `break`. There is no fault.

Today: every other epoch leaves items out, and trains as many twice. Nothing warns. Under 0.2.0, every epoch had each
item once.

Right: each item once in each pass (D77, D126). "A sampler that takes over from another begins a pass with its first
step" (docs/data.md). That can't hold with a second worker, so the first change inside a job's step is refused.

Cause: `Sampling.origin` in python/instep/torch/_sampling.py begins the pass at the end of the job's last step, which is
local step 20. The positions of local steps 21 to 25 have gone to the earlier sampler.

Control: epochs of 20 steps.
"""

from lib_1301 import is_refused, run
from lib_2402 import expect_whole_passes

from harness import CONTROL, expect, main


def epochs(lab):
    if CONTROL:
        return expect_whole_passes(lab, "epochs")
    machine = run(lab, "p2402_samplers.py", CASE="epochs")
    expect(is_refused(machine) and "multiple of 10 local steps" in machine.log(), "the change was not refused")
    expect(len(lab.notes("items")) == 26, "the refusal did not come in the second sampler's first step")


main(epochs)
