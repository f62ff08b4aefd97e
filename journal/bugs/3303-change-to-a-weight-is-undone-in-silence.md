# A change to a weight is undone in silence

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Under DiLoCo, a program gave a head's prototypes new values between two loops. The next step had the old ones, with no error, as under 0.2.0.
- **Cause.** `is_written_by_forward` in python/instep/torch/_constraints.py accepts any function that names the weight and has an in-place call, even on an activation.
- **Fix.** The search of the bytecode is removed, and so is the exemption of whatever changed inside `job.evaluation()`. The program is refused. See [the failed attempts](sound-programs-refused-by-new-checks.md).
- **Cost.** A hand-written layer that first changes its weights in an evaluation is refused again, unless that is in `job.evaluate`.
- **What is left.** A table with `max_norm`, and a weight that a local step has changed, are still not compared between the job's steps. The loop's own change to one is dropped there, as under 0.2.0. This was found by reading, and has no test.
- **Test.** Scenario 3303 in tests/attacks.
