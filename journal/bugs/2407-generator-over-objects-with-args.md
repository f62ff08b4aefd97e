# A generator over objects with `args` fails

Status: fixed.

- **Found by** an independent review of the changes to samplers, data, DiLoCo and removals.
- **How it showed.** `from_huggingface` raised `TypeError` for a generator whose shards are objects with `self.args`. It is new since 0.2.0.
- **Cause.** `_names` (python/instep/data/_stages.py) iterates over the `args` of any object.
- **Fix.** Only the wrappers of `datasets` are looked into.
- **Test.** Scenario 2407.
