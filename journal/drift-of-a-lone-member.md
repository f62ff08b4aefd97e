# A member that is left alone leaves its steps in the log

Status: current.

**The problem.** Nobody compares the state of a lone member, so [its drift became the model](bugs/7006-lone-members-drift-becomes-the-model.md). Only a second computation of the same steps can show it, and that needs a state from before them and their results.

| design | why not |
| --- | --- |
| Log the steps of a lone member under `--save-every`, and nothing else. | A snapshot replaces the log within seconds, so a job with a log had the same bug. |
| Go on taking snapshots, and keep the last confirmed one and its log beside them. | A record would have to name two snapshots, and joiners, exports and recovery choose between them. It takes more room than not taking those snapshots. |
| The member replays its own steps before each snapshot. | It alone would end the bug, at the end of a job too. But a healthy survivor would reload every few seconds, which the promises forbid, and each reload bets the job's only state on the store. |
| A joiner whose replay fails outranks the member. | One host with a stale program would end the job. |
| **Put the usual snapshots off while there is room. If a joiner's replay fails twice, the member replays too.** | Chosen. A sound member gets its own hashes again and goes on. One that has drifted fails like the joiner, and the job waits at the last step that can be replayed, as after any log that can't be. |

`protocol/src/job_state/left_alone.rs` has the rules. Nothing new is saved: the ledger's last 32 epochs say when the job last had two members.
The room is that of a learner's hold, 512 MiB or six states, and at most 1,024 steps and three quarters of what a commit record may describe. For a state of 15.8 GB and steps of 5.26 GB that is 18 steps, where a snapshot used to come after four.

## What failed
The first version had a host say that its worker had failed two replays, for as long as that worker had taken no step. In 2 of 400 seeds of `--always save-every`, such a worker had long since passed, and a later lone member replayed for nothing. Now only a new failure counts.
In one seed of 4,000, the order came after another worker had taken the member's place, so it now names its worker.
That version also bounded the log only in bytes, and the simulator's oracle found a snapshot that was 2,066 steps old.
The hold was at first the same in every store, and [filled a bucket with a quota](bugs/7703-lone-members-log-fills-the-store.md). Now a store must say how much room it has.

## What is left
A snapshot that is needed is still taken: when the member leaves or ends its loop, for a kept step or a repair, when the log can't keep up, and when the room is used up. In a bucket, under `--save snapshots` and without a store, [the steps are not held for a joiner](bugs/7707-lone-drift-in-other-modes.md). A drift before a snapshot then becomes the model, unless a joiner has replayed it.
That can't be ended without a second computation. The job would have to wait for another host, or have the member replay, and a job of one worker has the same limit.
