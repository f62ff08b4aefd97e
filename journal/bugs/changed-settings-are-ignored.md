# A restart with another learning rate or schedule was ignored

Status: fixed.

**How it showed.** An independent review ended a job at step 20, and ran it on with a tenth of the rate and a cosine of twice the length. The rate rose to 0.0099, and the job exited with 0.

**Cause.** A load overwrote the groups and the scheduler, and nothing recorded what the program had asked for.

**Fix.** Other settings are refused by name, and `instep run --adopt-settings STEP` takes them over ([the design](../changed-settings.md)).

**Test.** `tests/test_torch_changed_settings.py`.

**Review.** An independent review [tried variations](../runs/tested-wrong-models.md) on real processes.
