# A floating-point sum that fits its type can overflow midway

**Status:** open. It takes three or more members, and terms of both signs whose magnitudes add up to more than the type's greatest number.

**How it showed.** An independent review varied [scenario 344](344-mean-of-large-floats.md) over types, operations and 1 to 9 members. Every mean and every integer sum
was right. But the `sum` of the float32 terms max, max and -max is infinite, with no error, and on several hosts such a sum can be NaN. So it is for bfloat16 and float64.
That breaks the letter of D10, by which a result is right to within rounding. All members get the same bits, and NumPy's own sum overflows in the same way.

**Cause.** Only the terms of a mean are scaled down before they are added.

**Fix.** None has been tried. Scaling the terms of a sum too would cost bits of every sum of subnormal numbers, which is exact today.

**Test.** `tests/test_extreme_sums.py::test_a_float_sum_that_fits_its_type_is_finite_or_an_error` is expected to fail.

**Cost.** None.
