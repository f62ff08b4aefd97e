# A loop that put borrowed weights back by assignment was refused

Status: fixed.

**How it showed.** An independent review found it. The usual code for adversarial training (FGM, AWP) keeps `backup = weight.data.clone()`, perturbs `weight.data` in place, and restores it with `weight.data = backup`.
The documents allow that, but the job ended with "was changed outside commit() or advance()" and exit status 3. That took no fault. In a large model it could come late, when the guard's window reached that parameter.

**Cause.** When a parameter had moved to other memory, the guard renewed its views of the sampled elements, but not that of the moving window. The window still showed the old memory, in which the perturbed values had stayed.

**Fix.** The window is a name and an offset, and is looked up in the parameter's present memory.

**Test.** In `tests/test_torch_sound_loops.py`, the loop `PerturbingWeightsAndAssigningTheBackup` fails without the fix. Another test shows that the window still finds a sparse change after a move.

**Cost.** None.
