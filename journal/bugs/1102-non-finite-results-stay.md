# Results that were not finite stayed in the state

Status: fixed.

- **Found by** an independent review.
- **How it showed, and the test.** Jobs finished with NaN weights (scenarios 1102, 1103 and 1107).
- **Cause.** Only steps with a blamed member were checked, minus infinity passed for a mask, and metrics had a say.
- **Fix.** Each worker searches the averaged gradients, and judges by what `apply` does to the state.
- **Cost.** Without the PyTorch adapter, each step reads its results once more, and copies the state if one may be a mask. An older log [is replayed by the old rule](1102-released-log-replays-differently.md).
