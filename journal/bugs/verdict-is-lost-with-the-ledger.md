# A paused host's verdict is lost with the ledger

Status: open. It is fixed but for one case, which has an expected failure.

**Found by** CI, in `test_a_bad_ledger_first_meets_most_hosts_but_not_those_that_carried_on` of tests/test_bad_disks.py.

**How it showed.** Three hosts were paused, and the others went on. The ledger was then emptied. When the three woke, one worker failed with "the verdict on step 41 is unknown".

**Cause.** Its host had voted for step 41, and was paused before it heard the verdict. `JobState::verdict` looks for that in the log and in the ledger's farewells. The step was no longer in the log, and the farewells were lost with the ledger.

**Fix.** A snapshot's manifest lists the last step of each of the newest 64 epochs, with its attempt (`epoch_ends.rs`). No step is agreed without every member's vote, so an attempt whose host has missed the next step is either in that list or void.
Each list is made from the one before and the steps since, so it needs nothing that only the ledger has.

Copying the farewells into the manifest was considered, and not built. A leader with an empty ledger doesn't know who has joined again since the snapshot, so it could pass on an outdated farewell, and call a committed step void.

**Cost.** A new field in manifests, which adds a few KB at most to a commit record. The verdict is still unknown if the ledger is lost and the host was away for more than 64 epochs.

**Test.** That test, which showed it in two of three runs, is no longer expected to fail. `crates/sim/tests/scripts/late_verdicts.rs` aims the pause at the vote, and fails if the list is kept empty. Its script with 70 epochs is expected to fail.
