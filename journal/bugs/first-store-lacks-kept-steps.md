# `instep store` succeeded before a first store had the kept steps

Status: fixed.

**Fixed.** [An independent review](../runs/tested-kept-steps.md) found it.

**Symptom.** An operator who gave up the disks as soon as the command returned lost kept steps. The log had a warning for each.

**Cause.** From the disks, kept steps reach the store through the scrub's repair, and the command waited only for the new snapshot.

**Fix.** It now waits until a listing has been compared with every kept step from before the move, and the hosts have put what was missing. The hosts of an ended job stay for that. The log has no warning meanwhile.
A slice that no running host can supply is waited for only 10 s, or one lost step would fail every later move. The command then succeeds, with a warning that names the step.
If recovery carried the command out, as with `--accept-data-loss`, only `instep status` names it.

**Tests.** The last three of crates/sim/tests/scripts/kept_steps.rs.
