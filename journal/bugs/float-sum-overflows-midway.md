# A floating-point sum that fits its type could overflow midway

Status: fixed. It took three or more members, and terms of both signs whose magnitudes add up to more than the type's greatest number.

**How it showed.** An independent review varied [scenario 344](344-mean-of-large-floats.md) over types, operations and 1 to 9 members. Every mean and every integer sum
was right. But the `sum` of the float32 terms max, max and -max was infinite, with no error, and on several hosts such a sum could be NaN. So it was for bfloat16 and float64.
That broke the letter of D10, by which a result is right to within rounding. All members got the same bits, and NumPy's own sum overflows in the same way.

**Cause.** Only the terms of a mean were scaled down before they are added.

**Fix.** A sum is made as before, so no finite result changes a bit. An element that is not finite is summed again from terms that are divided by 2²⁰, and multiplied back at the end.
A partial with such an element is followed by a rescaled copy, which its length shows (`crates/reduce/src/kernel/rescaled.rs`). A sum that really doesn't fit is still infinite, as loss scaling expects.

Three simpler ways were not taken. Scaling every sum loses the bits of subnormal terms, wider partials double the traffic of every sum, and an error would end a program that skips a step whose sum is infinite.

**Test.** `tests/test_extreme_sums.py::test_a_float_sum_that_fits_its_type_is_finite_or_an_error`, which fails without the fix. Two tests in `crates/reduce/tests/all_reduce.rs` cover
three types, groups of hosts, subnormal and infinite terms, and random cuts.

**Cost.** Each partial and each result of a `sum` in bfloat16, float32 or float64 is read once more. A shard in which one is not finite is summed twice, and its partials take twice the bytes. Means cost nothing more.

**Review.** An independent review summed 300,001 huge, subnormal, infinite and NaN terms of each of the four float types, beside a mean and an integer sum, on six workers of three hosts for 30 steps.
One worker was killed in mid-step. All members, the retried step and the replays had the same bits, and true infinities and NaN stayed. The test on real processes was seen to fail without the fix.
