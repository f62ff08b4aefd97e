# A spare's wrong replay was saved although a lost survivor's hash contradicted it

Status: fixed. [L16](l16-result-of-the-last-step.md) has the cases that remain.

**How it showed.** An independent review of the fix of L16 wrote three scripts. In each, one member of two reports its hash of the last step's result, both members are lost, and a spare's `apply` goes wrong in that step.

| the spare | what went wrong | cause |
| --- | --- | --- |
| is given the step only after the survivor's removal | Its state became the last snapshot. | Nobody asks for a replay's hash once no member is left. The leader compared only hashes that had been asked for, and only those workers replayed after a dispute. |
| has a large state, and ends its loop just after that removal | It returned as `"finished"` with the wrong state. | Its host gave the state up as unchecked, but told only workers whose loops it knew to have ended. |
| has a large state, and applies the step late | Its state became the last snapshot, although the leader had logged the disagreement. | The same. The snapshot that it was to load stayed in its inbox. |

**Fix.** The leader compares any lone worker's hash with that of the lost members, also one that comes with a step or a snapshot (`ResultHashes::sole_voter`). A difference is a dispute once the saved data has been read.
Every worker that had the step's result between the loss of the members and that dispute then replays it (`Worker::outlived_members`).
A host that gives up the unchecked result of a step which ended the members' loops tells the worker so, even if its loop has yet to end.

**Test.** `a_spare_that_replays_the_step_only_after_the_survivor_is_lost_is_compared_with_the_survivors_hash`, `nor_does_it_if_its_loop_ends_just_as_the_survivor_is_removed` and
`nor_is_that_state_saved_if_the_spare_applies_the_last_step_late` in `crates/sim/tests/scripts/unconfirmed_results.rs`, which fail without the fix.

**Cost.** If it was the lost survivor that had drifted, the first sound worker replays the log twice, which breaks D7 in the check's job `drifted_survivor_gets_a_notice`. Nothing tells that from a wrong replay. A spare with a large state may then load the state twice, once as unchecked and once for the dispute.
The simulator's oracle counted those two causes as one, and was changed to excuse one load for each.

**An attempt that failed.** Making those workers replay after any dispute reloaded sound ones for nothing, when a survivor's host ended its trial read after the survivor was lost. They now replay only if two hashes have differed.

**Review.** An independent tester of the core read the fix and [the change to the oracle](../readings/testers-core.md), and found no fault in the fix. On real processes, workers that restarted after a drifted survivor's host was killed
ended with the right state. A spare whose replay goes wrong was run only in the simulator, with 60 timings.
