# `all_gather` lacks the dimension of ranks

**Found by** an independent review of the trainers.

**How it showed.** In a Lightning validation, `all_gather(counts).sum(0)` summed the classes, and gave an accuracy of 0.75 in place of 0.5.

**Cause.** The strategy inherits the single device's `all_gather`, which adds no dimension.

**It is open.** No fix was finished.

**Test.** Scenario 3915 in tests/attacks is expected to fail.
