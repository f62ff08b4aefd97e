# A sampler began in mid-pass after a checkpoint, or after steps without one

Status: fixed.

- **Found by** an independent review of the data.
- **How it showed.** With `begins_at="next"` after `start_step` (6811), or after a phase that read by position (6812), the first 800 samples had 645 of 800 items.
- **Cause.** The next position was taken from the samplers' own record, which only steps with a sampler moved.
- **Fix.** Each attempt tells the worker where the job's cursor stands. A step saves that position if the samplers' record is behind it, so a replay gets the same places.
- **Test.** Scenarios 6811 and 6812 in tests/attacks, and tests/test_data_plan.py for `instep.torch.Sampler`.
- **Cost.** A message between a host and its workers has a new field, so the protocol's version has changed.
