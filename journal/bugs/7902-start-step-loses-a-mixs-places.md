# A job from a checkpoint lost the places of a mix's sets

Status: fixed.

- **Found by** an independent test of the data's plan.
- **How it showed.** With `start_step`, the sets of a mix jumped in mid-pass, and items were trained twice.
- **Cause.** A job's first mix counted from position 0, whatever `begins_at` its sets or its sampler had.
- **Fix.** A set counts from its own `begins_at`. A sampler's doesn't say where the sets stood when the mix took over, so that is refused.
- **Test.** Scenario 7902 in tests/attacks, and tests/test_data_plan.py for the hints.
- **Cost.** A program that gives no `begins_at` at all can't be told from one whose mix began the job, and still counts from 0.
