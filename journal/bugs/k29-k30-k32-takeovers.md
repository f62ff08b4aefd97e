# K29, K30, K32: Three broken promises after several faults around a takeover

**Status:** open. No fix was tried. None of the three loses a committed step.

**K29: a refused step is committed after all.** Without a store, two hosts of five commit a step behind a partition. A leader on a copy of the ledger refuses that step to the other three, and dies before it commits one.
When the partition ends, their workers replay the step, and nothing stops the job. A fence with no step of its own doesn't count as a second history, since a disk doesn't say whether it was committed.
The variant with a store, a power cut and a lost fence has no test of its own; [L11](l11-refused-step-and-a-lost-fence.md) is a relative.

**K30: an epoch number is used twice.** Two leaders accept a loss from the same record, and the second sees no trace of the first. Both skip to the same epoch.
A random skip would make that unlikely. But the skip for a damaged record rests on knowing how far an earlier fence can have skipped, so each skip would have to grow well beyond 32 bits.
That skip is also multiplied by the number of records that can't be read, which may be millions. With skips of 10^9 two long runs would still collide about once in a hundred times, and larger ones could use up all 64 bits.

**K32: a needless wait for `instep recover`.** A takeover gives agreed steps up, and a second blackout damages one host's commit record. The pieces of those steps look like a sign that the ledger is behind,
so the job waits although two hosts of three are sound. A host could delete such pieces, but they are also the evidence that protects committed steps from a restored ledger.
A fix that is left to try: a host could say in which term a piece was written, and the leader could ignore one that a fence in its own ledger has given up.

**Test.** These are expected to fail: `a_step_that_was_refused_beyond_a_partition_is_never_replayed_there` and `pieces_of_steps_that_were_given_up_do_not_stop_a_job_that_has_lost_one_record` in
`crates/sim/tests/scripts/open_waits.rs`, and `two_leaders_that_accept_a_loss_from_one_record_use_different_epochs` in `coordinator/recovery/tests.rs`.

**Cost.** None.
