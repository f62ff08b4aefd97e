# A paused spare holds up the last snapshot once the members have died

Status: fixed.

**How it showed.** In the simulator, during an independent review of [the fix for a paused spare](paused-spare-holds-up-the-last-snapshot.md). After the last step, a spare's worker
was paused, the members' workers were killed, and the leader restarted. Two new workers replayed the log, but three tries at the last snapshot timed out in 100 s.
`status` said that it was waiting for workers. No step was lost.

**Cause.** With no member, a silent spare is still asked for its hash, even if other workers have the state.

**Fix.** A paused spare is asked neither to hash nor to copy if the state can be checked without it: by members, by a saved hash, or by two other workers.
If only one other worker has the state and no hash is saved, it is still waited for, since nothing else would check that worker's replay.

**Test.** `a_paused_spare_does_not_hold_up_the_last_snapshot_after_the_members_have_died` in `crates/sim/tests/scripts/failed_copies.rs`, which fails without the fix.

**Cost.** The paused spare's state is not compared for that snapshot.

**Review.** An independent review varied that script 36 times: one to three members, a store or none, `commit` or `advance`, and a drift or a wrong replay. The simulator's oracles found nothing.
