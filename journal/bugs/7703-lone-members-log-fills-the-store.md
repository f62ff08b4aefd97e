# A lone member's log filled the store

Status: fixed.

- **Found by** an independent test of the fixes. No release had it.
- **How it showed.** One of two hosts left a job whose bucket had a quota of 150 MB, for a state of 2 MB. The log took all of it, and nothing was committed again. Under `--save-every 3`, it took a quota of 40 MB.
- **Cause.** [The hold on a lone member's steps](../drift-of-a-lone-member.md) had the bound of a learner's hold. But a learner's hold is freed by deleting, and this one only by a snapshot, which no longer fitted.
- **Fix.** The steps are held only if the store says how much room it has. There, steps never take the room for the next snapshot. We had no design that is sure of more room in a bucket, short of fillers of the state's size.
- **Test.** Scenario 7703, and the last script of crates/sim/tests/scripts/left_alone.rs.
- **Cost.** In a bucket, [a lone member's drift becomes the model](7707-lone-drift-in-other-modes.md) at the next usual snapshot, as in 0.3.0. A directory whose quota the file system doesn't report can still be filled, which docs/sizing.md says.
