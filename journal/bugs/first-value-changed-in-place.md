# A resumed job went on from a first value that `apply` changes in place

Status: fixed. The program is refused before any load, and a work buffer is declared with `local=`.

**How it showed.** An independent review found it. The state began as `{"momentum": m}`. In each step `apply` changed `m` in place and stored `m.copy()` in that entry.
After a restart the job went on from the untrained `m`, and ended with a wrong model and no error.

**Cause.** A load writes nothing into the first value of an entry that `apply` has replaced, since it may be [a constant of the program](constant-array-in-several-places.md).
docs/api.md says to look such an entry up in the state, but nothing checked that. For an item of a dict, the rule for literal keys had caused the bug.

**Fix.** A step may not replace an entry whose first value has been changed and is still in use under another name (`_aliases.py`; see [the closed state](../closed-state.md)).

**Test.** `tests/test_first_values.py`. Of its two expected failures, `multiple_of_a_first_value` is refused, and `work_buffer_that_is_copied` is exact with `local=`.

## What 759261fb tried
This is the record of the guesses that the closed state has replaced. Its arguments hold only while every program must be accepted.

**Its fix.** After a load, `_first_values.py` watches each such object that does not have the job's values. If `apply` changes it, and the entry is then an equal copy in other memory, the worker raises `UsageError`.
That step's results were computed from the right state, and no later step is computed. The job can be resumed once the program is mended.

**Tensors of a module.** The first fix missed a state that began as `model.state_dict()`, since a load frees those tensors while their memory stays the model's. A tensor is now followed by its memory, and `weight_of_a_module` fails without that.
A sound program may load the state into that model in its loop and in `apply`. The loop does not run in a replay, so such memory raises no error there, and the hashes decide. If only `apply` loads the model, it is a work buffer as below.

**Cost.** After a load, about 32 elements of each watched array are compared in each step, and the whole array is read once at the load. The saved state and the hashes are unchanged, and the PyTorch adapter is not affected.

**What it left:**
- A program is refused whose first value is only a work buffer, which `apply` overwrites and then stores a copy of. Nothing shows whether `apply` has read the buffer first. Giving the entry a first value of its own mends the program.
  The fix was kept, since this error is loud and the old bug was silent.
- If `apply` stores something else than an exact copy, such as a multiple, the job still goes on from the first value. That looks like `work_buffer_for_something_else`, which is sound.

**Attempts.** Refilling every replaced first value is what the library did at first, and it overwrote constants. Recording in the state which first values `apply` has changed in place was ruled out by reading:
a running worker that goes back to before that step no longer has the object in its state, so it would record something else and get another hash.
