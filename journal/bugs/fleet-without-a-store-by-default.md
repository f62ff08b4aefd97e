# A fleet had no store unless it was given one

Status: fixed.

**How it showed.** An independent review of `759261fb` pointed it out. `instep coordinator` and `instep init` created a job that was only on its hosts' disks, and said nothing.
Such a job loses every step when its spot pool is emptied. In a public trace that the review examined, 58% of the drops emptied the pool. One sentence of the manual warned of it.

**Cause.** Only the user can name a store, so its absence was taken for a choice.

**Fix.** The leader refuses `instep init` if it has no store and listens beyond loopback, unless the command has `--no-store` or `INSTEP_NO_STORE=1` (`coordinator/recovery/job.rs`).
The error names both ways out, and nothing is written. The leader decides, since the command may reach it over loopback although other machines can reach it too.

| case | what happens |
| --- | --- |
| The job exists. | It starts, resumes and changes leaders as before. A second `init` is refused because there is a job. |
| The coordinator has a store, and the flag is given. | The job gets the store. One environment can then serve jobs of both kinds. |
| The variable is empty or 0. | It counts as unset. Any value that is no boolean is an error. |
| `instep run` on one machine, or a leader on loopback | No flag is needed, since no other machine takes part. |

**Options.** A warning in `init` and `status` would scroll by in a start-up script. Refusing to start a coordinator without a store would stop existing jobs at their next restart.

**Test.** `test_a_fleet_gets_a_job_without_a_store_only_on_request` in `tests/test_init.py`.

**Cost.** A script that creates such a job needs the flag or the variable.

**Review.** An independent review [tried variations](../runs/promises.md#tries-at-breaking-the-fixes) on real processes.
