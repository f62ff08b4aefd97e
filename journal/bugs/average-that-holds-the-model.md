# An average that holds the model was refused if that had BatchNorm

Status: fixed.

- **Found by** an independent review of the PyTorch adapter.
- **How it showed.** With the `EMA` of `ema_pytorch` in `extra_state`, the first step failed: "extra/ema/online_model.1.running_mean was changed outside commit() or advance()".
- **Cause.** The part's `state_dict` includes the model's buffers. The state had a shadow of each under the model's name, but the live tensor under the part's.
- **Fix.** The part's entry is a copy of the shadow, and the guard leaves the live tensor to `Buffers`. The shadow itself would share memory with the model's entry, which no saved job does.
- **Cost.** Those buffers are copied whenever the state is read. It was not measured.
- **Of the same review.** Types and enumerations in a parameter group, and attributes that are keyed by parameters, work. A hand-written scheduler that is not saved, and a random buffer that is not persistent, are refused.
- **Test.** tests/test_torch_parts.py.
