# Second readings: the trainers' contract

Status: current.

An independent review, which wrote none of the code, judged the tests that [the contract](../trainers-contract.md) replaced. A test that demanded the old behaviour must now demand the right result or the listed refusal, and be no looser in anything else.

| commit | change | verdict |
| --- | --- | --- |
| `ee9dfccd` | Whole batches take the place of the splitting | Accepted. The deleted tests were of deleted code. Their hard losses are now trained on two workers and compared with stock Lightning, and 3501 counts the busy workers |
| `3a3a748b`, `1aaa7d95` | A fork of 0.2.0 takes a subfolder (3710) | The new folders are right. But the old test listed the whole folder and the new one only its checkpoints, so a leftover draft passed. **Tightened** |
| `b396263c` | The table takes the place of the imitated collectives | The refusals are demanded hook by hook. But the test of an idle member and a joiner in the following collectives had no successor, although `broadcast` and the decisions are still allowed. **Tightened,** and the new test failed: see [the fixes](../trainers-contract.md#what-an-independent-review-then-found). The sums that `on_train_batch_end` no longer logs have a test of their refusal |
| `00157190` | The sanity check runs inside the job | Accepted. Both lists of saves are exact, and are those of stock Lightning |
| `3b73001f` | Scenarios demand the refusal, and the mended program's result | Accepted. `is_refused` fails a control that is refused, so 3505 and 3509 still demand a finished job. 3505 has lost its limit on a step's time, with the calls that caused the wait. 4243 now has two workers |
| `052ce94a` | Jobs of 0.2.0 follow their refusal's hint | Accepted. 4146 and 4246 are stricter. 2904 allows the refusal without demanding it, and demands the old weights either way |

Two other commits of that work touch existing tests. `21f23091` follows a method's new name. `3597a770` gives a new test's callback an attribute that the stock Trainer also reads before training. Neither changes what is demanded.
