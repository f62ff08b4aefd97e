# K29, K30, K32: Three broken promises after several faults around a takeover

Status: fixed. None of the three lost a committed step, but the first fix of K32 could (see Review).

**How it showed.** An independent review of `17b4704` took them from this journal's open findings.

**K29: a refused step was committed after all.** Without a store, two hosts of five commit a step behind a partition. A leader on a copy of the ledger refuses that step to the other three, and dies before it commits one.
When the partition ended, their workers replayed the step. A fence with no step of its own counted as a second history only with a store.

Now it counts without one too, and a host syncs the fence before it tells a worker of the refusal (`CommitRecord::may_have_refused_step_of`, `host/refusals.rs`). The job stops with two histories, and `instep recover` ends that.
A fence that lacks even the initial state doesn't count, since that stopped a sound job whose `instep init` had been repeated. The two hosts still commit the step while the three are away, which is [L8](l3-l7-l8-minority-and-another-ledger.md).

**K30: an epoch number was used twice.** Two leaders accept a loss from the same record, and the second sees no trace of the first. They have the same evidence, so only chance can keep them apart.
After an accepted loss or a damaged record, a leader now goes on from one of nine million places, 1,000 apart, which its nonce picks (`recovery/fence.rs`). Two such runs of 10,000 epochs each meet about twice in a million times.
A block has 10^13 numbers. A leader skips one for each unreadable record as before, but at most 100, so that millions of those don't use the numbers up. Beyond that the same chance protects it.

**K32: a needless wait for `instep recover`.** A takeover gives agreed steps up, and a second blackout damages one host's commit record. The pieces of those steps looked like a sign that the ledger is behind.
The ledger now remembers the attempts and snapshots that it has begun for uncommitted steps (`Record::opened`), and a host leaves their pieces out of its answer. Nothing is deleted, and any piece that the ledger doesn't name still counts.
The job waits as before if the leader died in the moment before it recorded a snapshot, or if more than 1,024 were begun.

**Test.** Each of these fails without its fix. In `crates/sim/tests/scripts/open_waits.rs`: `a_step_that_was_refused_beyond_a_partition_is_never_replayed_there`,
`pieces_of_steps_that_were_given_up_do_not_stop_a_job_that_has_lost_one_record` and `nor_do_the_slices_of_a_snapshot_of_such_a_step`. In `coordinator/recovery/tests.rs`: `two_leaders_that_accept_a_loss_from_one_record_use_different_epochs`.
`hosts_remember_that_refusal_through_a_power_cut_and_recover_ends_the_wait` follows K29 to its end.

**Cost.** After a ledger was restored or copied, a job without a store may stop for a fence whose hosts refused nothing. Epoch numbers have 14 digits or more after an accepted loss, a damaged record or a failed first try on one machine.
The job's state, the inquiry and its answer have one more field. Without a store, a snapshot that is two or more steps ahead of the commits costs one ledger entry.

**Review.** An independent review found that the fix of K32 could lose committed steps. A leader puts a fence that gives steps up in its ledger and dies, and a leader on a copy of that ledger commits them.
If one host then lost its record and the others came back with old disks, the first ledger overlooked the pieces, and a step was committed twice. Such pieces now count again while the ledger's newest record is a fence that a witness lacks
(`Recovery::note_given_up_pieces`), so K32's wait remains if the second blackout comes before the witnesses have synced the fence. `pieces_of_steps_that_only_the_ledger_has_given_up_still_outweigh_old_disks` fails without that.

For K29 the review found no needless stop in scripts with two lost ledgers and cut-off hosts, or with a full, stalled or hung disk during a takeover. For K30 a script accepted 20 losses in a row, and by reading,
every place that keeps or parses an epoch has 64 bits. The page's tile now wraps a long number. Epochs pass 2^53 after 900 losses or failed first tries, or after 9 starts with 100 unreadable records each.
The pages and the metric then show them rounded, and nothing depends on those. The numbers run out after 1.8 million losses.
