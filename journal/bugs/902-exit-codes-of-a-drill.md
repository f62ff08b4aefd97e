# 902: `drill` and `check` gave wrong exit codes

**Status:** fixed, except that a drill on many machines doesn't notice a used store.

**How it showed.** Both exited with 101 if their reader had gone. A drill on the store of an earlier one reported false
violations.

**Cause.** `println!` panics on a closed pipe, and nothing checked that `--store` was unused.

**Fix.** Failures to print are ignored. A drill on one machine refuses a store that has a commit record, with exit code
2. On many machines it can't check that, since the others rightly find the store in use.

**Test.** `tests/test_commands_in_scripts.py::test_a_drill_needs_no_reader_and_refuses_a_used_store`, which fails
without the fix. Scenario 902 passes.

**Cost.** None.

**Still open.** `test_a_drill_on_many_machines_refuses_a_used_store` shows the rest, and is expected to fail.
