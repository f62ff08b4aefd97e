# The log is lost after a healthy survivor has dropped its state in order to replay it

**Status:** partly fixed. It is left for a log of more than 512 MiB, as at the real size.

**How it showed.** An independent review of [the fix for a survivor's drift](drift-that-nobody-else-has-hashed.md) ran five hosts without a store. Four workers hung before they had hashed a result. The fifth's host read
the saved data, and its worker dropped its state. Then the other four disks were lost. Part of the log had been only there, and the job waited for `instep recover`, which gives up committed steps.
That is more than the two disks that the job is promised to survive. But without the replay the survivor would have kept the state, and could have saved it. The loss of an object in a store has the same effect.

**Cause.** The host kept the snapshot, but let go of each step once it had read it, and fetched the log again for the worker.

**Fix.** It keeps the log in memory until the result's hash is saved, if that takes at most 512 MiB, the limit of the steps that are not committed. A step counts as 512 KiB at least.

**What is left to try.** A longer log may not fit in memory. The host could write it to its own disk as it reads, or save the survivor's state as a reserve first. Neither was tried.

**Test.** `a_host_keeps_the_log_that_it_has_read_until_its_worker_has_replayed_it` in `crates/sim/tests/scripts/unconfirmed_results.rs`. The script after it, with a long log, is expected to fail.

**Cost.** Up to 512 MiB of one host's memory during that replay.
