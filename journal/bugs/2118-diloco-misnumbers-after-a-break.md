# DiLoCo misnumbers steps after a break

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** Under DiLoCo, after a `break` in local step 25, the next loop had five steps with the number 30.
- **Cause.** `LocalJob._plan` (python/instep/torch/_diloco/job.py) takes the samples that are left for those of a lost worker.
- **Fix.** The plan of the step's first attempt is kept, and its local steps that are left keep their numbers.
- **Test.** Scenario 2118, and `tests/test_diloco_local_steps.py`.
