# 902: `drill` and `check` gave wrong exit codes

Status: fixed.

**How it showed.** Both exited with 101 if their reader had gone. A drill on the store of an earlier one reported false
violations. An independent review of `17b4704` found it.

**Cause.** `println!` panics on a closed pipe, and nothing checked that `--store` was unused.

**Fix.** Failures to print are ignored. A drill refuses a store that has a commit record, with exit code 2. On many
machines that record may be of the drill's own job, so each machine that may create the job first puts an empty object
that is named for `--start-at`. A job without that object is refused (`crates/drill/src/unused_store.rs`).

**Test.** The three tests of a drill's store in `tests/test_commands_in_scripts.py`, which fail without the fix. Scenario 902 passes.

**Cost.** One empty object in the store. A control machine that can't use the store for 10 s before the drill exits with 2.

**Review.** An independent review found the used store on many machines still open, and fixed it as above.

**A second review** read the check of the mark, and ran nothing. Every machine that runs `instep init` has put the mark first, and one that is late does
neither.
