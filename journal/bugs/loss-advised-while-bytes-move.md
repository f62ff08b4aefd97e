# The status of a full store advised accepting a loss while transfers were moving

Status: fixed.

**How it showed.** The store is short of room, and absent hosts keep old objects from being deleted. `status` named `instep recover --accept-data-loss` although a download or a put was moving, which may end the wait.
These were the seeds 500083518 (everyday), 501029522 and 501053278 on `05eda2c`. A sweep of the simulator found it.

**Cause.** That message, from the fix of [707](707-no-room-for-a-fence.md), didn't follow the rule of `coordinator/moving.rs`.

**Fix.** While bytes move, it names the dry run, `instep recover`, which says what would be deleted.

**Test.** `status_does_not_advise_giving_hosts_up_while_a_download_moves` in `crates/sim/tests/scripts/full_store.rs`, which fails without the fix.

**Cost.** None.

**Attempts that failed.** Naming no command while bytes move would hide the way out for ever on a slow line, since puts that the store refuses are repeated.

**Review.** An independent review ran the dry run while the download moved. It answers, and names `--accept-data-loss`, so the way out is not hidden.
