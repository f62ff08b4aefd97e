# `all_gather` lacks the dimension of ranks

Status: refused.

**Found by** an independent review of the trainers.

**How it showed.** In a Lightning validation, `all_gather(counts).sum(0)` summed the classes, and gave an accuracy of 0.75 in place of 0.5.

**Cause.** The strategy inherits the single device's `all_gather`, which adds no dimension.

**A failed attempt.** A fix (7c84c5c7) added the dimension unless the script's source compared `world_size` with 1, and was undone. An independent review showed that this guess silently changed a metric of a script that is right under 0.2.0 (4230). Lightning promises no dimension in a world of one, so either shape breaks some script.

**Fix.** Under [the trainers' contract](../trainers-contract.md), `all_gather` is refused until `gather_dim=` names the shape.

**Test.** Scenarios 3915 and 4230 in tests/attacks, and tests/test_lightning_collectives.py.
