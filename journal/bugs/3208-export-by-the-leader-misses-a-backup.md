# An export through the leader misses a restored backup

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** After a store was restored from a backup, `instep export --join --allow-older` failed, even with the `--store` that its hint names. With `--store` alone it wrote the backup's step.

**Cause.** `Found::all_states` (crates/cli/src/saved_data/older.rs) reads the store's older records only without `--join`.

**Fix.** They are read with `--join` too, once the newest snapshot has failed. If the store can't be listed then, the command warns and tries the kept steps.

**Test.** Scenario 3208 in tests/attacks.

**Cost.** With `--join`, such an export lists the store's records and reads older ones. One whose newest snapshot is readable pays nothing.
