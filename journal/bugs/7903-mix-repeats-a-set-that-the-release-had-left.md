# A mix repeated a set that 0.3.0 had left

Status: fixed.

- **Found by** an independent test of the data's plan.
- **How it showed.** A set that was mixed in again after the upgrade began its first pass again.
- **Cause.** 0.3.0 saved no place for a set without a sampler, and a set without a place was taken for a new one.
- **Fix.** A set that 0.3.0 has left in mid-pass is refused in another mix, with a hint that begins a new pass.
- **Test.** Scenario 7903 in tests/attacks, and tests/test_released_data.py for the hint.
- **Cost.** A set that the steps of 0.3.0 only evaluated needs `begins_at` there too.
