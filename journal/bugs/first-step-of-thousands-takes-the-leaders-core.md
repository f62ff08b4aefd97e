# In the first step of 4,096 workers the leader had no time for anything else

Status: fixed. No step was lost, and nobody healthy was removed.

**How it showed.** huge.toml with 256 hosts stood still for 13 s in its first step, with the leader at a whole core, until a standby took over. In two of three further starts the same showed in the leader's profile, and ended by itself within 4 s.

**Cause.** The leader looks for its next entry after every message. With fewer than two veterans, that judges the hashes of all members again, and a first step waits for its snapshot while thousands of messages a second arrive.
A profile had `Audit::merge` and its maps first. The slower the leader was, the longer the wait, so this fed itself.

**Fix.** In such a step of 128 members or more, it decides only at its ticks (`coordinator/mod.rs`). That costs the step 40 ms at most for each entry. The simulator gives every message the same cost, so no script shows this.
[The final runs](../runs/figures-width.md) are the check.
