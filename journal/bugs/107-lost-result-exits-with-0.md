# 107: A finished job whose only snapshot was damaged exited with 0, untrained

Status: fixed.

**How it showed.** One bit of a finished job's last snapshot flipped, and the same command was run again. The loop ended as `"stopped"` with the untrained state, the run
exited with 0, and `instep status` said that nothing was missing. An independent review of `17b4704` found it.

**Cause.** A host that could not fetch a finished job's state took it that the hosts which had it had left, also when it was the only host.

**Fix.** While every disk that the record names for the state is heard, the leader says so twice a second, and no worker is told that it has missed the end. `status` reports
the missing piece, and the worker raises `DataLost` at its `timeout`. A first version had the host look the disks up in its list of peers. The simulator found a hang in it,
since that list keeps members that have vanished.

**Test.** `tests/test_job_ends.py::test_a_finished_job_whose_only_snapshot_is_damaged_fails`, which fails without the fix. Scenario 107 passes.

**Cost.** One new message.

**Review.** An independent review ran a finished job again after each of these: a flipped bit, deleted snapshots, a deleted `pieces`, and a flipped
bit without the ledger, the commit record or the disk's id. It also damaged every copy among two, three and four hosts, with and without a restart of
the coordinator, and emptied a store's data. Each run failed with `DataLost`. If only new hosts come to a finished job without a store, they end as
`"stopped"` and exit with 0, as documented.
