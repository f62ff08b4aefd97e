# The job's only state was dropped because it was ahead of an old or empty ledger

Status: fixed.

**How it showed.** An independent review combined four faults. The ledger comes back old or empty, the store loses its data, and all hosts but one lose their disks. That one has applied a step which is not committed, and is paused through the takeover.
When it woke, the job waited for ever for saved data, and `instep status` advised `instep recover`.

**Cause.** A new term leaves the ledger's open attempt [undecided](../early-release.md) while no worker that is there has the committed state. An old ledger doesn't have that attempt, so the fence gave the step up for good, and with it the worker's state.

**Fix.** Such a term leaves all further steps of the last record's term undecided (`JobState::undecided_term`), by the same rules. A host of that very term, with a state and a later step, makes the leader start again and adopt its steps.
The first admission ends that. A host of an earlier term can't, since a term in between may have told workers that its step is refused.

**What is left.** If the ledger is lost a second time before that host returns, the step is given up as before. The abstract model in `crates/model/src/release.rs` doesn't have this rule.

**Test.** `it_also_keeps_it_if_the_ledger_comes_back_old_or_empty` in `crates/sim/tests/scripts/early_release.rs`, which fails without the fix.

**Cost.** One saved field, and one more start of the leader when such a host returns.
