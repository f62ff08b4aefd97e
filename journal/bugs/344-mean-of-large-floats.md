# 344: The mean of finite numbers was infinite

Status: fixed.

**How it showed.** Two workers averaged `finfo.min`, and got -inf. A lone worker's buffer did the same, since it is
multiplied by the number of samples. An independent review of `17b4704` found it.

**Cause.** The terms were weighted and added, and only then divided.

**Fix.** The weights and the divisor are both divided by the least power of two that is no smaller than the divisor. No
partial of finite terms can then overflow. Scaling by a power of two is exact, so other results keep their bits. Above
2²⁴ samples, where an f32 rounds the weights, there is one more halving, and a quotient that rounds past the greatest
float becomes that float. Partials in float64 would have doubled the traffic between hosts.

**Test.** `tests/test_extreme_sums.py::test_the_mean_of_the_least_float_is_that_float`, which fails without the fix, and
`a_mean_of_the_most_extreme_floats_is_finite_and_close` in `crates/reduce/tests/all_reduce.rs`. Scenario 344 passes.

**Cost.** A term that becomes subnormal loses bits: among 512 equal members, a float32 below 6e-36. The mean is then off
by at most the least subnormal for each member, 7e-43 in all. Partials between hosts have a new scale.

**Review.** An independent review read the scaling and found no fault. It [tightened the
reference](../readings/first-round.md#sums-and-the-last-step), which had come to repeat that scaling.
