# After two ledgers, a job waited for ever for steps that its host had dropped, and named no command

Status: fixed.

**How it showed.** A sweep of the simulator found it. `instep-sim --faults SecondLedger,StoreBack,AcceptLoss,NewFleet,PauseMachine,Mistake --trace 119594663` fails on `a5b0a7f4`, as it did on `6abd1de`. The job has one host and no store.
It stands still with "a host that has step 57 and a disk that works", which breaks B8 and D47. No state is wrong. `instep recover` answers "Nothing is lost" and changes nothing, with or without `--accept-data-loss`.
Restarting the coordinator or the host ends the wait. It has not been tried on real processes, or with a store. Of 2,000 other seeds with those faults, from 905,100,000, none failed.

**Cause.** The host follows a rival leader, which has another ledger. It tells the first leader that step 56 is committed and that it has the results of the agreed steps 57 and 58. The rival then commits those steps, so the host drops their results.
The host is paused, and an operator's `instep recover --accept-data-loss` is carried out from the old answer. Its fence keeps 57 and 58 as agreed steps that this host has yet to save.
When the host wakes, its workers' later steps are given up. It fails every write of step 57, and no worker can replay that step for a snapshot. `give_up_if_stranded` in `coordinator/durability/mod.rs` gave agreed steps up only if their hosts were gone, and this one was there.

**Fix.** A host that is told to save an agreed step whose results it lacks now says so, and no longer counts as having them (`report_lacking` in `host/segments.rs`).
Another host then saves the step. If none has it, the existing rule begins a new term, which asks every host again and gives up only what none holds. So a mistaken report could cost a term, but no step that a host still has.

**Test.** `a_job_goes_on_or_names_a_command_after_a_loss_has_kept_steps_that_a_rival_committed` in `crates/sim/tests/scripts/decisions.rs` fails without the fix. The seed passes with it.
In 1,000 seeds of the full sweep and 1,500 with the faults above, no host sent the new report, and none failed. The fix has not been tried on real processes.

**Cost.** One more message, `LacksResults`, in version 4 of the protocol.

**Review.** An independent tester read the fix, and found no way for a mistaken report to lose a step. Four jobs on real processes ran through 192 faults on `d8fc1151`, and lost no step and never stood still.
They had no rival leader on another ledger, so they show only that the fix does no harm in other cases.
