# A load parted a constant of the program from the state, or wrote into it

**Status:** partly fixed. It is fixed for a dict state and a constant that `apply`'s code names at `join`. No fix is possible for other constants.

**How it showed.** `apply` appended one array of zeros, a constant of the program, to a list in each step. After a snapshot and a kill, no worker got the saved hashes, and each was given up with `StateMismatch`.
An independent review found the reverse too. The state began as `{"w": start}`, and `apply` replaced that entry and went on reading `start`. A load wrote the weights into `start`, and the job finished with a wrong model.

**Cause.** Which arrays share memory is hashed. On a worker that had loaded, the earlier entries were in new memory, and only the later ones were the constant. And a load refilled whatever it found in a place.

**Fix.** At `join`, `_constants.py` follows the variables and attributes that `apply`'s code names, through the program's own functions and small containers. The state records which places hold such an object, by its name,
once `apply` has stored it, or has replaced it while the variable still has it. A load puts the worker's own object into those places, and writes no other entry into it.

**Test.** The cases `constant_array_in_many_places`, `constants_by_way_of_the_state`, `constants_as_first_values` and `stored_and_changed_by_its_own_name` in `tests/test_shared_containers.py` fail without the fix.

**Cost.** Those names are hashed, so renaming such a variable makes the log since the last snapshot unusable. The objects that `apply` named at `join` are not freed before the job is closed, unless they were in the state.
A program that trains an array by its own name, and replaces its entry by a copy in each step, no longer has that array refilled. docs/api.md never allowed that.

**Left.** A constant that is made after `join`, is reached only through a library such as a cache, is in a container of over 1,000 items, or is stored in an object with `state_dict`. Two tests are expected to fail:
`test_a_log_can_be_replayed_with_a_constant_array_that_was_made_after_join` and `test_a_load_does_not_write_into_a_constant_without_a_name`.

**Attempts.** After each `apply`, the state was given a copy of every array to which the program also referred. That mended the first test. But a sound program that looks a late entry up once, and then updates it by its own name, ended with wrong values.

**Why no fix is possible.** The argument for [containers](shared-dicts-and-lists.md) holds for arrays: a tie, a constant and a copy would all have to be saved alike. As for writing, a new worker sees an array in the state to which something
else refers, and a snapshot in which that entry has been replaced. If the reference is a constant, the array must be left alone. If `apply` moves it along with the entry, the array must be refilled. Without a name there is nothing by which the snapshot could say which.
