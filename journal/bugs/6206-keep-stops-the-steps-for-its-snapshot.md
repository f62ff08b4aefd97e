# `instep keep` stops the steps for its snapshot

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** The job stands at the kept step, where `--keep-every` lets later steps overtake it.
- **Cause.** job_state/overtaken.rs knows only the policy's steps.
- **Fix.** None has been tried. Use one predicate for every rule about kept steps.
- **Test.** Scenario 6206, which is expected to fail.
- **Cost.** None yet.
