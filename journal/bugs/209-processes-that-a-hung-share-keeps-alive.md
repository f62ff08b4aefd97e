# 209: `export` and the coordinator never exited while a share hung

Status: fixed.

**How it showed.** The export gave its listing up and then hung without a word. A coordinator outlived SIGTERM, and kept
its ledger locked. An independent review of `17b4704` found it.

**Cause.** Dropping a Tokio runtime waits for its blocking threads.

**Fix.** Commands end their runtime without waiting for those.

**Test.** `a_command_ends_although_one_of_its_calls_hangs` in `crates/cli/src/main.rs`, which fails without the fix.
Scenario 209 passes.

**Cost.** None.

**Review.** An independent review sent SIGTERM and SIGINT to a job on one machine while its share hung, and ran `instep recover --dir` on that share.
Each exited in time.
