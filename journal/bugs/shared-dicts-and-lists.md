# A dict or a list in two places of the state was not restored as one, or not as two

**Status:** partly fixed. A tie that `apply` has made is lost if a load comes before `apply` first changes that container.

**How it showed.** The state began as `{"weights": p, "average": p}`, and `apply` replaced the average. No worker could load it again: each got `StateMismatch`.
If the two were still equal, the load succeeded and tied them again. In the reverse case, `apply` set `state["active"] = state["stages"][1]` and counted through it.
After a resume those were two dicts, and the job finished with wrong counts. A `state_dict` with one dict in two places came back as two as well.

**Cause.** A snapshot recorded which arrays share memory, and nothing about containers. A load refilled whichever container it found in a place.

**Fix.** The state records which places have left a container that they shared at `join`, and the places of each container that `apply` has changed while it was shared
(`_ties.py`). A load fills one container for each such group, and never fills one for two places that are apart. For an object with `state_dict`, only ties from before `join` are followed.

**Test.** `tests/test_shared_containers.py`. The cases `untied`, `untied_in_the_other_order`, `untied_while_equal`, `tied_later` and `tied_in_an_object` fail without the fix.

**Cost.** A new key `ties` in the saved tree, only in such states. Each `apply` of a dict state first walks its containers, which took 0.1 ms for 1,200 arrays.

**Left.** `test_a_container_that_was_tied_and_has_not_been_changed_since_is_still_tied` is expected to fail. Ties that `apply` makes inside an object, and ties in the PyTorch adapter's state, are not restored either.

Recording every tie was considered and not built, since it breaks the sound program `constant_in_many_places`, which stores one constant dict in each step. A worker that has never loaded
sees a container of the state put in a second place, as in `tied_later`. One that has loaded sees a new container with equal contents, as after a `deepcopy`. Both must get the same hash.
A fix is left to try for ties to a container that was in the state at `join` and has never been replaced, since a load keeps that very object. It needs a record of all such containers, which changes every saved state.
