# Steps go on while a kept step is saved

Status: current.

**The problem.** Since [no kept step may be missed](bugs/kept-step-is-missed.md), the next step waited for its snapshot. On a slow store that cost 48% when every 20th step was kept.
Once step N + 1 is applied, no worker has the state after N. So something else must have it for as long as any later step can survive.

| design | if the snapshot fails, or the leader is lost | why not |
| --- | --- | --- |
| The log commits later steps, and a worker rebuilds N from it. | One worker reloads. | It needs a log that keeps up, and then a snapshot takes only about three steps anyway. The slow stores where the wait hurts have no log. If the loops have ended, nobody can replay. |
| The usual three holders keep each slice, as in 0.2.0, and the later steps are given up if a slice is lost. | Mostly nothing. | A wave of preemptions that takes three hosts would make every survivor reload, which the promises forbid. |
| **Every member's host holds a whole copy, and nothing after N is committed first.** | Any one of those hosts saves N. | Chosen. It costs the state's size in each host's memory, and the time to copy that. |

`protocol/src/job_state/overtaken.rs` has the rules. They rest on one invariant: **only a host with a whole copy may have a step after N.** So whoever can save those steps can save N, and if nobody can, the old rule for stranded steps gives them up.
Nothing new is saved: a step is overtaken if the recorded policy wants it, and it lies between the committed and the agreed step. A new policy is therefore recorded only when no pending step would look overtaken under it.

## When steps still wait
A whole copy is not free. Among 64 hosts each usually copies a twentieth of the state, and such a fleet's snapshot is quick. So the hosts make whole copies only if the last snapshot took longer than a step and a copy at 2 GB/s.
Of the job's first snapshot, which one host saves while the others start, 1.5 s don't count.
A new leader has no such time yet, so its first kept step may wait. So does one after a snapshot that needed a second try: that is the sign of [hosts that don't outlive a snapshot](bugs/2502-preemptions-during-a-kept-step.md), and while the job waits, joiners can carry the state on.

A fleet without a store always waits, and so does a step that only `instep keep` has asked for. The window is unchanged, so with a log, steps go on for 10 s or six large steps at most.

## What it costs under faults
- A host without a whole copy admits nobody until N is saved. Its workers stop at N, where they can save it themselves if no member's host can use the store.
- Receipts come late by the snapshot's time, also for a worker with a notice. A blackout costs the steps that have overtaken N.
- If every member's host is lost during that snapshot, the job goes on from N or from the last commit. Before, a joiner could have taken the state from the members' memory.

## What failed
- **Joiners never got in** when each kept step was overtaken right after the last was saved: 8 of the first 600 seeds of `--always overtaking` hung. Now a host that one overtaking has kept out makes the next kept step wait, until it has joined.
- **The first definition took the first wanted step from the committed one on.** That was the last kept step itself when snapshots commit, so the overtaken one went unseen. We found it by reading, after a script had failed for another reason.
- **A segment of the log could span the kept step,** and so held back the receipts of steps before it. A test of `instep export --step` showed that. The kept step now ends its segment.

## Figures
In the simulator, with a snapshot of 3 s, steps of 0.3 s and every 20th step kept, 100 steps take less than 3% longer than without keeping, with the log, by snapshot and under `--save-every`.
`crates/sim/tests/scripts/overtaken_steps.rs` has that, and the faults.

After the fix for joiners, 3,300 seeds of `--always overtaking` passed: 1,200 plain, and 700 each with `save-every`, `snapshots,ending` and `frozen-states`. Of 800 more, [one failed](bugs/kept-scrub-chases-new-steps.md). No step was timed on real processes.
Of 700 seeds of `--always kept`, 10093 failed, as it does at 5bb1e376. That was [a mistake of the oracle](bugs/oracle-takes-a-lost-copy-for-a-commit.md).
