# Values that were not finite passed for masks and records

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** Jobs finished with NaN weights after minus infinity in an accumulator (2002), a NaN beside a clipped infinity (2003), or NaN in an array of
  float8, a structured array or a running norm (2005).
- **Cause.** An accumulator that was zero has the bytes of a stored mask. One new element passed for a record if the result had two. Only four types of float
  were read, and scalars counted only in a state without arrays.
- **Fix.** A step whose gradients have all been added to zeros has no mask. Only NaNs count towards the two elements, since clipping mends infinities. Python
  counts the other types. For 64 steps after a step that was not undone, an `apply` that fills an array of a gradient's size with such values gets an error.
- **Cost.** Those 64 steps read the state twice more if it has such a value. The running norm of 2005 gets that error and is not undone. At the step that stores
  it, it looks the same as a recorded norm, and undoing would also drop a sound program's loss scale. A mended `apply` goes on from the log.
- **Test.** Scenarios 2002 and 2003, and the last two tests of `tests/test_non_finite.py`. The running norm was [mended later](2005-nan-in-scalars-and-unusual-arrays.md).
