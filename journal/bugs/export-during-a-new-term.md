# `instep export --join` said that a job had no committed state

Status: fixed.

**How it showed.** An export during `instep store` failed with "the job has no committed state yet", although the job had committed many steps. A change of leader does the same.
Who found it was not recorded.

**Cause.** A new leader counts nothing as committed until its fence is, and took that for a job without a snapshot.

**Fix.** It says that it is waiting, and the command asks again for up to 10 s, as during the rest of a takeover.

**Test.** `an_export_is_never_refused_while_a_new_leader_commits_its_fence` in `crates/sim/tests/scripts/without_hosts.rs`, which fails without the fix.

**Cost.** None.

**Review.** An independent review saw the test fail without the fix. On real processes, all 179 exports succeeded that ran during six moves between a bucket, directories and no store.
