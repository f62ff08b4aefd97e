# A loop clipped each worker's own gradient without the promised error

Status: fixed. A loop that assigns `.grad` needs `local_edits=True`, so the clipping functions are no longer wrapped (`test_clipping_assigned_gradients_by_hand_is_an_error`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** An independent tester of the clients found it. A loop called `clip_grad_norm_` between two backward passes of a step, or on gradients that it had assigned from `torch.autograd.grad`.
With two workers the model differed from that of one process, and docs/pytorch.md promises an error.

**Cause.** Only an edit after a gradient's last pass was looked for. An assigned gradient has had no pass.

**Fix.** A hook also looks for an edit before each later pass, by the same rules: clearing and dividing are allowed, and so is anything with `local_edits=True`.

**Test.** `test_clipping_between_two_passes_is_an_error_once_it_changes_a_value` in `tests/test_torch_programs.py` fails without the fix.

**Cost.** One more hook runs for each parameter in each pass. A gradient that has been edited between passes is sent last from then on, and the step is done again once if the edits begin late.

**Review.** An independent review found that this refused a running mean over micro-batches. Its factor is now allowed, and `test_a_loop_may_keep_a_running_mean_of_its_micro_batches` fails without that.
One over micro-batches of unequal weight still needs `local_edits=True`.

**Assigned gradients.** `clip_grad_norm_` and `clip_grad_value_` are wrapped while the job is open. A call that changes such a gradient is an error in `advance`, and `test_so_is_clipping_gradients_that_the_loop_has_assigned` fails without that.

An independent review found that this refused a whole compiled graph, and a loop that clips each example in `.grad` and then assigns the sum. Both are allowed again.

**Left.** Clipping them by hand or in compiled code is not seen, nor is `clip_grad_value_` if it was imported by name before `join`. `test_clipping_assigned_gradients_by_hand_is_an_error` is expected to fail.
No complete fix is possible: the loop may as well clip a tensor before it assigns it, and that looks like any other way to compute a gradient.
