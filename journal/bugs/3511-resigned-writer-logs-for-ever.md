# Resigned writer logs for ever

Status: fixed.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** The Trainer's writer is killed before a step's log and evaluation. Its successor's host is paused while it repeats the first of those two logs, and wakes when the others have gone on. That worker calls `on_log` in an endless loop. It never returns to the job, and never ends.
- **Cause.** `Run._between_steps` in _trainers/run.py empties `_unlogged` while its argument `is_writer` holds. Once `_resign_if_overtaken` has cleared `self.is_writer`, `confirm_log` puts each repeated log back on that list.
- **Fix.** A writer that resigns drops the logs that it was to repeat. Its successor has them too.
- **Cost.** None.
- **Test.** Scenario 3511 in tests/attacks.
