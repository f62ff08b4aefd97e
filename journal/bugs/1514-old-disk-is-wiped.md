# An old disk with the only whole state was wiped when it came back

**Found by** an independent review of saved data.

**How it showed.** The job had lost its newest snapshot. A host was started on an old disk, as the manual advises, and deleted its snapshot and log at once.

**Cause.** A host trimmed by the leader's commit record, whether or not that record's snapshot still existed. It also overwrote the only record that named its own pieces.

**Fix.** A host that has missed a snapshot keeps its old record in a slot of its own, and deletes nothing. The leader releases that state once a member has the job's state and the committed snapshot is in its place. `retention/last_state.rs` has the table.

**Test.** Scenario 1514, and `crates/sim/tests/scripts/older_states.rs`, which also restarts the host twice.

**Cost.** Each disk sets 128 KB aside. A host that returns frees its old data a heartbeat later, or once a worker has loaded the state.

**What is left.** If members have the state and a disk has no room to save it, the older state makes way. It is lost for nothing if they all die before the new snapshot is saved. The same holds of a store, which is an expected failure in `older_states.rs`.
