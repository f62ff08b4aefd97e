# A learner dropped a replay that nothing had contradicted

Status: fixed. It cost one load and one replay, and no step.

**How it showed.** Seed 1001030937 of `--everyday`, on `b5858eb8`. A step's sole survivor is lost. A learner is asked for its hash of that step, and is slow to answer. The leader stops waiting and orders a replay, and the learner loads the state again.

**Cause.** With no member left, every worker that had been asked for its hash replayed again, since it may be one side of the dispute. But the leader calls a result only unconfirmed if it has had no such hash.

**Fix.** That worker keeps its state unless hashes have differed. It is then judged like any other that has replayed the step.

**Test.** `a_learner_that_has_given_no_hash_keeps_its_replay_when_the_lost_survivor_is_told_to_replay` fails without the fix. The seed passes with it.

**Cost.** None.
