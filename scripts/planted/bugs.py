"""The bugs, each as a few replacements of text. Nothing in the runtime knows of them."""

from .edits import Bug, Edit, never, scripted
from .excuses import EXCUSES
from .learners import LEARNERS
from .leaving import LEAVING
from .passes import PASSES
from .recovery import RECOVERY
from .retention import RETENTION
from .scripted import SCRIPTED
from .step_path import STEP_PATH
from .store_change import STORE_CHANGE
from .store_damage import STORE_DAMAGE
from .sweep_findings import SWEEP_FINDINGS
from .transfers import TRANSFERS

SUM = "reduce/src/sum.rs"
EXCHANGE = "reduce/src/exchange/mod.rs"
COORDINATOR = "protocol/src/coordinator/mod.rs"
SEGMENTS = "protocol/src/coordinator/durability/log/segments.rs"
COPIES = "protocol/src/coordinator/durability/replication/copies.rs"
DISK_COPIES = "protocol/src/coordinator/durability/replication/disk_copies.rs"
RECORDS = "protocol/src/coordinator/durability/records.rs"
AUDIT = "protocol/src/audit.rs"
WORKER_EVENTS = "protocol/src/host/workers/events.rs"
FEEDING = "protocol/src/host/workers/feeding.rs"
ENDING = "protocol/src/host/workers/ending.rs"

# Only the second worker of a host, and only in the first tensor of a round.
DROPPED = [Edit(SUM, "|&(_, weight)| weight >", "|&(who, weight)| (who, tensor) != (1, 0) && weight >")]
# The second host's partial.
TWICE = [Edit(SUM, "summary } in partials.iter()", "summary } in partials.iter().chain(partials.get(1))")]

OLD_CHUNK = [
    Edit("agent/src/collective/all_reduce.rs", ".filter(|_| head.attempt == self.attempt)", ""),
    never(EXCHANGE, "head.attempt != self.team.attempt"),
]
# An old chunk takes the place of the true one, which then looks like a duplicate and may void the attempt in time.
NO_COMPLAINT_OF_CHUNKS = [
    Edit(EXCHANGE, "return self.keep(from, head, payload);", "return self.keep(from, head, payload).or(Ok(()));"),
    Edit(EXCHANGE, "self.deliver(from, head, payload)?;", "self.deliver(from, head, payload).ok();"),
    Edit(EXCHANGE, "self.refused.push_back((from, why));", ""),
]

# `Committed` is sent once the ledger has the record.
UNWITNESSED = [Edit(RECORDS, "self.awaited().is_some_and(Witnesses::is_empty)", "self.awaited().is_some()")]
# A commit record names results that are still being written.
EARLY_RECORD = [
    Edit(SEGMENTS, "|write: &PartWrite| write.finished.is_some();", "|_: &PartWrite| true;"),
    Edit(DISK_COPIES, "copies.iter().filter(|copy| copy.synced.is_some()).map(", "copies.iter().map("),
]
# The leader waits neither for a step's results to be synced, nor for its commit record.
EARLY_COMMIT = EARLY_RECORD + UNWITNESSED
# Hosts hand a step to workers that wait in `commit` as soon as it is agreed.
EARLY_APPLY = [Edit(FEEDING, "awaited.step.step <= cx.committed.step", "awaited.step.step <= cx.job.agreed")]
# Hosts tell their workers that a step is committed as soon as it is agreed.
EARLY_RECEIPT = [Edit(FEEDING, "let step = step.min(cx.committed.step);", "let step = step.min(cx.job.agreed);")]
# A worker keeps the receipts of steps that were given up, and hands them out once those numbers are committed.
RECEIPT_BY_NUMBER = [
    Edit("protocol/src/worker/receipts.rs", "self.uncommitted.retain(|receipt| Some(receipt.start.step) <= kept);", "")
]
# A starting leader gives up every step that is not committed, whoever holds it.
HELD_STEP_GIVEN_UP = [
    Edit("protocol/src/coordinator/recovery/resume.rs", "is_held(step.attempt)", "is_held(step.attempt) && false")
]
NO_SYNC = [Edit("storage/src/disk/writer.rs", "self.file.sync_data()?;", "")]
# The same through the page cache, where more is lost than in a device's cache.
NO_DIRECT_WRITES = [Edit("storage/src/disk/writer.rs", "direct::enable(&file);", "")]

