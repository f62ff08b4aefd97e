# Three wrong PyTorch loops look like sound ones

Status: fixed. All three are refused (`tests/test_torch_unseen.py`): a read of an attribute that an earlier step has left, statistics that move between two steps, and one `backward` that
reaches several optimizers without `shared_losses=`. The pair of programs at the end still can't be told apart, if every worker restarts between just those two steps.
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** By reading, and then in `tests/test_torch_unseen.py`, where each has a case that is expected to fail.
Who found it was not recorded.

**An attribute that is set once.** A loop sets a dropout rate, or calls `eval()` on a layer, in step 2 only. A worker that joins later has the old value, and trains another model.
Take a second loop that sets the same value before `advance` and puts the old one back after it, and kill both just after step 2 is committed. The runtime has seen the same of both,
but step 3 needs the new value in one and the old value in the other. Refusing the change would refuse a loop that sets the value from `step.number` in every step, since setting it again leaves no trace.

**Statistics that are moved between two steps.** An evaluation in training mode moves those of BatchNorm and spectral normalisation, and that worker's next step begins with them. A restart
just there drops them, which with spectral normalisation changes later weights slightly. A worker that was killed before its evaluation and one that was killed after it leave the same
saved data. Such an evaluation [was once an error](../review-users-loop.md#a-second-review-of-the-adapter), which refused ordinary programs such as the DCGAN tutorial. `model.eval()` or `job.evaluation()` avoids it.
Dropping such statistics in every step, and not only in a restart, mended the test. But it lost those that a sound program recomputes between two loops (`tests/test_torch_sound_loops.py`).

**A GAN that doesn't freeze.** If it trains its halves in alternate steps, the error comes only in the second kind of step, or [in the fourth step](509-gan-that-freezes-its-generator.md), after one or two wrong ones.
If both losses reach both optimizers and nothing is cleared, it never comes. In each of those steps one `backward` reaches two optimizers and both are stepped, exactly as in a sound loop with Muon and AdamW.

**Review.** An independent review agreed with the arguments for statistics and for the GAN. The one for attributes covers only a kill between step 2 and step 3, so a second review tried a partial fix.

**The attempt that failed.** In 15644d5 each step submitted the modules' `training`, dropout rates and momenta, and a worker that had missed steps took those values. That mended loops which set them once, but it made
two kinds of program wrong, in silence, that resume rightly here and in plain PyTorch.
- One skips the epochs that are done, calls `model.train()` before each loop, and puts a layer into `eval()` in every step of one epoch. After a restart at that epoch's end, the whole next epoch trained with the layer in `eval()`.
  A call of `train()` on a new model changes nothing, so the adapter can't see it.
- The other puts a value back after the last `advance` before a restart. The job kept the changed value.

The documents allow the first of those, and tell users not to set such values only once. So the new bug was the worse one, and the fix was undone. In `tests/test_torch_leftovers.py` both programs now pass, and the loops
that set a value once are expected to fail.

**Two more attempts.** Both built on 15644d5, and both failed on `train_and_validate` in that file. It calls `eval()` on a layer in each of steps 1 to 3, validates after step 3, ends that with `train()`, and is then killed.
- The state also held where the last loop was to end, and nothing was restored there. That spared the two programs above, but this one trained on with the layer in `eval()`.
- Nothing was restored, and a resumed worker raised `UsageError` if its first step left a setting other than the job's last step had it. That refused this program.

Take the `train()` out of that program, and it needs the layer in `eval()` in step 4. Up to the kill both have committed the same steps with the same settings, and after it both do the same, so no rule suits both.
docs/pytorch.md says of `eval()` and dropout rates: "Set such things in every step, from `step.number`."

Other attributes can't be saved at all. A module's number may be a setting, or the size of a cache that only this process has filled. Both change in one step and then stay, but a joiner must get the first, and would
read past its own cache if it got the second.
