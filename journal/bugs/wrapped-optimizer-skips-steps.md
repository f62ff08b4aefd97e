# An optimizer from Accelerate skipped committed steps

Status: fixed.

**How it showed.** An independent review preempted one of four workers. The others then needed three micro-batches instead of two. 40 steps were committed, AdamW took 25, and the log could not be replayed.

**Cause.** The wrapper steps only if the loop's count of micro-batches is a multiple of the one that Accelerate was given. That count is no part of the state.

**Fix.** `join` unwraps Accelerate's optimizers and schedulers. For any other wrapper, a hook notes whether an optimizer inside it has stepped. If none has, and neither the wrapper's saved attributes nor its weights
have changed although it had gradients, the step is refused.

**Review.** An independent review found that the wrapper's `zero_grad` still dropped micro-batches by the same count. It is now an error after `backward`.

An `on_apply` that stepped Accelerate's scheduler skipped by that count too, and the log then failed to replay. While `on_apply` runs, the wrappers now pass every `step` on.
A refusal was the other choice, but `on_apply` may reach a wrapper that it only reads.

**Test.** `tests/test_torch_wrappers.py`.

**Left.** A wrapper that counts its calls, and skips because of a variable that the loop sets, passes. That variable breaks the contract, and only the hashes can show it.
