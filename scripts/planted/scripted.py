"""Bugs in recovery and admission that a scripted scenario must catch. Most of them switch off the fix of a real one."""

from .edits import Edit, never, scripted

RECOVERY = "protocol/src/coordinator/recovery/mod.rs"
CHECKS = "protocol/src/coordinator/recovery/checks.rs"
FENCE = "protocol/src/coordinator/recovery/fence.rs"
JOB = "protocol/src/coordinator/recovery/job.rs"
PLAN = "protocol/src/coordinator/recovery/plan.rs"
QUORUM = "protocol/src/coordinator/shared/quorum.rs"
HISTORY = "protocol/src/coordinator/recovery/history.rs"
SEARCH = "protocol/src/coordinator/recovery/search.rs"
DURABILITY = "protocol/src/coordinator/durability/mod.rs"
STRANDED = "protocol/src/coordinator/durability/log/stranded.rs"
OLD_RECORDS = "protocol/src/coordinator/durability/retention/old_records.rs"
DELETER = "protocol/src/coordinator/durability/retention/deleter.rs"
ADMISSION = "protocol/src/coordinator/membership/admission.rs"
WITNESS = "protocol/src/host/persist/witness.rs"
WORKERS = "protocol/src/host/workers/mod.rs"
WORKER_EVENTS = "protocol/src/host/workers/events.rs"
FEEDING = "protocol/src/host/workers/feeding.rs"
VERDICTS = "protocol/src/host/workers/verdicts.rs"

