# A restart mixes up the checkpoints of two callbacks

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** One Lightning callback saved by time and one by `val_loss`, both after step 8 and into one folder. After a kill in step 9, the second overwrote the first one's file and later deleted it. The first ended with a `best_model_path` that does not exist.

**Cause.** `repeat_saves` (lightning/_checkpoints.py; the fix of 2305) runs last, and `_is_taken` calls a file with another callback's stamp free.

**Fix.** A file of this step is free only for the callback whose stamp it has.

**Cost.** None.

**Test.** Scenario 3205 in tests/attacks.
