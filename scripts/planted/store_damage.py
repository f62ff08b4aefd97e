"""Bugs in how the leader treats objects that give errors, and hosts whose puts go elsewhere."""

from .edits import Edit, never, scripted

DURABILITY = "protocol/src/coordinator/durability"

STORE_DAMAGE = [
    scripted(
        "unreadable-object-kept",
        [never(f"{DURABILITY}/store/scrub_reads.rs", "suspect.errors >= MOST_ERRORS || has_lasted")],
        "an_object_that_only_gives_errors_is_reported_and_replaced",
    ),
    scripted(
        "puts-believed",
        [Edit(f"{DURABILITY}/log/segments.rs", " && self.lookup.has_found(segment.id)", "")],
        "no_step_gets_a_receipt_from_a_host_whose_share_was_mounted_again_from_a_copy",
    ),
]
