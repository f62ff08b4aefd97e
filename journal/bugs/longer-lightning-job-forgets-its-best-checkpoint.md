# A Lightning job that was made longer forgot its best checkpoint

Status: fixed.

- **Found by** an independent review of the trainers, as a lead beside 2310.
- **How it showed.** A job ends inside an epoch by `max_steps`, and saves its best checkpoint there. Made longer, it takes a worse one for the best.
- **Cause.** The callback's state after a step is saved only with the next, and the longer job has no reason to save that step again.
- **Fix.** That of 2305. Files without a stamp, which the script saves after `fit`, no longer hide the step's own.
- **Test.** `test_a_longer_job_knows_the_best_checkpoint_of_its_old_end` in tests/test_trainers_together.py.
