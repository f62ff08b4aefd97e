# K31, K34, K37: Seeds that had not been traced

Status: fixed. It is not a bug. Each seed was run again on `17b4704` and read. None is a hang of the runtime. [K33](k33-needless-reloads.md) has those that are bugs.

**How it showed.** Sweeps of the simulator found them.

| seed | what happened | now |
| --- | --- | --- |
| 113000141 (K34) | The member with a wrong tensor was the only one left, so there was no mismatch. Its step waited for a snapshot, and the oracle demanded an error. | The oracle is corrected. |
| 129146849 (K33) | The leader made its fence before it had heard of a new host. The store failed the put, and the oracle judged the repetition by that host's answer. | The oracle is corrected. |
| 181139902 (K31) | Two coordinators with the wrong `--store` take turns every 3.8 s, and each says how to start it. The simulated operator wants to see one message for 4 s. | unchanged |
| 181134530 (K31) | The leader names `instep recover` for hosts that are gone. The oracle expects the message for two histories, after a ledger from before any host. | unchanged |
| 119179182 (K31) | The leader rightly names the job's `--store`. The oracle has forgotten that this process had changed its own. | unchanged |
| 191132990 (K37) | Steps go on throughout. One worker of 16 has had several of the simulator's random slow steps, and is kept out for 64 s, which would end 2 s after the oracle's deadline. | unchanged |
| 171266426 (K37) | `instep store --none` with a state of 16 GB takes 13 s, and the snapshot after it is being written when the oracle's 20 s are over. | unchanged |
| 172505070 (K37) | One machine creates several jobs on empty ledgers, and the disk of an earlier one returns. That job has rightly finished, and the oracle waits for the last one. | unchanged |
| 411029994 | A worker left with notice after the job had finished, so the simulator didn't replace it. A restored ledger and `instep recover` then began the job again, one worker below `--min-workers`, and `status` said so. | Such a recovery now counts as an accepted loss, after which the simulator does replace the worker. A script in `new_job.rs` shows that. |

"Unchanged" means that the simulator may report such a run again. That rests on reading the traces, and none of those runs was continued to its end.

**Test.** `a_lone_member_with_another_script_gets_no_error_while_its_step_waits` and `a_fence_that_is_put_again_is_judged_by_what_its_leader_knew_when_it_made_it` in
`crates/sim/tests/scripts/no_harm.rs` fail without the two corrections.

**Cost.** None.
