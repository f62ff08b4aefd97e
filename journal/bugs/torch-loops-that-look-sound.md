# Three wrong PyTorch loops look like sound ones

**Status:** partly fixed. No complete fix is possible.

**How it showed.** By reading, and then in `tests/test_torch_unseen.py`, where each has a case that is expected to fail.

**An attribute that is set once.** A loop sets a dropout rate, or calls `eval()` on a layer, in step 2 only. A worker that joins later has the old value, and trains another model.
Take a second loop that sets the same value before `advance` and puts the old one back after it, and kill both just after step 2 is committed. The runtime has seen the same of both,
but step 3 needs the new value in one and the old value in the other. Refusing the change would refuse a loop that sets the value from `step.number` in every step, since setting it again leaves no trace.

**Statistics that are moved between two steps.** An evaluation in training mode moves those of BatchNorm and spectral normalisation, and that worker's next step begins with them. A restart
just there drops them, which with spectral normalisation changes later weights slightly. A worker that was killed before its evaluation and one that was killed after it leave the same
saved data. Such an evaluation [was once an error](../review-users-loop.md#a-second-review-of-the-adapter), which refused ordinary programs such as the DCGAN tutorial. `model.eval()` or `job.evaluation()` avoids it.

**A GAN that doesn't freeze.** If it trains its halves in alternate steps, the error comes only in the second kind of step, or [in the fourth step](509-gan-that-freezes-its-generator.md), after one or two wrong ones.
If both losses reach both optimizers and nothing is cleared, it never comes. In each of those steps one `backward` reaches two optimizers and both are stepped, exactly as in a sound loop with Muon and AdamW.

**Review.** An independent review agreed with the arguments for statistics and for the GAN. The one for attributes covers only a kill between step 2 and step 3, so a second review made the partial fix.

**Partial fix.** Each step submits the modules' `training`, dropout rates and momenta that it has found changed when it began (`torch/_settings.py`). A worker that has missed steps takes
those values. One that joins just after a change follows the other members one step later. `tests/test_torch_settings.py` fails without it.

**Cost.** It takes 16 bytes a setting in each step. Take a loop that sets a value in several steps in a row, and puts it back only after the last one's `advance`. If every worker is restarted just there,
the job now keeps the changed value. The runtime has seen the same as of a loop that never puts it back, which is the more common.

**What is left.** A restart of every worker just after a change loses it, and two tests of that are expected to fail. Attributes with other names are not saved. A module's number may be a setting, or the size of a cache
that only this process has filled. Both change in one step and then stay, but a joiner must get the first, and would read past its own cache if it got the second.

**A bug that the partial fix has caused.** A program skips the epochs that are done, calls `model.train()` before each loop, and puts a layer into `eval()` in every step of one epoch. If all workers restart at that epoch's end,
the whole next epoch trains with the layer in `eval()`, in silence. The first step of the new process writes the last step's values over what the code outside the loop has set. Its test in `tests/test_torch_settings.py` is expected to fail.
A fix is left to try: save the step at which the last loop was to end, and keep a worker's own values if its loop begins there without having run the loop before.
