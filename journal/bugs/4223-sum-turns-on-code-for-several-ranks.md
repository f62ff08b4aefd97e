# A sum turns on code for several ranks

Status: refused.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** After a sum by `strategy.reduce`, `if trainer.world_size > 1: dist.barrier()` fails, in that hook or anywhere after `fit`. By reading, `items[rank::world_size]` drops items there.
- **Cause.** Since the fix of 4150, `world_size` counts the values of the last sum.
- **Fix.** Under [the trainers' contract](../trainers-contract.md), the sum is refused, and `world_size` is always 1. One that counted the workers would make data and schedules depend on them.
- **Test.** Scenario 4223 in tests/attacks.
