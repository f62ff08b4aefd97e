# A load parted a constant of the program from the state, or wrote into it

Status: fixed. A step that stores a constant is refused, and must store a copy.

**How it showed.** `apply` appended one array of zeros, a constant of the program, to a list in each step. After a snapshot and a kill, no worker got the saved hashes, and each was given up with `StateMismatch`.
An independent review found the reverse too. The state began as `{"w": start}`, and `apply` replaced that entry and went on reading `start`. A load wrote the weights into `start`, and the job finished with a wrong model.
An independent review found it.

**Cause.** Which arrays share memory is hashed. On a worker that had loaded, the earlier entries were in new memory, and only the later ones were the constant. And a load refilled whatever it found in a place.

**Fix.** [The state is closed](../closed-state.md). A constant may still be an entry's first value, and no load writes into one that a step has replaced.

**Test.** `tests/test_shared_containers.py` and `tests/test_ties_and_logging.py`. Their five expected failures are now refused in step 1. `first_value_beside_a_computed_key` is exact with `local=`, and `copies_of_constants` is the upgrade of the others.

## What 759261fb tried
This is the record of the guesses that the closed state has replaced. Its arguments hold only while every program must be accepted.

**Its fix.** At `join`, `_constants.py` follows the variables and attributes that `apply`'s code names. If `apply` adds such an object, the state records its places by its name, and a load puts the worker's own object there.
The state also records which entries have lost their first value, and a load gives those new memory. It still refills one that the program seems to move along with the entry: `apply`'s code assigns to its variable, or an object of a library holds it.
In a dict that the code uses only with literal keys, an array under a key that it never assigns is left alone. That choice is not hashed. If a named variable moves along although the code didn't show it, the first such step after a load raises `UsageError`.

**Cost.** Renaming a constant that `apply` adds makes the log since the last snapshot unusable. The objects that `apply` named at `join` are not freed before the job is closed, unless they were in the state.
A load holds the old and the new memory of replaced entries, up to 15.8 GB more if `apply` replaces everything. A program that moves a replaced entry along where neither its code nor its variables show it no longer has it refilled, and gets no error. docs/api.md never allowed that.

**Review.** An independent review found that the first fix failed ordinary programs. It hashed the name of every variable that still had a replaced first value, so a job failed if one worker kept the first weights to log the distance from them.
That part is undone, and the list of replaced entries takes its place. It needs no name, and so also protects a first value from a cache, and one in an object. The price is what the list below says of first values, which the first fix had mended if they had names.

Another review found that the rule for literal keys breaks programs that don't look up a replaced entry in the state, as docs/api.md demands. One that assigns the item under a second name for the dict now gets `UsageError` after a load.
One that changes the item in place and stores copies of it resumed with wrong values, and [now gets that error too](first-value-changed-in-place.md). The rule was kept, since the old bug gave wrong values to programs that keep all their state in `state`.

**What it left:**
- A load on a running worker writes into a constant without a name that `apply` has added and the job has since replaced. A first value is still written if it only seems to move along, as in a library's object, or in a dict that `apply` changes under a computed key or passes on.
- The log can't be replayed if `apply` stores a first value, or an array without a name, in several places at different steps.
- Hashes differ if only some workers have a second name for a constant that `apply` adds.

For constants without a name, and first values that seem to move along, docs/api.md says "Store a copy of any other constant".

**Attempts.** Giving new memory to every array that was not in the state at `join` mended the first. But `added_entry_that_is_looked_up_once`, which is sound, then ended with wrong values.
Recording which added entries have been replaced by another value mended the first and spared that program. But the log of `buffer_that_is_stored_in_every_step`, which is sound too, could no longer be replayed:
only a worker that has loaded sees its entry replaced.
Refilling no replaced first value at all mended those that only seem to move along. But `variables_that_follow_the_state` and `items_that_follow_the_state` could then never be resumed, and `library_that_follows_the_state` ended with wrong values in silence.
For the second, the state was given a copy of every array to which the program also referred, after each `apply`. That broke the same kind of program.
For the third, no names were recorded. `stored_and_changed_by_its_own_name` then ended with wrong values, and `constant_array_in_many_places` could not be replayed.

**Why no guess could work for an added constant.** A worker applies step 1, which adds an array that a cache holds too. Another worker loads step 1 and applies step 2, which replaces that entry by a new array that the program keeps. The first then loads step 2.
Two programs look like this to both workers. In `added_entry_from_a_cache`, with a log of its entry, the cached array is a constant, and must not be written. In `entry_that_is_adopted_on_first_use` the program goes on with it, so it must be.
