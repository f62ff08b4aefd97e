# A mixin's evaluation overwrote the best model

Status: refused.

- **Found by** an independent check of the fixes that followed 0.3.0.
- **How it showed.** It showed as 7009 did, but the `evaluate` that saved on rank 0 was a mixin's.
- **Cause.** Only the methods that a subclass of the Trainer defined itself were watched.
- **Fix.** Every subclass has its `evaluate` and `predict` watched, wherever they come from.
- **Test.** Scenario 7804 in tests/attacks.
- **Cost.** Such a script needs the upgrade step of 7009.
