# `instep store` succeeded although a kept step had stayed behind

Status: fixed.

**How it showed.** A job without a store was given one while the only host with a kept step was stopped. The command named the step in a warning, and exited with 0. A script would then have released that disk.

**Cause.** The warning was a line of the report of success. Reading the code showed three more ways to the same end, with no warning at all:

- With `--none`, a part that the store lacked was not even asked of the hosts' disks. The job moved, and `status` listed the step again.
- A move that gave up a lost store named no kept step.
- If a job on one machine exited during the move, the command went by its newest snapshot alone.

**Fix.**

| the move | with a kept step that can't be had | with `--accept-data-loss` |
| --- | --- | --- |
| to a store | The job moves, and the command exits with 1. The disks keep the step, and the same command succeeds once a host has put it there. | It warns, and exits with 0. |
| to none | The disks are asked too. If that fails, the command exits with 1 and the job stays in its store, since nothing could fetch the rest later. | The closing record lists the step as missed. |

After a job on one machine has exited, the command lists the new store itself.

**Tests.** `test_a_move_fails_while_only_a_stopped_host_has_a_kept_step`, and four scripts in `crates/sim/tests/scripts/kept_steps.rs`.
