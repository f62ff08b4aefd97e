# An `OrderedDict` in the state lost its order in a load

Status: fixed.

**How it showed.** An independent tester of the clients found it. `apply` used an `OrderedDict` as a queue. After a resume, "10" came before "8", so it evicted the wrong entry without an error.

**Cause.** The keys of every dict are saved in sorted order. docs/api.md said that their order is no part of the state, but it also lists `OrderedDict` as supported.

**Fix.** The order is saved with the class, and hashed, unless it is that of the keys at `join` followed by the others in sorted order (`_orders.py`). Older snapshots have no order, and load as before.

**Tests.** `test_an_ordered_dict_keeps_its_order` and the first case of `test_ordered_dicts_keep_their_order_through_a_load_and_a_replay` in `tests/test_torch_programs.py` fail without the fix.

**Cost.** New keys are sorted once more in every step. An older log whose steps make another order can't be replayed. Workers whose orders differ are now taken to have drifted, once `apply` changes them.

**Objects.** 759261fb saved no order in an object's `state_dict`, because an object that builds its `OrderedDict` from a plain dict may not bring the order back, and could then not be resumed.
The order is now saved there too, except in a PyTorch module's own `state_dict`. Such an object gets a `StateMismatch` at the load, which its `load_state_dict` can mend, where a queue was wrong in silence.
`test_an_ordered_dict_keeps_its_order` in `tests/test_closed_objects.py` covers it.