SCRIPTED = [
    scripted(
        "unknown-pieces-overlooked",
        [Edit("protocol/src/coordinator/recovery/checks.rs", "> known.next())", "> known.next() && false)")],
        "later_pieces_stop_the_job_although_every_named_witness_answers_with_an_old_record",
    ),
    scripted(
        "inherited-step-deleted",
        [never("protocol/src/coordinator/durability/retention/objects.rs", "is_of_inherited_step(committed, object)")],
        "a_full_store_keeps_an_earlier_terms_objects_of_a_step_that_is_agreed_and_not_yet_saved_again",
    ),
    scripted(
        "later-pieces-overlooked",
        [
            Edit(
                "protocol/src/coordinator/recovery/checks.rs",
                "&& !has_later_pieces",
                "&& (true || !has_later_pieces)",
            )
        ],
        "the_later_pieces_of_a_witness_that_has_lost_its_record_show_that_the_ledger_is_behind",
    ),
    scripted(
        "dispute-forgotten",
        [
            Edit(
                "protocol/src/job_state/results.rs", "Unconfirmed => self.veteran_count() < 2,", "Unconfirmed => false,"
            )
        ],
        "a_member_whose_result_another_has_disputed_is_not_believed_when_that_other_dies",
    ),
    scripted(
        "recordless-witness-counts",
        [Edit("protocol/src/coordinator/recovery/checks.rs", "!has_forgotten(", "true || !has_forgotten(")],
        "a_witness_that_has_lost_its_record_is_no_part_of_a_quorum",
    ),
    scripted(
        "recordless-witness-counts-without-a-ledger",
        [
            Edit(
                "protocol/src/coordinator/recovery/checks.rs",
                "answer.job.is_none() &&",
                "is_ledger_newest && answer.job.is_none() &&",
            )
        ],
        "a_witness_that_has_lost_its_record_may_have_gone_on_alone_if_the_ledger_is_lost_too",
    ),
    scripted(
        "no-veto",
        [Edit(WITNESS, "offered.id >= newest.id && has_our_steps", "(offered.id >= newest.id || has_our_steps)")],
        "a_witness_of_a_shorter_history_stops_the_job",
    ),
    scripted(
        "verdict-not-waited-for",
        [Edit("protocol/src/notice.rs", "LEAST_PATIENCE.max", "ms(1_000).max")],
        "workers_in_commit_obey_their_notice_when_the_disks_fill_after_the_step_is_agreed",
    ),
    scripted(
        "one-of-two-jobs-chosen",
        [Edit(JOB, "if jobs.len() <= 1 {", "if jobs.len() <= 2 {")],
        "another_job_is_adopted_once_the_only_process_that_knew_ours_has_ended",
    ),
    scripted(
        "promise-forgotten",
        [Edit(WITNESS, "disk.promised.into_iter().chain(followed)", "followed.into_iter()")],
        "a_host_keeps_its_promise_across_a_restart",
    ),
    scripted(
        "highest-step-hides-fork",
        [
            Edit(
                HISTORY,
                "return Some(Err(Box::new(Fork(chosen.clone(), other.clone()))));",
                "return Some(Ok(if other.record.step > chosen.record.step { other } else { chosen }));",
            )
        ],
        "a_witness_of_a_longer_history_stops_the_job",
    ),
    scripted("no-quorum", [never(PLAN, "!is_stored && !is_trusted")], "of_three_witnesses_only_one_may_be_away"),
    scripted(
        "quorum-trusts-old-ledger",
        [never(QUORUM, "heard.is_ledger_behind")],
        "a_ledger_that_is_known_to_be_behind_needs_every_witness",
    ),
    scripted(
        "quorum-one-short",
        [Edit(QUORUM, "away.saturating_sub(k - 1)", "away.saturating_sub(k)")],
        "of_three_witnesses_only_one_may_be_away",
    ),
    scripted(
        "quorum-by-copies-alone",
        [Edit(QUORUM, ".min(set.len().div_ceil(2))", "")],
        "of_two_witnesses_none_may_be_away_however_many_copies_there_are",
    ),
    scripted(
        "quorum-of-restarted-hosts",
        [Edit(QUORUM, "is_majority(set, &heard.uninterrupted)", "is_majority(set, &heard.promised)")],
        "a_majority_that_has_restarted_is_no_quorum",
    ),
    scripted(
        "no-second-listing",
        [Edit(RECOVERY, "if numbers.last() == Some(&start.state.commit.id.sequence) &&", "if !numbers.is_empty() ||")],
        "a_fence_that_fills_a_deleted_number_does_not_count",
    ),
    scripted(
        "init-forgets-hosts",
        [Edit(JOB, "jobs.extend(self.sightings.any_job());", "")],
        "init_is_refused_after_the_hosts_have_answered_and_left",
    ),
    scripted(
        "other-job-adopted",
        [Edit(JOB, "jobs.extend(cx.fleet.iter().filter_map(|peer| peer.hello.job));", "")],
        "another_job_is_not_adopted_while_a_host_of_ours_is_connected",
    ),
    scripted(
        "recover-waits-for-the-dead",
        [Edit(SEARCH, "is_some_and(|peer| cx.since(peer.heard) < ARRIVAL)", "is_some()")],
        "recover_does_not_wait_for_the_disks_of_dead_members",
    ),
    scripted(
        "loss-beside-another-leader",
        [Edit(PLAN, "self.check_all_have_promised(cx, job)?;", "")],
        "recover_gives_nothing_up_while_the_hosts_follow_another_leader",
    ),
    scripted(
        "loss-on-old-answers",
        [Edit(RECOVERY, "self.last_out_of_touch = Some(now);", "")],
        "a_leader_that_wakes_asks_the_hosts_again_before_it_accepts_a_loss",
    ),
    scripted(
        "old-findings-reused",
        [Edit(PLAN, "self.search.take_if(|search| recovering", "self.search.take_if(|search| false && recovering")],
        "recover_does_not_reuse_what_an_interrupted_command_found",
    ),
    scripted(
        "epoch-reused-after-loss",
        [Edit(FENCE, "let has_lost_records = is_new_generation", "let has_lost_records = false")],
        "epochs_that_only_lost_records_reserved_are_not_used_again",
    ),
    scripted(
        "rolled-back-store-believed",
        [Edit(PLAN, "!is_rolled_back(&commit, listing)", "true || !is_rolled_back(&commit, listing)")],
        "a_store_that_lacks_the_ledgers_record_is_not_believed",
    ),
    scripted(
        "unchecked-replay-reloaded",
        [Edit(VERDICTS, "let is_unchecked = worker.sent", "let is_unchecked = false && worker.sent")],
        "a_learner_keeps_its_replay_when_the_only_step_that_could_check_it_is_given_up",
    ),
    scripted(
        "takeover-wait-never-ends",
        [Edit(CHECKS, "unchanged_for >= cx.config.takeover_wait", "unchanged_for.is_zero() && false")],
        "a_claim_that_lands_long_after_the_ledgers_fault_begins_the_takeover_wait_again",
    ),
    scripted(
        "fence-repeated-for-ever",
        [Edit(RECOVERY, "&& cx.store_calls.is_failing(cx.now)", "&& false")],
        "a_fence_that_the_store_keeps_refusing_does_not_shut_the_operator_out",
    ),
    scripted(
        "step-carried-into-empty-store",
        [Edit(FENCE, "if !keeps_store {", "if false && !keeps_store {")],
        "a_new_store_commits_no_agreed_step_before_it_has_a_snapshot",
    ),
    scripted(
        "damaged-fence-deleted",
        [
            Edit(DELETER, "self.records.handle_read(number, false)", "self.records.handle_read(number, true)"),
            Edit(OLD_RECORDS, "self.inherited.contains(&number)", "!self.inherited.is_empty() || number > 0"),
            Edit(
                DELETER,
                "let records = self.records.choose(listed, newest_then, newest);",
                "let mut records = self.records.choose(listed, newest_then, newest);"
                "records.retain(|it| cx.committed.lineage.fences().all(|fence| fence.sequence != *it));",
            ),
        ],
        "a_fence_that_cannot_be_read_is_never_deleted",
    ),
    scripted(
        "two-fences-in-a-term",
        [Edit(RECOVERY, "self.raise_term(cx, start.state.term);", "")],
        "a_term_makes_only_one_fence",
    ),
    scripted(
        "stranded-before-redial",
        [Edit(STRANDED, "&& cx.now >= REDIAL", "")],
        "unsaved_steps_are_kept_for_a_host_that_has_yet_to_dial_the_new_leader",
    ),
    scripted(
        "no-writer-admitted",
        [Edit(ADMISSION, "let is_stuck = cx.job.can_step()", "let is_stuck = false")],
        "a_spare_that_can_save_replaces_the_only_member",
    ),
    scripted(
        "no-writer-while-pending",
        [Edit(ADMISSION, "is_none_or(|last| last.finishes.advance)", "is_none()")],
        "a_spare_is_admitted_to_save_the_snapshot_that_advanced_steps_wait_for",
    ),
    scripted(
        "no-hash-without-members",
        # A hash that is wanted as a second opinion would hide it.
        [
            Edit("protocol/src/host/integrity/state_checks.rs", "!has_veterans || is_awaited ||", "is_awaited ||"),
            Edit(
                "protocol/src/host/workers/feeding.rs",
                "is_checked_by_spares() || cx.job.wants_second_opinion()",
                "is_checked_by_spares()",
            ),
        ],
        "a_learner_that_replays_the_newest_step_after_the_members_have_died_keeps_its_state",
    ),
    scripted(
        "unchecked-learner-succeeds",
        [Edit("protocol/src/host/attempt/events.rs", "self.doubt_unchecked_states();", "")],
        "a_learner_that_nothing_can_check_loads_the_state_again_without_waiting_for_a_hash",
    ),
    scripted(
        "no-check-before-an-offer",
        [Edit(FEEDING, "if self.checks.is_checked_at(step) {", "if true {")],
        "a_learner_that_is_admitted_between_two_steps_is_checked_before_it_computes",
    ),
    # Either of the two rules is enough for this script.
    scripted(
        "waiting-learner-saves-no-repair",
        [
            Edit(WORKERS, "(has_saved_hash() || self.is_sound())", "(has_saved_hash() && false || self.is_sound())"),
            Edit(FEEDING, "&& !is_busy)", "&& (true || !is_busy))"),
        ],
        "a_learner_that_waits_for_a_commit_saves_the_repair_although_it_has_been_sent_later_steps",
    ),
    scripted(
        "flushing-worker-fed",
        [Edit(FEEDING, "&& !is_busy)", "&& (true || !is_busy))")],
        "a_removed_worker_that_still_flushes_keeps_its_state_when_later_steps_are_given_up",
    ),
    scripted(
        "flush-counts-as-late",
        [Edit("protocol/src/coordinator/membership/failure_detector/lateness.rs", "self.note_flushes(cx);", "")],
        "a_member_that_waits_in_a_slow_flush_is_not_late",
    ),
    scripted(
        "no-check-before-a-stop",
        [Edit("protocol/src/host/workers/ending.rs", " && worker.poll_checked(cx, serial)", "")],
        "a_learner_is_checked_before_a_stop_between_two_steps_ends_its_loop",
    ),
    scripted(
        "held-snapshot-finds-no-drift",
        [Edit("protocol/src/coordinator/durability/snapshots/mod.rs", "self.must_find_drift = is_held_back;", "")],
        "a_spare_saves_the_repair_that_members_who_left_with_a_borrowed_state_wait_for",
    ),
    scripted(
        "successors-save-no-snapshot",
        [
            Edit(
                "protocol/src/coordinator/durability/snapshots/mod.rs",
                "if are_all_new &&",
                "if false && are_all_new &&",
            )
        ],
        "spares_that_replace_every_member_save_the_snapshot_that_those_could_not",
    ),
    scripted(
        "no-hash-on-admission",
        [Edit("protocol/src/host/integrity/state_checks.rs", "|| is_awaited ||", "||")],
        "a_learner_that_seldom_hashes_computes_at_once_when_it_is_admitted",
    ),
    scripted(
        "recover-keeps-the-other-history",
        [Edit(PLAN, "fork.0.record", "fork.1.record")],
        "a_witness_of_a_longer_history_stops_the_job",
    ),
    scripted(
        "strayed-members-kept",
        [Edit(FENCE, "crews.iter().any(has_strayed)", "false && crews.iter().any(has_strayed)")],
        "members_that_followed_the_history_that_is_given_up_are_removed",
    ),
    scripted(
        "evicted-worker-not-told",
        [
            Edit(
                WORKER_EVENTS,
                "is told again.\n                worker.dismissal.forget_telling();",
                "\nif !worker.is_leaving() { worker.dismissal.forget_telling(); }",
            )
        ],
        "an_evicted_worker_that_has_ignored_the_end_is_told_again",
    ),
    scripted(
        "only-replicas-asked",
        [
            Edit(
                "protocol/src/host/learning/supply.rs",
                "location.replicas.extend(others.collect::<Vec<_>>());",
                "drop(others);",
            )
        ],
        "a_learner_finds_a_piece_on_a_host_that_no_record_names_for_it",
    ),
    scripted(
        "hosts-not-counted",
        [
            Edit(
                "protocol/src/mismatch.rs",
                "if self.seniority.is_challenged",
                "if false && self.seniority.is_challenged",
            )
        ],
        "a_worker_that_comes_back_does_not_outvote_a_lone_host_that_a_new_host_agrees_with",
    ),
    scripted(
        "repair-shuts-spares-out",
        [Edit("protocol/src/coordinator/leader/mod.rs", "if !is_final_due &&", "else if !is_final_due &&")],
        "a_spare_with_a_notice_saves_its_state_although_it_is_one_step_behind",
    ),
    scripted(
        "exited-member-has-no-tenure",
        [Edit(WORKER_EVENTS, "self.last_tenures.insert(serial, tenure);", "let _ = tenure;")],
        "a_member_that_has_exited_keeps_its_seniority_in_a_mismatch",
    ),
    scripted(
        "borrowed-state-believed",
        [
            Edit(
                "protocol/src/coordinator/durability/snapshots/proof.rs",
                "if !may_be_borrowed {",
                "if !may_be_borrowed || true {",
            )
        ],
        "two_members_that_have_borrowed_alike_prove_no_snapshot_when_the_others_are_lost_with_their_hashes",
    ),
]