# A deposed leader takes its appends for landed, and doesn't look whether it is still in office.
NO_FENCING = [
    never(COORDINATOR, "!landed"),
    Edit(
        "protocol/src/coordinator/reading.rs",
        "self.check_office(from, &page);",
        "self.cx.out.push_back(Action::Pulse { lacks_hosts: false });",
    ),
]
# Hosts remember how far the job has got, and a leader that they find behind steps down.
HOSTS_OBEY_ANYONE = [
    never("protocol/src/host/following.rs", "!self.witness.accepts(&record.commit)"),
    Edit(
        "protocol/src/host/following.rs",
        "(self.cx.leader, self.inquiry) = (None, Some((link, inquiry)));",
        "self.inquiry = Some((link, inquiry));",
    ),
]

# The leader deletes the newest snapshot.
NEEDED_DELETED = [
    Edit(
        "protocol/src/coordinator/durability/retention/objects.rs",
        "Class::Foreign | Class::Needed => false,",
        "Class::Foreign | Class::Needed => self.committed.snapshot_id() == Some(object.id),",
    )
]

# The log is committed as soon as one host has synced it, whatever `--copies` is.
ONE_COPY_OF_LOG = [
    Edit(SEGMENTS, "!self.copies.is_complete(cx)", "self.copies.replicas(cx).any(|(_, hosts)| hosts.is_empty())"),
    Edit(SEGMENTS, "!copies::has_enough(cx, replicas)", "!copies::has_enough(cx, replicas) && false"),
]
# No snapshot is taken to replace a lost copy, as long as another is left.
COPIES_NOT_REPLACED = [
    Edit(COPIES, "lacks_copies |= !are_enough(", "lacks_copies |= holders.is_empty() && !are_enough("),
]
# A disk that was late is given no copies for 30 s, however few that leaves.
LATE_DISKS_LEFT_OUT = [
    Edit(COPIES, "&& takes_part(cx, peer)", "&& takes_part(cx, peer) && cx.now >= peer.shunned_until")
]
SPARES_LEFT_OUT = [
    Edit(
        COPIES,
        "let is_welcome = cx.fleet.earlier_twin(cx.now, host).is_none();",
        "let is_welcome = cx.job.membership.host(host).is_some();",
    )
]
# Witnesses that were late are left out whenever `--copies` others remain.
FEW_WITNESSES = [
    Edit(RECORDS, "fatal_losses(&punctual, copies) == fatal_losses(&all, copies)", "fatal_losses(&all, copies) > 0")
]

OWED = [Edit("protocol/src/cursor.rs", "self.owed.push(self.next..end);", "")]

# A snapshot is taken for that of the step after, so a learner never applies that step.
BEHIND = [
    Edit(
        FEEDING,
        "Some(Feed::Load(manifest)) => {",
        "Some(Feed::Load(manifest)) => {"
        "let step = manifest.step.next().min(cx.committed.step);"
        "let manifest = Arc::new(crate::saved::Manifest { step, ..(*manifest).clone() });",
    )
]
NO_AUDITS = [
    Edit(AUDIT, "hash(self.window())", "hash(0..0)"),
    Edit(AUDIT, "hash(self.share_blocks())", "hash(0..0)"),
    Edit("protocol/src/worker/mod.rs", "compares.then_some(saved)", "compares.then_some(saved).filter(|_| false)"),
]

# Signatures with the same number of elements get the same key.
RESHAPE = [
    Edit(
        "protocol/src/tensor.rs",
        "Self(strong_hash(encoded_signature))",
        "let Ok(it) = crate::decode::<Signature>(encoded_signature) else { return Self(0) };"
        "Self(strong_hash(&crate::encode(&(&it.name, it.dtype, it.op, it.bytes()))))",
    )
]

