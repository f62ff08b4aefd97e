# Callbacks' state was loaded in every step (1402, 1407)

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A `max_time` of 30 s ended after 16 s. A `deque` became a list, and what `on_pre_optimizer_step` counted or logged was undone.
- **Cause.** Running callbacks were given the writer's state after each step, under the Trainer also on the writer and as JSON.
- **Fix.** A worker loads all of it only if it has missed the step. Otherwise it takes only entries that the writer has changed and it has not. Logs from the optimizer's hooks are kept for the next step.
- **Test.** Scenarios 1402 and 1407 in tests/attacks, and tests/test_trainers_parts.py.
- **Cost.** Every member hashes its callbacks' state in each step. A worker that catches up lacks the last step's call of a hook inside the optimizer, since the state is submitted before that.
- **Other options.** Loading nothing into a running worker would lose what a callback keeps on rank 0 alone when the writer changes.
