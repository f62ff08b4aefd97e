# A drifted member's share entered an evaluation

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** Healthy workers got an error sum of 40,000 for 0. The trainers' shared evaluations go through the same call.
- **Cause.** The leader counted the first result of a share, whatever state it came from.
- **Fix.** Each request has the hash of the worker's whole state, from before its loop could borrow that. Only results with one hash are added up. A worker with another hash gets those sums if their hash is confirmed.
- **What remains.** If no state is confirmed, as between two members that differ, a worker gets the sums of its own state. A replay inside `evaluate` would overwrite weights that the program has swapped in, and an error would end sound programs.
- **Test.** Scenario 7003, and `no_sums_rest_on_a_drifted_state_if_another_is_confirmed` in crates/sim/tests/scripts/evaluation.rs.
- **Cost.** One hash of the whole state in each step that is followed by an evaluation, at about 8 GB/s. A worker that has only loaded or replayed its state takes it in each call.
