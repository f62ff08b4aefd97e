# Second readings: the wait for a second host

An independent review, which wrote none of these changes, read the tests that were replaced when a job without a store [stopped committing with one
copy](../bugs/704-716-one-copy.md), and when [the copies on a failing disk stopped counting](../bugs/109-copies-on-a-dead-disk.md). "Tightened" means that the review wrote
the stricter form, and saw it pass.

| test | verdict |
| --- | --- |
| The model, with a host that crashes | The old form was wrong, since it demanded that the lone host finish. **Tightened** where a timer overtakes saving: with two copies no witness is dropped. |
| The model, with a live host that is removed | **Too weak.** That host comes back, so the job does finish with two copies, and the new form no longer demanded it. **Tightened** to demand that, and the same cases as before but for a dropped witness. Three searches that are ignored for their size keep the weaker form, since the review did not run them. |
| The model's flaw `CarryAnything`, with one copy | Right. The flaw must still be caught, by the same rule. |
| `witnesses.rs`, where dropped hosts' disks fill first | Right where one host is left, and the demands are the same. Where two are left the old form was **not wrong. Restored** there. |
| `a_host_keeps_its_promise_across_a_restart`, with one copy | Right. It still fails if a host forgets its promise, which the review tried. |
| Four scripts in `copies.rs`, with one more host | Right. Each demanded a commit or a snapshot with one copy, and demands the same with two. |
| `test_bad_disks.py`, with three hosts dropped of five | Right. The dropped hosts are still the majority. |
| `test_bad_disks.py`, with a second host that has no data | Right, since that host can't supply what is tested. After `instep recover` one host may go on alone, so there the old form was **not wrong. Restored** there. |
| `test_cursor.py`, `test_loop_endings.py` and `users_loop.rs`, with `--copies 1` | Right. Each leaves one host alone without warning, and no assertion has changed. |
| `a_full_disk_lets_go_of_what_is_only_held` | The old form was wrong to reject an empty disk, but the new one accepted any. **Tightened:** it may be empty only after a later snapshot. |
