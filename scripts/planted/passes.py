"""Bugs in the passes of an additive job. See journal/additive-passes.md."""

from .edits import Bug, Edit, scripted

ATTEMPT = "protocol/src/worker/attempt.rs"
RULES = "protocol/src/worker/passes.rs"
IS_REFUSED = "if matches!(local.outcome, Some(Outcome::Aborted(Refusal::ByJob))) &&"

PASSES = [
    # The loop is offered its whole hand, and that is added to what it has kept.
    Bug(
        "pass-offered-twice",
        [Edit(ATTEMPT, "self.start.samples.without(&self.kept)", "self.start.samples.clone()")],
        "late-chunks",
    ),
    # The library adds a later pass to itself, and not to the earlier ones. The simulator has a sum of its own.
    Bug(
        "pass-added-twice",
        [Edit("worker/src/passes.rs", "let places = [kept.place, place];", "let places = [place, place];")],
        "late-chunks",
        ("drill",),
    ),
    Bug(
        "tied-pass-kept", [Edit(ATTEMPT, "local.is_replaced && !local.tied", "local.is_replaced")], None, ("simulator",)
    ),
    scripted(
        "pass-outlives-a-load",
        [
            Edit(ATTEMPT, "if local.is_replaced &&", IS_REFUSED),
            Edit(RULES, "if is_void || matches!", "if false && is_void && matches!"),
        ],
        "a_pass_does_not_outlive_a_load",
    ),
]
