# Members that were paused dropped the only copy of the state

**Status:** partly fixed. It is open if the store has lost objects without being changed, and the leader restarts during the pause. A starting
leader doesn't list the objects, so it gives the steps up as before.

**How it showed.** In the simulator, during an independent review of [204](204-giving-up-a-store.md). A job that used `advance` had lost its store's
contents, so only the members had the state. Their hosts were paused for 30 s before the new snapshot was saved, and a new host connected. When the
members woke, they dropped their state, and every committed step was gone.

**Cause.** Agreed steps whose holders are all silent are given up if other hosts could go on, and a worker that has applied such a step drops its
state. Nothing asked whether the other hosts could get the committed state from anywhere else.

**Fix.** While the store is known to have lost objects, or there is no snapshot since a change of store or an accepted loss, a running leader gives up
applied steps only once a worker that it hears has the committed state. In the second case a starting leader keeps them too, while any host that may hold them is away.

**Test.** `members_that_have_the_only_state_keep_it_through_a_pause` and `so_they_do_when_the_store_has_only_lost_its_objects` in
`crates/sim/tests/scripts/leaving_a_store.rs`, which fail without the fix. `so_they_do_when_the_leader_restarts_as_well` shows what is left, as an expected failure.

**Cost.** A field in the heartbeat. If the holders are really gone, the steps are given up after the first worker has loaded the state, and not while it
loads. That takes about a second and one term more.

**Review.** A second independent review tried a partition, mixed calls, members that wake one by one or never, and a loss that is noticed only during the pause, and found
[one more way](store-returns-empty-during-a-pause.md) to lose the state, which needs an outage of the store and no restart.
