# A loop's first step could give it the wrong data

Status: fixed.

- **Found by** an independent test of [the plan of the data](../data-plan.md), before its release, and by the drawn histories.
- **How it showed.** A job stood still if a restart began with owed positions of an earlier set (7507), or with a step that read nothing (7509). A group with an idle process could not take its first step beside a held-out set (7508). Members without samples could not bring their new weights in.
- **Cause.** A loop's default came from the reads of one process in one step, and reading nothing counted as a statement.
- **Fix.** The default takes in the sets before and after the one that was read, when the worker's samples call for them. A loop that reads nothing leaves the plan alone. A group's busy processes tell the idle ones, and a worker without samples goes by the data that the job is in.
- **Test.** Scenarios 7507, 7508 and 7509 in tests/attacks, and seed 110 of tests/test_data_histories.py.
- **Cost.** A group with an idle process has one more exchange in each step, until its loop has read `instep.data`. A program without those has none.