# Every worker that has the state is told to finish when the members end a loop.
SPARE_FINISHES = [
    Edit(
        ENDING,
        "current && cx.job.cursor.is_exhausted(worker.introduction.pace)",
        "current && (cx.job.finished || cx.job.cursor.is_exhausted(worker.introduction.pace))",
    )
]
LEAVING_FINISHES = [Edit("protocol/src/coordinator/ending/finish.rs", "rest == Rest::Ended)", "rest != Rest::Aside)")]

# The members of the last step outweigh all others, even if they are one host that had the job to itself.
NO_SENIORITY = [never("protocol/src/mismatch/seniority.rs", "hosts.len() == 1 && predecessors.contains(&true)")]

# A worker whose replay went wrong is loaded anew now and then, until it is a member.
ENDLESS_RELOADS = [
    Edit(
        WORKER_EVENTS,
        "(worker.flush, worker.is_away) = (Flush::None, false);",
        "(worker.flush, worker.is_away) = (Flush::None, false);"
        "if worker.checks.has_drifted() && worker.tenure.is_none() && step.0 % 4 == 3 && cx.now.as_millis() % 2 == 0 "
        "{ worker.forget_state(); }",
    ),
    Edit(
        "protocol/src/host/integrity/state_checks.rs",
        "pub fn is_deferred(",
        "pub fn has_drifted(&self) -> bool { self.drifts > 0 } pub fn is_deferred(",
    ),
]

# Two members that differ are both loaded anew, even if a saved hash or seniority says who is right.
EVERY_PAIR_TIES = [
    Edit(AUDIT, "if believed.is_none() && groups", "if (believed.is_none() || self.by_worker.len() == 2) && groups")
]

# A tie counts as a drift for both members.
TIE_CHARGES_BOTH = [
    Edit("protocol/src/host/integrity/state_checks.rs", "if saved != tie.hash {", "if saved != tie.hash || true {")
]

FIRST_ABORT_FAILS = [
    Edit("protocol/src/host/attempt/aborts.rs", "self.count >= MOST_IN_A_ROW && lasted >= LEAST_TIME", "true")
]

ABORTS_UNCOUNTED = [Edit("protocol/src/coordinator/step/aborts.rs", ".or_default() += 1;", ".or_default() += 0;")]
NO_ERROR_FOR_ABORTS = [Edit("protocol/src/host/attempt/aborts.rs", "self.count += 1;", "")]
NO_MISSED_END = [never("protocol/src/host/workers/missed_end.rs", "idle >= STALL")]

NO_LAST_CHECK = [Edit(ENDING, "let has_result = self", "let has_result = false && self")]

# A name that ends in -bare is the same bug with the runtime's second line of defence removed too.
SNAPSHOTS = "protocol/src/coordinator/durability/snapshots/mod.rs"
TAKING = "protocol/src/coordinator/durability/snapshots/taking.rs"
# Whatever was copied counts.
UNPROVED_SNAPSHOT = [
    Edit(
        "protocol/src/coordinator/durability/snapshots/proof.rs", "if hash == result =>", "if hash == result || true =>"
    ),
    never(SNAPSHOTS, "next.is_some_and(|next| next.state_hash != manifest.state_hash)"),
]
LOOP_NEVER_HELD = [Edit(SNAPSHOTS, "let hold = self.holds_loop ||", "let hold = false ||")]
SLICE_UNSEEN = [Edit(TAKING, "let is_found = found.get(object)", "let is_found = true || found.get(object)")]
LOST_WRITER_AWAITED = [Edit(TAKING, "self.slices.assign(lost,", "self.slices.assign(&Lost::new(),")]
ORDER_NOT_REPEATED = [Edit(TAKING, "self.unsent.insert(host);", "self.unsent.remove(&host);")]
SNAPSHOT_DEADLINE = [Edit(TAKING, "_ if is_writing ||", "_ if false ||")]
FINISH_UNSAVED = [Edit("protocol/src/coordinator/ending/wind_down.rs", "!(has_notice &&", "!((true || has_notice) &&")]
RERUN_SAVES_NOTHING = [Edit(ENDING, "&& is_unsaved", "&& false && is_unsaved")]
LAST_STEP_IN_SHARES = [
    Edit(SNAPSHOTS, "Sources::choose(cx, Comparison::Whole)", "Sources::choose(cx, Comparison::Shares)")
]
SECOND_FOUNDER = [Edit(SNAPSHOTS, "<= recorded {", "<= recorded && self.saved().is_some() {")]
FIRST_REPLAY_BELIEVED = [Edit(SNAPSHOTS, "cx.since(since) >= GATHERING", "cx.since(since) >= GATHERING * 0")]
STRANGER_REMOVED = [
    Edit(
        "protocol/src/coordinator/leader/decide.rs",
        "retain(|worker| cx.job.membership",
        "retain(|worker| true || cx.job.membership",
    )
]
OUTSIDE_THE_MEMBERSHIP = "a_worker_that_a_snapshot_finds_wrong_outside_the_membership_can_still_join"

