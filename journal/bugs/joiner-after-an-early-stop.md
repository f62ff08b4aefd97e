# A trainer's worker that comes after an early stop waits for others

Status: open. No step is lost or wrong.

**Found by** the differential test, once 8d5a73c8 was undone and every joiner was held back until the job's end. That commit had hidden it with `--min-workers 1`.

**How it showed.** Early stopping ended a Lightning job at step 14, and its three members left. A fourth worker then joined, and waited for two more. In the other 28 cases the joiner finished.

**Cause.** A trainer's callbacks for step N run when step N + 1 is offered (`_trainers/run.py`), and no step is offered below `--min-workers`. A job that ends at its last step needs no offer.

**Fix.** None was tried. The worker would have to run those callbacks without a step if the job has finished, and still go on if they don't stop it. Meanwhile `status` names `instep resize --min-workers 1`.

**Test.** tests/test_late_trainer.py, as an expected failure. `make differential` reports it too if its joiner is that late.
