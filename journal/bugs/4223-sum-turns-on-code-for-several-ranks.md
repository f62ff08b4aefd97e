# A sum turns on code for several ranks

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** After a sum by `strategy.reduce`, `if trainer.world_size > 1: dist.barrier()` fails, in that hook or anywhere after `fit`. By reading, `items[rank::world_size]` drops items there.
- **Cause.** Since the fix of 4150, `world_size` counts the values of the last sum.
- **Fix.** None. That fix stays, since without it the common `reduce(x, "sum") / world_size` is wrong in silence.
- **Test.** Scenario 4223 in tests/attacks is expected to fail.
