"""Bugs in what is kept and what is deleted."""

from .edits import Bug, Edit, scripted

HOLDS = "protocol/src/coordinator/shared/holds.rs"
OBJECTS = "protocol/src/coordinator/durability/retention/objects.rs"
DELETER = "protocol/src/coordinator/durability/retention/deleter.rs"
WANTED = "protocol/src/coordinator/durability/retention/wanted.rs"
FALLBACK = "protocol/src/coordinator/durability/retention/fallback.rs"
SNAPSHOTS = "protocol/src/coordinator/durability/snapshots/mod.rs"
WITNESS = "protocol/src/host/persist/witness.rs"
TRIMMING = "protocol/src/host/persist/trimming.rs"
OLD_RECORDS = "protocol/src/coordinator/durability/retention/old_records.rs"

RETENTION = [
    scripted(
        "other-jobs-records-deleted",
        [Edit(DELETER, "record.job == cx.job.commit.job)", "record.job == cx.job.commit.job || true)")],
        "the_records_of_a_job_that_was_created_in_an_emptied_store_are_not_deleted",
    ),
    # The sweep finds it too, but only in about one seed of 600.
    scripted(
        "hold-never-expires",
        [
            Edit(
                "protocol/src/host/learning/catch_up.rs",
                "cx.since(since) > self.time_allowed(cx)",
                "cx.since(since) > 1000 * self.time_allowed(cx)",
            )
        ],
        "a_hung_worker_holds_nothing_on_the_disks",
    ),
    Bug(
        "unfinished-segment-deleted",
        [Edit(WANTED, "(Reason::Saving, InStore::Always,", "(Reason::Saving, InStore::Never,")],
        caught_by=("simulator",),
    ),
    scripted(
        "stalled-download-holds",
        [
            Edit(
                "protocol/src/host/learning/supply.rs",
                "if wanted.is_none() {",
                "if wanted.is_none() || cx.now > Time::ZERO {",
            )
        ],
        "a_learner_whose_download_stands_still_holds_nothing",
    ),
    scripted(
        "slow-load-repeated",
        [
            Edit(
                "protocol/src/host/learning/supply.rs",
                "(may_skip && newest",
                "((may_skip || cx.now > Time::ZERO) && newest",
            )
        ],
        "a_learner_that_takes_several_snapshots_time_to_load_loads_only_once",
    ),
    scripted(
        "export-hold-never-expires",
        [Edit(HOLDS, "known.bytes_read < hold.bytes_read", "known.bytes_read <= hold.bytes_read")],
        "a_store_keeps_the_snapshot_of_an_export_while_that_reads_and_no_log",
    ),
    scripted(
        "full-store-keeps-holds",
        [Edit(OBJECTS, "Class::Held => self.is_short_of_room,", "Class::Held => false,")],
        "a_store_that_a_hold_has_filled_lets_it_go_and_the_job_goes_on",
    ),
    scripted(
        "no-room-for-fence",
        [Edit(DELETER, "held.flat_map(parts)", "held.take(0).flat_map(parts)")],
        "a_starting_leader_makes_room_for_its_fence_although_the_fillers_are_used_up",
    ),
    scripted(
        "fallback-ends-at-once",
        [Edit(FALLBACK, "== record.snapshot_id())", "== record.snapshot_id() || true)")],
        "no_time_ends_the_fallback",
    ),
    scripted(
        "fallback-deleted-for-room",
        [Edit(DELETER, "= self.fallback.is_ended_by_hosts(cx);", "= self.fallback.is_ended_by_hosts(cx) || is_short;")],
        "a_full_store_keeps_the_fallback_and_says_so",
    ),
    scripted(
        "inherited-fallback-deleted",
        [Edit(DELETER, "fallback: Fallback::Unknown,", "fallback: Fallback::None,")],
        "a_new_leader_keeps_the_fallback_in_a_full_store",
    ),
    scripted(
        "fallback-deleted-for-fence",
        [Edit(DELETER, "if !is_snapshot_synced(cx, fence) {", "if !is_snapshot_synced(cx, fence) && false {")],
        "a_new_leader_keeps_the_fallback_in_a_full_store",
    ),
    scripted(
        "no-reserve",
        [
            Edit(
                DELETER,
                "StoreAnswer::FreeBytes(free) = answer { *free }",
                "StoreAnswer::FreeBytes(free) = answer { free.and(None) }",
            )
        ],
        "steps_leave_room_for_a_snapshot_where_the_free_space_is_known",
    ),
    scripted(
        "snapshot-counted-twice",
        [Edit(DELETER, "if is_taking_snapshot {", "if is_taking_snapshot && false {")],
        "steps_go_on_while_a_snapshot_takes_the_room_that_was_kept_for_it",
    ),
    scripted(
        "segments-unbounded",
        [Edit(SNAPSHOTS, "const USUAL_SEGMENTS: usize = 512;", "const USUAL_SEGMENTS: usize = 512_000;")],
        "a_job_with_very_quick_steps_keeps_a_bounded_number_of_objects",
    ),
    # The oracle objects before the script's own assertion does.
    scripted(
        "recordless-disk-joins-any-job",
        [Edit(WITNESS, "|| self.label == Some(job) =>", "|| self.label.is_some() =>")],
        "the_only_disk_of_a_job_is_left_alone_by_another_job_although_its_record_is_lost",
    ),
    scripted(
        "full-disk-trims-without-leader",
        [Edit(TRIMMING, "is_in_use = self.has_live_leader() &&", "is_in_use =")],
        "a_disk_that_fills_while_the_store_is_lost_keeps_the_pieces_before_the_snapshot",
    ),
    scripted(
        "full-disk-trims-after-decision",
        [Edit(TRIMMING, "committed.id.generation == self.cx.job", "committed.id.generation <= self.cx.job")],
        "a_disk_that_fills_while_the_store_is_lost_keeps_the_pieces_before_the_snapshot",
    ),
    # The oracle's excuse for a deletion across a rollback does not hide this.
    scripted(
        "needed-snapshot-deleted",
        [Edit(OBJECTS, "Class::Foreign | Class::Needed => false,", "Class::Foreign => false, Class::Needed => true,")],
        "a_deletion_that_lands_after_everything_has_gone_back_is_a_known_limit",
    ),
    # Nor this, whose first wrong deletion is the one that crosses the rollback.
    scripted(
        "new-snapshot-deleted-with-the-old",
        [
            Edit(
                DELETER,
                "self.let_go(cx, &record, &snapshots);",
                "let new = cx.committed.snapshot.iter().filter(|it| it.step.0 > 0);"
                "self.queued.extend(new.flat_map(|it| it.locations()).map(|it| it.object));"
                "self.let_go(cx, &record, &snapshots);",
            )
        ],
        "a_deletion_that_lands_after_a_rollback_takes_nothing_that_its_own_record_needs",
    ),
    scripted(
        "remains-kept",
        [Edit(OBJECTS, "Class::Abandoned => true,", "Class::Abandoned => false,")],
        "the_remains_of_snapshots_that_were_given_up_are_deleted_before_any_succeeds",
    ),
    scripted(
        "same-term-is-ours",
        [Edit(OBJECTS, "if self.issued.contains(&object.id)", "if self.issued.contains(&object.id) || object.id > 0")],
        "an_object_of_another_leader_with_the_same_term_is_not_taken_for_abandoned",
    ),
    scripted(
        "slow-listing-deletes-nothing",
        [Edit(OLD_RECORDS, "(KEPT_RECORDS) < newest_then", "(KEPT_RECORDS) < newest_now")],
        "deleting_keeps_up_with_listings_that_take_ten_seconds",
    ),
]
