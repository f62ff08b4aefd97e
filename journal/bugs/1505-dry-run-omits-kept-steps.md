# A dry run did not name the kept steps that a move gave up

Status: fixed.

**Found by** an independent review of kept steps.

**How it showed.** `instep store --dry-run` printed no loss, and accepting it gave up the older kept steps.

**Cause.** `Loss` described only the newest step.

**Fix.** Giving up a store names its kept steps, and a forecast that did not name them does not allow it. The list is an upper bound, since it does not ask which of them the hosts have.

**Test.** Scenario 1505, and the table in `loss.rs`.

**Cost.** A new saved field.
