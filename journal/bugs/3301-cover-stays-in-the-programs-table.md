# A cover stays in the program's table

Status: open.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** A loop set `model.phase = phases[n % 3]` in every step. 14 of 24 steps used another activation, with no error. With a table of dicts of numbers, the program was refused. 0.2.0 ran both rightly.
- **Cause.** `HeldValues.cover` in python/instep/torch/_held_values.py writes into the loop's own container. `_remove` looks for the cover only through the module, which has another container by then.
- **Fix of the wrong model.** The covers are removed, so nothing writes into the program's containers. See [the failed attempts](sound-programs-refused-by-new-checks.md).
- **It is open** as a refusal. The program is sound, but gets `UsageError` in its first step. So does the scenario's control.
- **Test.** Scenario 3301 in tests/attacks.
