# Steps that pruned in `on_apply` could not be replayed

Status: fixed.

**How it showed.** An independent tester of the clients found it. The mask existed at `join`, as docs/pytorch.md asks, and `on_apply` tightened it with `prune.l1_unstructured`.
All members agreed. After a kill, every replay got another hash, and only `instep recover` went on.

**Cause.** Pruning ranks `module.weight`, a plain tensor that each forward pass computes from the parameter and the mask. A worker that replays runs no forward pass, so it ranked an old one.

**Fix.** `apply` runs the pruning hooks before the optimizers. Every worker then has the tensor that the step's forward pass leaves in plain PyTorch.

**Test.** `test_steps_that_prune_can_be_replayed` in `tests/test_torch_programs.py` fails without the fix.

**Cost.** Each pruned weight is multiplied by its mask once more in each step. Other values that a forward pass leaves on a module are still no part of the state, and `on_apply` must not read them.
