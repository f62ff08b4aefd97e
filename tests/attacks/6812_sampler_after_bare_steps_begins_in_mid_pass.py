"""A job takes a pass over one set by `step.samples`, and then a pass over a second through `data.sampler(job)`. There
is no fault.

Today: steps without a sampler don't count for the samplers' places, so the new one takes position 0 for its beginning.
It begins in the middle of a pass, many items are trained twice and as many never, and the host exits with 0. With
`begins_at="next"` it is the same.

Right: "a new sampler begins a pass with its first step" (D305), so each item is trained once (D116).

Control: the first set is read through a sampler too.
"""

from harness import CONTROL, main
from lib_6811 import expect_a_whole_pass

main(lambda lab: expect_a_whole_pass(lab, "sampled" if CONTROL else "bare"))
