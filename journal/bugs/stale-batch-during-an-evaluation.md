# A worker with another `global_batch` took a job over during an evaluation

Status: fixed.

**How it showed.** In an independent review, all members of a job with `global_batch=8` were in `aside`, and a host with a stale script joined with `global_batch=2`. It committed steps of two samples
and finished the job, and the sound workers got `StateMismatch`. A stale `samples=` did the same. Below `--min-workers`, such a host's workers were "on their way" for ever.

**Cause.** A later run may count samples otherwise, and a job without members was taken to be between two runs.

**Fix.** The job's way of counting also binds while a worker that has taken steps with it is aside, or ready to return, unless the job has ended (`binding_pace` in `coordinator/admission.rs`).
The stale worker gets its error at the next agreed step, as it always has. Until then, status names its host.

**Test.** `tests/test_other_batch.py`, whose two tests fail without the fix.

**Cost.** The roster has one more field. To change these settings in a job that has not ended, a worker that is aside must first be ended or evicted.
A worker that comes while every earlier one is dead or paused is still the first of another run.

**Review.** An independent review ran six jobs whose workers close the job and join again with twice the `global_batch`, while one or all of them evaluate in `aside` or in the loop's body.
None was refused or hung. The first worker with the new setting waited only until the last had ended its old loop. The first test was seen to fail without the rule.
