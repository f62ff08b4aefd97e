# Hosts with the last copies left a move with exit code 0

Status: fixed.

- **Found by** an independent review of suspected losses.
- **How it showed.** During a move to a store that took no data, both hosts had a notice and the coordinator was lost. They printed `keep this disk` and exited with 0, while neither store had any state.
- **Cause.** Only one of the four reasons to keep a disk changed the exit code of a preempted or evicted host. These hosts had another, `StoreUnchecked`.
- **Fix.** Every reason does.
- **Test.** Scenario 7011.
- **Cost.** If the store can't be listed when the last hosts of an unfinished job are preempted, they exit with 1, or with `--exit-code-on-notice`, even if it has every committed step.