BUGS = [
    Bug("contribution-dropped", DROPPED, "churn"),
    Bug("contribution-twice", TWICE, "churn"),
    Bug("old-chunk", OLD_CHUNK, "late-chunks"),
    Bug("old-chunk-bare", OLD_CHUNK + NO_COMPLAINT_OF_CHUNKS, "late-chunks"),
    Bug("commit-before-sync", EARLY_COMMIT, "blackouts"),
    Bug("record-before-data", EARLY_RECORD, "blackouts", ("simulator",)),
    Bug("commit-before-witnesses", UNWITNESSED, "blackouts", ("simulator",)),
    Bug("commit-when-agreed", EARLY_APPLY, "blackouts", ("simulator",)),
    Bug("receipt-when-agreed", EARLY_RECEIPT, "blackouts", ("simulator",)),
    scripted("receipt-by-step-number", RECEIPT_BY_NUMBER, "a_step_that_a_worker_was_told_is_given_up_gets_no_receipt"),
    Bug("held-step-given-up", HELD_STEP_GIVEN_UP, "takeovers", ("simulator",)),
    Bug("no-sync", NO_SYNC, "blackouts", ("drill",)),
    Bug("no-sync-bare", NO_SYNC + NO_DIRECT_WRITES, "blackouts", ("drill",)),
    Bug("no-fencing", NO_FENCING, "takeovers", ("simulator",)),
    Bug("no-fencing-bare", NO_FENCING + HOSTS_OBEY_ANYONE, "takeovers"),
    *SCRIPTED,
    *STORE_DAMAGE,
    *TRANSFERS,
    *SWEEP_FINDINGS,
    *STORE_CHANGE,
    *RETENTION,
    *STEP_PATH,
    *RECOVERY,
    *LEARNERS,
    *LEAVING,
    *EXCUSES,
    *PASSES,
    Bug("needed-object-deleted", NEEDED_DELETED, "blackouts", ("simulator",)),
    Bug("one-copy-of-the-log", ONE_COPY_OF_LOG, "blackouts", ("simulator",)),
    Bug("lost-copies-not-replaced", COPIES_NOT_REPLACED, "blackouts", ("simulator",)),
    Bug("late-disks-left-out", LATE_DISKS_LEFT_OUT, "blackouts", ("simulator",)),
    Bug("spares-left-out", SPARES_LEFT_OUT, "blackouts", ("simulator",)),
    Bug("too-few-witnesses", FEW_WITNESSES, "blackouts", ("simulator",)),
    Bug("owed-forgotten", OWED, "churn"),
    Bug("joiner-behind", BEHIND, "churn"),
    Bug("joiner-behind-bare", BEHIND + NO_AUDITS, "churn"),
    Bug("reshape", RESHAPE, "churn"),
    scripted(
        "no-seniority",
        NO_SENIORITY,
        "a_stale_host_that_took_steps_alone_does_not_outvote_the_first_worker_to_come_back",
    ),
    Bug("endless-reloads", ENDLESS_RELOADS, "churn", ("simulator",)),
    scripted(
        "every-pair-ties", EVERY_PAIR_TIES, "a_veteran_keeps_its_state_when_its_only_partner_joins_with_a_wrong_one"
    ),
    scripted(
        "majority-ties-in-a-snapshot",
        [Edit(AUDIT, "if believed.is_none() && groups", "if saved.is_none() && groups")],
        "a_member_that_was_found_right_keeps_its_state_when_the_other_right_one_dies",
    ),
    scripted("tie-charges-both", TIE_CHARGES_BOTH, "of_two_members_only_the_one_that_drifts_is_given_up"),
    Bug("unproved-snapshot", UNPROVED_SNAPSHOT, "churn", ("simulator",)),
    scripted(
        "drifted-snapshot", UNPROVED_SNAPSHOT, "a_drifted_worker_that_alone_can_write_to_the_store_gives_no_snapshot"
    ),
    scripted(
        "loop-never-held", LOOP_NEVER_HELD, "a_snapshot_of_borrowed_weights_is_taken_again_while_the_loop_is_held"
    ),
    scripted("slice-unseen", SLICE_UNSEEN, "a_slice_that_the_leader_does_not_find_is_put_again"),
    scripted("lost-writer-awaited", LOST_WRITER_AWAITED, "a_lost_writer_costs_only_its_slices"),
    scripted("order-not-repeated", ORDER_NOT_REPEATED, "a_writer_that_connects_again_repeats_its_reports"),
    scripted("snapshot-deadline", SNAPSHOT_DEADLINE, "a_snapshot_has_no_deadline_while_its_puts_go_on"),
    scripted("finish-unsaved", FINISH_UNSAVED, "a_job_does_not_finish_until_its_last_snapshot_is_saved"),
    scripted(
        "rerun-saves-nothing", RERUN_SAVES_NOTHING, "a_job_that_lost_its_last_snapshot_makes_one_when_it_is_run_again"
    ),
    scripted(
        "last-step-in-shares",
        LAST_STEP_IN_SHARES,
        "every_member_hashes_the_whole_state_for_the_snapshot_of_the_last_step",
    ),
    scripted(
        "second-founder", SECOND_FOUNDER, "a_second_founder_is_not_blamed_when_the_first_ones_record_lands_after_all"
    ),
    scripted("first-replay-believed", FIRST_REPLAY_BELIEVED, OUTSIDE_THE_MEMBERSHIP),
    scripted(
        "silent-hasher-kept",
        [Edit("protocol/src/coordinator/leader/mod.rs", "awaits_snapshot && members::has_state(cx)", "false")],
        "a_repair_does_not_wait_for_silent_members_that_have_not_reported_the_last_result",
    ),
    scripted("stranger-removed", STRANGER_REMOVED, OUTSIDE_THE_MEMBERSHIP),
    Bug("first-abort-fails", FIRST_ABORT_FAILS, "churn", ("simulator",)),
    scripted("aborts-uncounted", ABORTS_UNCOUNTED, "the_others_go_on_without_a_worker_that_keeps_giving_its_step_up"),
    scripted(
        "no-error-for-aborts",
        NO_ERROR_FOR_ABORTS,
        "a_lone_worker_gets_an_error_if_it_keeps_giving_its_step_up_but_not_for_a_while",
    ),
    scripted("no-missed-end", NO_MISSED_END, "a_host_that_was_away_at_the_end_stops_and_no_data_is_called_lost"),
    scripted(
        "no-last-check",
        NO_LAST_CHECK,
        "a_worker_that_drifts_in_the_last_step_of_its_own_loop_finishes_with_the_jobs_state",
    ),
    Bug("spare-finishes", SPARE_FINISHES, "churn", ("simulator",)),
    Bug("leaving-finishes", LEAVING_FINISHES, "churn", ("simulator",)),
]
