# Each worker decided alone which checkpoint is best (1401), and what it is called (1403)

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** With noise in the validation, a worker that was not the writer overwrote best.ckpt. Beside an earlier experiment's best.ckpt, it tested or overwrote that file.
- **Cause.** The strategy inherited `reduce_boolean_decision`, `reduce` and `barrier` from a single device, and nothing seeded a validation.
- **Fix.** Between two steps those methods ask all members. All take the writer's metrics after a validation, and its `ModelCheckpoint` state before each decision. A call is named by its call site, so one on rank 0 alone shifts no other. The leader keeps a share for a member that is excused, where it gave it away after 5 s.
- **Test.** Scenarios 1401 and 1403 in tests/attacks, and tests/test_trainers_together.py.
- **Cost.** A few round trips after each validation.
