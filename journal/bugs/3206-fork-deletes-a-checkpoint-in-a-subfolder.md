# A fork deletes the old job's checkpoint in a subfolder

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** A Lightning job saved into `out/first`, and its fork into `out`. The fork's first save deleted the old job's only checkpoint.

**Cause.** `_choose_folder` (lightning/_outputs.py; the fix of 2304) protects the inherited `best_model_path` only if the fork gives no `dirpath`.

**Fix.** A fork deletes no file that it has inherited, [in whichever folder](fork-in-the-old-jobs-folder.md).

**Cost.** None.

**Test.** Scenario 3206 in tests/attacks.
