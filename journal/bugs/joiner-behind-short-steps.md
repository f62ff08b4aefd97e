# Without a log, a joiner asked too late for a lost shard

Status: fixed.

**Fixed.** The job itself went on.

**Symptom.** In `--always kept,snapshots --trace 1004031718`, a host loaded a frozen state nine times and was never admitted. That run has steps of 3 ms, and drops a quarter of the shards that are passed on to listeners.

**Cause.** A host waited 50 ms before it took a shard for lost, although 18 later steps had been agreed by then. Without a log the members free a step's results at its commit, which came every 200 ms.
A learner is admitted only after the commit of its frozen step, and at that commit it was nearly always waiting for a shard.

**Fix.** Shards are passed on in order, so a step is asked for as soon as a later one is whole. A wrong guess costs one needless download.
A shard that is lost just before a commit still costs the joiner another frozen state.

**Tests.** `a_joiner_that_misses_shards_catches_up_with_steps_of_a_millisecond_that_are_committed_by_snapshot` and `a_step_is_not_waited_for_once_a_later_one_is_whole`.
