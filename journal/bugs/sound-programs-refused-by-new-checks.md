# New checks refused programs that ran rightly on 0.2.0

Status: open.

- **Found by** independent reviews of the fixes since 0.2.0.
- **How it showed.** Each program in the table got an error.

| program | cause | fix |
| --- | --- | --- |
| DiLoCo with `Embedding(max_norm=)`, or with weights that are borrowed by `load_state_dict` | Local steps got the plain loop's guard, which refuses any write to a weight. | That guard no longer compares the weights. A change during the local steps is a part of the movement, which is logged. Between the job's steps all values are compared, except those of a table with `max_norm`, and of a weight that this process has seen a forward pass change. |
| DiLoCo with a list to `submit` | Local steps got the plain step's conversion. | Whatever NumPy turns into numbers is taken again. |
| A `.grad` from `autograd.grad` that is zeroed before `join` | The fix of 1608 refused every zeroed view, and autograd returns views. | The program must also refer to the view's base. |
| A loop that sets a module's extra state in each step, with compiled blocks or under DiLoCo | Since the fix of 1316, the guard reads the module that the loop changes. | The state kept the job's values, and the loop's were watched like any unsaved attribute. That gave wrong models, and [such a loop is refused again](../extra-state-has-one-rule.md). |

- **Cost.** It was not measured. Models without extra state pay nothing.
- **What is left.** Extra state that the loop changes inside a container or a tensor is still refused, since nothing shows whether a later step reads it. Under DiLoCo, so is a hand-written layer that first changes its weights in an evaluation between the job's steps, unless that is in `job.evaluate`. Both have expected failures.
- **Attempts that failed.** Both were undone, since they turned a refusal into a wrong model.
  - During a step, each item that an earlier step had left was replaced by a cover, an object that reported any use. No object can see `is`, and the containers are the program's, so covers stayed behind in them ([3301](3301-cover-stays-in-the-programs-table.md)). A cover also had to guess which calls only write. It took a read for a write ([3302](3302-running-mean-by-copy-is-not-saved.md)), and a write for a read ([3306](3306-element-of-extra-state-is-refused.md)).
  - Before a changed weight was refused, the bytecode of the forward pass was searched for a write to it. Names don't show what an in-place call acts on, nor who made this change ([3303](3303-change-to-a-weight-is-undone-in-silence.md)).
- **A third attempt.** Each step submitted the loop's values, as it does buffers. [That lost steps, and was undone](saving-a-steps-extra-state-is-undone.md).
- **What was ruled out,** by reading. Hooks that compare the weights around each forward pass would be exact, but would be copied, pickled and compiled with the model.
- **Test.** tests/test_torch_released_programs.py.
