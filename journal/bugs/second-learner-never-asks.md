# A learner never got a state while a spare on its host followed the job

Status: fixed.

**How it showed.** Seed 1004037241 of `--always kept,snapshots`, on `b5858eb8`. One of a host's two spares drifts and drops its state. It is still "learning" 100 s and 550 steps later.

**Cause.** While commits are by snapshot there is no log, so a learner needs a frozen state. A host asked for one only while it was doing nothing with an earlier one.
It counts as replaying an earlier one for as long as some worker replays the results that members pass on, and a spare does that for ever.

**Fix.** Without a log, a host may ask again while it replays. The pause between two requests applies as after a failure.

**Test.** `a_learner_gets_a_state_without_a_log_although_a_spare_on_its_host_follows_the_job` fails without the fix. The seed passes with it.

**Cost.** None.
