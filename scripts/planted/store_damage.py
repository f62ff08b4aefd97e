"""Bugs in how the leader treats objects that give errors, and hosts whose puts go elsewhere."""

from .edits import Edit, never, scripted

COORDINATOR = "protocol/src/coordinator"
DURABILITY = f"{COORDINATOR}/durability"

STORE_DAMAGE = [
    scripted(
        "unreadable-object-kept",
        [never(f"{COORDINATOR}/shared/store_health.rs", "suspect.errors >= MOST_ERRORS || has_lasted")],
        "an_object_that_only_gives_errors_is_reported_and_replaced",
    ),
    scripted(
        "damage-forgotten",
        [never(f"{COORDINATOR}/shared/store_health.rs", "job.commit.store.is_some()")],
        "a_new_leader_commits_nothing_on_top_of_damage_that_the_last_one_had_found",
    ),
    scripted(
        "store-only-listed-at-the-end",
        [Edit(f"{DURABILITY}/store/verification.rs", "= depth == Depth::Listing ||", "= true ||")],
        "a_read_that_fails_is_no_pass",
    ),
    scripted(
        "puts-believed",
        [Edit(f"{DURABILITY}/log/segments.rs", " && self.lookup.has_found(segment.id)", "")],
        "no_step_gets_a_receipt_from_a_host_whose_share_was_mounted_again_from_a_copy",
    ),
]
