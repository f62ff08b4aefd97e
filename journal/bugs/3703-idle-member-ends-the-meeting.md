# Idle member ends the meeting

Status: refused.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** Three workers share two batches a step under Lightning, without checkpoints, so one is idle. `on_train_batch_end` averages three numbers with `strategy.reduce`. After `fit`, all add up their counts of samples. There is no fault. The last step stalls for 15 s. Then `reduce` and `broadcast` give each worker its own value, and nothing warns.
- **Cause.** The idle member skips the hook, and goes on to `Meeting.__init__` in _trainers/meeting.py. Its exchanges and the hook's leave each other out after 5 s each, so the members never agree on one meeting.
- **Fix.** The same race spoiled any exchange after the hook, also with a joiner in the idle member's place. Now the members that skip the hook attend each of its exchanges, until all are through (`Members.accompanied`). The step's notes say whether that is due: if a member was idle, or the hook has exchanged values before.
- **Other options.** A barrier after the hook would be left out in the same way, and each exchange would still stall for 5 s. Attending after every step would cost every job with such a hook a round trip.
- **Cost.** One more round trip in those steps, if the program has that hook.
- **What is left.** A worker that joins just when the hook makes the job's first exchange does not attend it.
- **Test.** Scenario 3703 in tests/attacks, and tests/test_lightning_collectives.py.
- **Under [the trainers' contract](../trainers-contract.md),** these calls are refused, so that fix and what it left are gone.
