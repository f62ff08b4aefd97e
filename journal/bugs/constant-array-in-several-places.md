# A constant array that `apply` stores in several places makes a log that can't be replayed

**Status:** open.

**How it showed.** `apply` appended one array of zeros, a constant of the program, to a list in each step. The worker died after a snapshot. Its successor never got the saved hashes, and was given up
with `StateMismatch`. With `ZEROS.copy()` the job went on. Nothing wrong is committed, but the steps since the snapshot can't be resumed.

**Cause.** Which arrays share memory is hashed. On the first worker all those entries share it. On one that has loaded, the earlier ones are in new memory, and only the later ones are the constant.

**Test.** The case `constant_array_in_many_places` in `tests/test_shared_containers.py`, which is expected to fail.

**Attempts.** None was built. The first worker sees an array of the state put in a second place, exactly as when `apply` ties two weights. The successor sees a new array with equal values, exactly as
after a `copy`. A tie and a copy must be saved differently, so no description of the state alone is the same on both workers. What is left to try is to save the sharing without hashing it, which needs another
format of snapshots.
