# An adoption miscounts a scheduler's steps

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** Lengthening a schedule took the rate back to its peak under a warm-up that hands over (new since 0.2.0), and to 0 in a job with `start_step`.
- **Cause.** `Adoption._count` (python/instep/torch/_state/adoption.py) guesses the count from `last_epoch` or the step of the job.
- **Fix.** It was open when this page was written, and its scenario now guards the fix.
- **Test.** Scenario 2104.
