# A dict or a list in two places of the state was not restored as one, or not as two

Status: fixed.

**How it showed.** The state began as `{"weights": p, "average": p}`, `apply` replaced the average, and no worker could load it again. In the reverse case, `apply` set `state["active"] = state["stages"][1]`
and counted through it. After a resume those were two dicts, and the job finished with wrong counts. So did ties in an object with `state_dict`, in `extra_state`, and in a hand-written optimizer.
An independent review found it.

**Cause.** A snapshot recorded which arrays share memory, and nothing about containers. A load refilled whichever container it found in a place.

**Fix.** Every tie is recorded (`_ties.py`). All workers have the same ones, since [the closed state](../closed-state.md) refuses a step that stores one of the program's own containers.

**Test.** `tests/test_shared_containers.py`, where `tied_long_after_it_was_made` was an expected failure, and `tests/test_state_fuzz.py`.

## What 759261fb tried
This is the record of the guesses that the closed state has replaced. Its arguments hold only while every program must be accepted.

**Its fix.** The state records the places of each shared container that all workers can identify (`_ties.py`): one that is still where it was at `join`, one that `apply` has made for several places or has changed in them,
and a [constant of the program](constant-array-in-several-places.md). A load fills one container for each group, and never one for two places that are apart. In PyTorch that covers the program's own schedulers
and `extra_state`, and the plain dicts and lists in a hand-written optimizer's attributes and `state`.

**Cost.** The saved tree has a key `ties`. Each `apply` walks the containers twice, which took 2 to 6 ms for 400 dicts with 1,200 arrays. An object's `state_dict` is called twice more in each step.
A container that `apply` replaces is freed only when it returns.

**Review.** An independent review found that a worker which had joined twice recorded other ties than a new one, so that its steps could not be replayed. The record no longer depends on a worker's own `join`.
It then compared workers that had loaded, forwards and backwards, with one that had not, in 1,600 random programs. The differences that are left come from the case below, or from constants without a name. Read-only arrays and padding held.

A second review found that the fix failed ordinary programs. It told a new container from a constant by its reference count, so a job failed if one worker kept a record for its log that `apply` had put in two places
(`tests/test_ties_and_logging.py`). A new container now counts unless the state had an equal one, which may be a load's copy of the same constant. That gives up the tie of such a container until it is changed.
Of 600 random programs, 566 had other hashes on a worker that logs; now none of 1,000 has, also after a load forwards or backwards. Reference counts still enter an object's record at `join`, which is copied from one worker like the values.
Eleven kinds of callable held (on Python 3.11 only), as did AdamW, SGD, a hand-written optimizer, three schedulers and tied embeddings through a resume, a kill and a rejoin. The adapter copies no tensor for the record, unless a `state_dict` of the program's own does.

**Attempts** for the rest, which `test_a_container_of_an_earlier_step_that_has_just_been_tied_is_still_tied` shows. Recording every tie mended that test. So did recording each tie to a container to which nothing but the state refers.
With either, the sound program `constant_that_is_made_late` got other hashes after a load than without one.

**Why no guess could work.** Let `x` be at `state["a"]` since an earlier step, and let the program also refer to it, as a log does. Three programs now set `state["b"]`: to `state["a"]`, to the constant `x` from a cache, or to a copy that they log.
Without a load, the first two leave the same objects. After a load, the last two do. Any workers may write the slices of one snapshot, so each program must be saved alike with and without a load, and hence all three alike.
But a later write to `state["b"]` must change `state["a"]` in the first, and not in the third. docs/api.md says that such a tie "is restored only once `apply` has changed that container in a later step".
