# 329: A command panicked after its change if its output was closed

Status: fixed.

**How it showed.** `instep stop` stopped the job, and exited with 101. An independent review of `17b4704` found it.

**Cause.** `println!` and `eprintln!` panic when they can't write.

**Fix.** In the `cli` crate both ignore that failure.

**Test.** `tests/test_commands_in_scripts.py::test_a_command_whose_output_is_closed_succeeds`, which fails without the
fix. Scenario 329 passes.

**Cost.** None.

**Review.** An independent review ran `status`, `resize`, `recover` and `export` with both outputs closed, and with both on a full device. All exited
with 0, but for `status` on the full device, whose output is its purpose.
