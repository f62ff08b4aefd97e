# Members that were paused dropped the only copy of the state

Status: fixed.

**How it showed.** In the simulator, during an independent review of [204](204-giving-up-a-store.md). A job that used `advance` had lost its store's
contents, so only the members had the state. Their hosts were paused for 30 s before the new snapshot was saved, and a new host connected. When the
members woke, they dropped their state, and every committed step was gone.

**Cause.** Agreed steps whose holders are all silent are given up if other hosts could go on, and a worker that has applied such a step drops its
state. Nothing asked whether the other hosts could get the committed state from anywhere else.

**Fix.** Steps that a worker may have applied are given up only once a worker that the leader hears has the committed state, which shows that what is saved
can be read. A starting leader keeps them too, while any host that may hold them is away. If that worker never comes, the job waits for the absent hosts or for `instep recover`.

**Test.** `members_that_have_the_only_state_keep_it_through_a_pause`, `so_they_do_when_the_store_has_only_lost_its_objects` and `so_they_do_when_the_leader_restarts_as_well` in
`crates/sim/tests/scripts/leaving_a_store.rs`, which fail without the fix.

**Cost.** A field in the heartbeat. If the holders are really gone, the steps are given up after the first worker has loaded the state, and not while it
loads. That takes about a second and one term more, after a blackout from which not every host returns.

**Attempts that failed.** At first the rule held only while the store was known to have lost objects, or had been changed. But a leader that is starting doesn't know that, and nor does one whose
store is down. An independent review [found the second case](store-returns-empty-during-a-pause.md). It also tried a partition, mixed calls, members that wake one by one or never, and a loss that is noticed only during the pause.

**Review.** A further independent review looked for a wait without end, with members that never return, a large state, `--min-workers`, two loops, a standby and a restart of the leader
(`steps_of_members_that_never_return_are_given_up_without_an_operator`). It found none. The job `paused_and_new_leader` of the check of the promises broke nothing.
