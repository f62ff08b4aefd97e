"""A loop takes its items by `sampler.index`. For its second pass it makes a second sampler, for a data set that it
trains on as well. There is no fault.

Today: from then on the first sampler begins a new pass in every step, so it draws with replacement. Over a third of its
items are left out of the pass. Nothing warns. Under 0.2.0, each came once.

Right: each item once in each pass (D77, D126).

Cause: a step counts only for the newest group of samplers and the one that yields it. `Sampling._takes_over` in
python/instep/torch/_sampling.py takes any other for one that is about to take over, so its origin is always the end of
the last step.

Control: both samplers are made before the first loop.
"""

from lib_2402 import expect_whole_passes

from harness import main

main(lambda lab: expect_whole_passes(lab, "pairs"))
