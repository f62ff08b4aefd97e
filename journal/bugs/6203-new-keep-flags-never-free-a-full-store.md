# New flags for keeping never free a full store

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** 75 s after a restart with a larger `--keep-every` and a small `--keep-last`, the job still waited for room.
- **Cause.** `policy_to_record` holds the whole policy back until the open steps are committed, which needs the room.
- **Fix.** None has been tried. Record `last` at once, and give `every` a first step.
- **Test.** Scenario 6203, which is expected to fail.
- **Cost.** None yet.
