# A second sampler began in the middle of a pass

Status: fixed.

- **Found by** an independent review of the PyTorch adapter.
- **How it showed.** In one pass over a second data set, a quarter of the items were never trained, and a quarter twice.
- **Cause.** Every sampler counted its passes from position 0.
- **Fix.** Each step submits the end of its positions. A sampler that takes over from another begins a pass there, and the state saves that origin.
- **Cost.** One more small tensor in each step. A sampler that a job of 0.2.0 is using keeps its order, and so does one that takes over in the first step after
  the upgrade. [2402](2402-second-set-of-shards-begins-in-mid-pass.md) extends the fix.
- **Test.** Scenario 1353, and `test_each_phase_is_a_whole_pass_also_through_restarts`.
