# Idle member ends the meeting

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** Three workers share two batches a step under Lightning, without checkpoints, so one is idle. `on_train_batch_end` averages three numbers with `strategy.reduce`. After `fit`, all add up their counts of samples. There is no fault. The last step stalls for 15 s. Then `reduce` and `broadcast` give each worker its own value, and nothing warns.
- **Cause.** The idle member skips the hook, and goes on to `Meeting.__init__` in _trainers/meeting.py. Its exchanges and the hook's leave each other out after 5 s each, so the members never agree on one meeting.
- **Fix.** It is open.
- **Test.** Scenario 3703 in tests/attacks.
