# An upgrade refuses a padded sampler

Status: refused.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A job of 0.2.0 whose `RandomSampler` draws 48 of 46 items of an `instep.data` set gets `StateMismatch`.
- **Cause.** `_keep_released_order` in python/instep/_trainers/loader.py returns at once for an epoch of more than one pass.
- **Fix.** The error names [the sampler that gives the job's order](4146-upgrade-changed-the-order-of-shards.md).
- **Test.** Scenario 4246 in tests/attacks.
