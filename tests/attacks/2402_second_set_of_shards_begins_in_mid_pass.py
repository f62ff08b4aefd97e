"""A job trains one pass over 2,000 items in shards, and then one over 800 others, each with `data.sampler(job)`. There
is no fault.

Today: the second loop takes exactly 800 samples, but many of its items are never trained, and as many twice. Nothing
warns.

Right: each item once in each pass (D77, D116). "A sampler that takes over from another begins a pass with its first
step" (docs/data.md).

Cause: `KeyedSampler.index` in python/instep/data/_sampler.py overrides the method that subtracts the sampler's origin,
so the fix of 1353 misses it.

Control: the first data set has 1,600 items, which is a multiple of 800.
"""

from lib_2402 import expect_whole_passes

from harness import main

main(lambda lab: expect_whole_passes(lab, "shards"))
