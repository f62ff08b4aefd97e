# `instep init` was refused for ever because of a store that the coordinator didn't have

Status: fixed.

**How it showed.** Seed 1005031374 of `--always frozen-states`, on `b5858eb8`. A coordinator without a store and without a job is given `instep store URL --accept-data-loss`, and refuses it.
Every later `instep init` was refused, since "the store holds data" of a job. Only a restart of the coordinator ended that.

**Cause.** The check read the last scan of any store, which was that of the refused command. **The first two guesses were wrong:** both blamed the simulator's operator, for not giving the job an empty store.

**Fix.** Only a coordinator with a store makes that check.

**Test.** `a_job_without_a_store_is_created_although_a_refused_command_has_named_a_store_with_data` fails without the fix. The seed passes with it.

**Cost.** None.
