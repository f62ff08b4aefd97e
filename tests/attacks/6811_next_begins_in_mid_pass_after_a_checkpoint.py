"""A job begins from a checkpoint with `start_step=25`, and with data that have had no step yet. So their sampler has
`begins_at="next"`, as the table in docs/data.md and the error's hint say. It takes as many samples as there are items.
There is no fault.

Today: "next" is taken to be position 0, since no sampler has had a step in this job. The sampler begins in the middle
of a pass, so many items are trained twice and as many never. The host exits with 0. `instep.torch.Sampler` does the
same.

Right: "next" stands for the position of the sampler's first step, so each item is trained once (D209, D77, D116).

Control: the sampler has that position as a number.
"""

from harness import CONTROL, main
from lib_6811 import expect_a_whole_pass

main(lambda lab: expect_a_whole_pass(lab, "number" if CONTROL else "checkpoint"))
