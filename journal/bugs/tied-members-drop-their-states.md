# Tied or disputed members drop their states although the saved data is lost

**Status:** fixed, but for the cases at the end. This is the rest of [L7's kind](log-lost-during-a-replay.md).

**How it showed.** In the simulator, one of two members drifts in step 6, and the store and both disks lose the saved data. Both workers were told to load the state anew.
`instep recover` then gave up all six committed steps, although a running worker had the right state. So it did if a result of three members was disputed, and two of them died before the majority was counted.
A first script deleted only the store's snapshot, and passed without any fix, since the hosts' disks have copies.

**Cause.** Only a sole survivor's replay had a trial read before it. After `ToHost::Tied` or `JobState::must_replay`, the host no longer counts the worker's state, even before any load has replaced it.

**Fix.**

- At a tie, a host of the tied workers does the trial read first (`integrity/tie.rs`), and keeps the data for the others. All keep their states meanwhile, and `instep status` says to stop the host that is not trusted.
- The hashes of a dispute go into the ledger as a `Contest`. If fewer than two veterans are left before the dispute is decided, it becomes that contest, which already has a trial read and a way out through `instep recover`. No saved type changes.

Making every dispute a contest from the start was considered and not built: each drift among hundreds of members would wait for a read of the whole state, although a majority decides it without one.

**Test.** `crates/sim/tests/scripts/tied_members.rs`. Four of its scripts were seen to fail without the fix, three of them with all committed steps given up.

**Cost.** One more ledger entry for each dispute, with the members' hashes. A tie waits for one host's read, which that host's own load then reuses. While a tie in a job's last step waits, the last snapshot is tried again and again. None of this was measured.

**What is left.**

- If the tie is in the job's last step, a worker exits 30 s after its loop has ended. If the data is lost and no operator has chosen by then, the steps are lost. `members_that_are_tied_in_the_last_step_wait_for_the_operator` is expected to fail.
  Keeping such a worker for as long as the contest lasts was not tried.
- From reading the code, with no script: there is still no trial read if spares dispute the only member under `--max-workers 1` (the leader only checks that it knows of no loss), if workers tie again after a replay was ordered,
  or if the leader and the other members all die between the dispute's entry and that of its hashes.
