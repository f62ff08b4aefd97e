# The padding of an array's elements was hashed and saved

Status: fixed.

**How it showed.** With a `longdouble` in the state, two workers drifted in step 1 and were given up. With an aligned structured array that `apply` had copied, the job ran, and its snapshot could not be loaded.
An independent review found it.

**Cause.** Such a type is saved as bytes, and some of those are padding, which NumPy neither sets nor copies.

**Fix.** Padding is read as zeros.

**Test.** The case `padding` in `tests/test_shared_containers.py`, which fails without the fix.

**Cost.** Such an array is copied whenever the state is read. A snapshot of `be907a1` whose padding is not zero gives `StateMismatch`.

**Review.** An independent review saw the test fail on the earlier code, read the mask for nested records, subarrays and either byte order, and found nothing.
