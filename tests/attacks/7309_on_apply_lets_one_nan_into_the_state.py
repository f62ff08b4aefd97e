"""A PyTorch job's `on_apply` keeps a running mean of `job.grad_norm` in `extra_state`, by which a hook clips. One
sample gives a gradient that is not finite.

Right: that step leaves no NaN in the state (D120, D210), or the program is refused. The control has no such sample.
"""

import math

from harness import CONTROL, expect, main, need
from lib_1401 import errors_of


def run(lab):
    machine = lab.alone("job", workers=2, program="p7309_adaptive_clip.py", BAD=-1 if CONTROL else 20)
    need(machine.ended, "the run to end", 120)
    for end in lab.notes("ends"):
        facts = f"the job has {end['outcome']} with a running mean of {end['mean']} and weights of {end['weight']}"
        expect(math.isfinite(end["mean"] + end["weight"]), f"{facts}, and exit code {machine.poll()}")
    is_refused = not CONTROL and "UsageError" in machine.log()
    expect(lab.notes("ends") or is_refused, f"the run failed: {errors_of(machine)[-1:]}")


main(run)
