# 324: Workers that never joined made a successful run

Status: fixed.

**How it showed.** A wrapper dropped `INSTEP_AGENT`. Each worker trained alone in a temporary job, and `instep run` exited with 0
and an empty directory. An independent review of `17b4704` found it.

**Cause.** Exit status 0 was taken for success, whether or not the child had joined.

**Fix.** A child that exits with 0 fails the run if no worker has ever attached from its slot, unless the host has had notice. The
message names the variables to pass on.

**Test.** `tests/test_launcher.py::test_a_program_that_never_joins_fails_the_run`, which fails without the fix. Scenario 324
passes.

**Cost.** A program that rightly exits before `join` now makes `instep run` exit with 1. The error comes only when the program has
ended.

**Review.** An independent review dropped or emptied the variables for one slot of two, for all, and for a restart, and started the worker in the
background. Each run failed as it should, and wrappers that pass on only `INSTEP_AGENT` succeeded. But if such a wrapper also hid its worker's death,
as `python train.py; echo done` does, the run exited with 0 in the middle of the job. Such a child is now judged by one of the workers that named no
launch, and is restarted if that has failed. `test_a_script_that_passes_on_only_the_socket_hides_no_failure` fails without that.

**A second review** found that such a child was judged by another slot's running worker in place of its own dead one. It counted as done, and was not restarted,
so a job with `--min-workers` waited for it. A running worker is now taken last (`test_such_a_script_is_restarted_while_the_other_worker_waits_for_it`, which
fails without that). No container was tried.
