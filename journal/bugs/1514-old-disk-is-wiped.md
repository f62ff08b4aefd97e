# An old disk with the only whole state was wiped when it came back

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** The job had lost its newest snapshot. A host was started on an old disk, as the manual advises, and deleted its snapshot and log at once.

**Cause.** A host trimmed by the leader's commit record, whether or not that record's snapshot still existed. It also overwrote the only record that named its own pieces.

**Fix.** A host that has missed a snapshot keeps its old record in a slot of its own, and deletes nothing. The leader releases that state once a member has the job's state and the committed snapshot is in its place. `retention/last_state.rs` has the table.

**Test.** Scenario 1514, and `crates/sim/tests/scripts/older_states.rs`, which also restarts the host twice.

**Cost.** Each disk sets 128 KB aside. A host that returns frees its old data a heartbeat later, or once a worker has loaded the state.

**When the older state takes the room.** At first it made way if members had the state and could not save it otherwise. It was then lost for nothing if they all died before the new snapshot was saved.
Keeping it leaves the members' state at risk for longer, and nobody can know which loss will come. So instep does not choose: the job waits, and `status` names the room that it needs.
In a store, `instep recover --accept-data-loss` gives the older states up. A disk's older state still makes way for further copies of a snapshot that is whole elsewhere. The last two scripts in `older_states.rs` fail without this.
