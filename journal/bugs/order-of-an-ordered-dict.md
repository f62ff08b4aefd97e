# An `OrderedDict` in the state lost its order in a load

**Status:** fixed for a state that is a dict. It is open for an object with a `state_dict`, and so for PyTorch's `extra_state`.

**How it showed.** An independent tester of the clients found it. `apply` used an `OrderedDict` as a queue. After a resume, "10" came before "8", so it evicted the wrong entry without an error.

**Cause.** The keys of every dict are saved in sorted order. docs/api.md said that their order is no part of the state, but it also lists `OrderedDict` as supported.

**Fix.** The order is saved with the class, and hashed, unless it is that of the keys at `join` followed by the others in sorted order (`_orders.py`). Older snapshots have no order, and load as before.

**Tests.** `test_an_ordered_dict_keeps_its_order` and the first case of `test_ordered_dicts_keep_their_order_through_a_load_and_a_replay` in `tests/test_torch_programs.py` fail without the fix.

**Cost.** New keys are sorted once more in every step. An older log whose steps make another order can't be replayed. Workers whose orders differ are now taken to have drifted, once `apply` changes them.

**Left.** The second case is expected to fail. Saving the order for objects too was tried. It mended that case, but an object that builds its `OrderedDict` from a plain dict could then not be resumed at all,
since the order after its load differed from the saved one. That program is sound, and the state looks the same in both.
