# `all_gather` lacked the dimension of ranks

- **Found by** an independent review of the trainers.
- **How it showed.** In a Lightning validation, `all_gather(counts).sum(0)` summed the classes, and gave an accuracy of 0.75 in place of 0.5.
- **Cause.** The strategy inherited the single device's `all_gather`, which adds no dimension. DDP adds one even for one rank.
- **Fix.** The result has a first dimension of 1. Lightning documents none for a `world_size` of 1, so a script that flattens only `if world_size > 1` is right too, and works under 0.2.0. A call keeps the old shape if a file on its stack has such a test.
- **Other options.** Always adding the dimension would silently break those scripts. A refusal would end both kinds. Looking only at the calling function misses a test in a helper.
- **Cost.** The rule reads the source, and is a guess. A script that expects no dimension, and tests for that in some other way or not at all, gets one now.
- **What is left.** A file that has such a test for another purpose still gets no dimension, which has an expected failure. After training, the call has only the worker's own value.
- **Test.** Scenario 3915 in tests/attacks, and tests/test_lightning_gathering.py.
