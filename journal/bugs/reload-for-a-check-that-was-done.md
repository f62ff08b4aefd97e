# A member loaded its state again for a check that it had already passed

Status: fixed.

**How it showed.** Seed 501037179 on `05eda2c`. A learner's first loop ends one step before the newest, and its state is checked there. A new leader gives the newest step up, and the learner computes it anew.
Another term begins right after that step, and the worker loads the state again although it is sound.
A sweep of the simulator found it.

**Cause.** The host had put off the check of that replay, since a newer step was to follow. It still remembered that after the worker had taken part in a step. At the next welcome no saved hash could check the newest result.

**Fix.** Taking part in a step clears that note, as it does the rest of what is known about the replay.

**Test.** `no_check_is_left_to_do_once_the_worker_has_taken_part_in_a_step` in `crates/protocol/src/host/state_checks.rs`, which fails without the fix. There is no script. The seed passes with it.

**Cost.** None.

**Review.** An independent review read the fix, and played no script. A worker is offered a step only once its replay has been checked (`Worker::poll_checked`),
so the note that is cleared stands for no check that is still due.
