# `instep store` reported a move that differed only by having no options as done

Status: fixed.

**How it showed.** A job ran on `s3://bucket/job?aws_endpoint=OLD`. `instep store s3://bucket/job`, which names the server in the coordinator's environment, copied nothing and exited with 0.
It also told the operator to start the coordinators with that URL. Deleting the old bucket would then have deleted the job's only store. No fault is needed.
An independent review found it.

**Cause.** Records name a store without its options. A URL that differed only in those was refused only if it had some.

**Fix.** The options are compared in any case. The advice at the end of a move now says that the coordinators need the options too.

**Test.** `a_move_to_the_jobs_url_without_its_options_is_not_reported_as_done` in `crates/sim/tests/scripts/lost_store.rs`, which fails without the fix.

**Cost.** To repeat a move that is done, the URL must have the options that the leader has.

**Limit.** The command's own `AWS_*` variables are never sent to the leader. So with the job's exact URL it says that the job has that store, whichever server they name.

**Review.** An independent review saw the test fail without the fix. On real processes it tried the URL without options, with a final `/`, with a bare `?` and with the options in another order, each with and
without `--accept-data-loss`. All were refused, and the job's exact URL was accepted.
