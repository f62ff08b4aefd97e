# A restart hides the error for a GAN that doesn't freeze

Status: fixed. The steps before any check can see the mistake are [another matter](torch-loops-that-look-sound.md).

**How it showed.** An independent review ran [scenario 509](509-gan-that-freezes-its-generator.md) with the default of three restarts, where the scenario has none.
The loop got its `UsageError` in step 4. The worker was restarted, and committed three more wrong steps before each further error, twelve in all. A job
that ends within those steps exits with 0 and a wrong model. That breaks D75.

By reading, a GAN whose error comes after ten steps and 30 s never used its restarts up. One that trains its discriminator five times as often gets it in step 12.

**Cause.** The check in `python/instep/torch/_checks/passes.py` needs several steps of one process, and its error was a plain `UsageError`. Only the errors for
[a changed state](501-restart-hides-a-usage-error.md) kept the launcher from restarting the worker.

**Fix.** That error is now of the same kind, so the worker is not restarted and no other goes on in its place. So are the adapter's two other errors that take a step to show: for a `backward`
after `commit`, and for a loop that accumulates gradients over its turns. The adapter's remaining errors come again from any process, before it commits the step.

**Cost.** The mended program needs `--mended` to go on from the steps that were committed before the error.

**Test.** `tests/test_torch_restarts.py`, whose three cases fail without the fix.

**Review.** An independent review ran the GAN on two hosts of two workers, with a store and without. Both hosts exited with 3, also when they were started again, and the mended program
went on with `--mended`. A GAN that freezes both halves was not refused. By reading, a loop that catches an exception after `backward` and goes on, in two steps in a row, now also ends its host's run for good.

It also found that a member which had joined later, and had taken too few steps to see the mistake, passed for a sound one. It committed further wrong steps, and finished with 0.
No fault of one machine causes this error, so it now has a ledger entry of its own, after which every member gets the error. `test_nor_does_a_member_that_has_joined_later` fails without that.

**A worker that lingers, or is lost.** The host reported the error only when the worker dropped out. If that worker stayed in its `with` block, or its host was lost, the others
took further wrong steps and could finish with 0. Now the worker drops out before the error reaches the program. And each step of a job with several optimizers submits, for each parameter,
the smallest set of optimizers that a backward pass through it has reached. The state keeps those for 16 patterns of frozen parameters (`History` in `_passes.py`).
So a new process refuses its first wrong step, if one that had taken every step would have refused that or an earlier one. The wrong passes are not saved, since they would be held against the mended program.

`test_nor_does_a_first_worker_that_lingers_after_its_error` and `test_a_process_that_has_missed_the_first_steps_takes_no_further_wrong_one` fail without these.
They cost 8 bytes a parameter tensor in each step. A program that catches the error finds its job closed. One whose workers each make only one of the two kinds of pass now
needs `shared_losses=True`, as one that makes both always did. A job with more than 30 optimizers has no such history.

**A second review** saw both tests fail without the fix. A loop that catches the error and goes on ended with 3. But a sound loop that thaws a trunk between `backward` and `advance`, as the documents
advise, was refused in the next step, since its last pass without the trunk was filed under the new flags. A parameter that a step thaws and no pass reaches now counts as frozen in that step.
`test_a_trunk_with_its_own_optimizer_may_be_thawed_after_backward` fails without that.
A third review found that a trunk which is frozen after `backward` was refused likewise. A parameter that a pass has reached now counts as thawed, and `test_such_a_trunk_may_also_be_frozen_after_backward` fails without that.
A fourth ran seven sound loops that freeze and thaw at other moments, and two faulty GANs that freeze after `backward`. Only the last two were refused.
