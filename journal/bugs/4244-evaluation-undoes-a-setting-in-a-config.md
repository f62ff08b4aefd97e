# An evaluation undoes a setting in a layer's config

Status: refused.

- **Found by** an independent review of the newest fixes to a module's extra state.
- **How it showed.** Under DiLoCo, a step sets a number that its module passes into a layer's config object or a tuple, and then calls `job.evaluate`. The step trains with the first value, in silence. 0.2.0 is right.
- **Cause.** The fix of 4133, in python/instep/torch/_diloco/local_training.py, keeps only the modules' own numbers, flags and strings.
- **Fix.** The step is refused, since [the loop may no longer set it](../extra-state-has-one-rule.md).
- **Test.** Scenario 4244 in tests/attacks.
