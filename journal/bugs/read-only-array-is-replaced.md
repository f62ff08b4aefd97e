# A load replaced a read-only array, and left the program's own behind

Status: fixed.

**How it showed.** A program kept its weights read-only outside `apply`, and referred to them by a name of its own. After a resume the state had another array,
which no step changed, and the job finished with the weights of the first run. An independent review found it.

**Cause.** NumPy doesn't let a view be written if the array that owns the memory is read-only, and the load then made a new array.

**Fix.** The load of a dict state unlocks that owner meanwhile, if `apply` has never replaced the entry. An entry that it has replaced may have begun as a constant of the program, which must not be overwritten.

**Test.** The case `read_only` in `tests/test_shared_containers.py`, which fails without the fix.

**Cost.** None. Memory that NumPy doesn't own and can't write, such as a file that is mapped for reading, is still replaced if its values differ.

**Review.** An independent review saw the test fail on the earlier code. It found that a constant which is not locked [was overwritten](constant-array-in-several-places.md).
