# Reduce of a matrix ends the job

Status: refused.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** One worker trains under Lightning, and `on_after_backward` averages a matrix of 256 by 256 with `strategy.reduce`. Every start fails with "evaluate's function has returned more than a mebibyte of names and numbers". The program calls no `evaluate`, and ran rightly on one worker under 0.2.0.
- **Cause.** `InstepStrategy.reduce` in lightning/_strategy.py now sends such a tensor through the leader as JSON, even if there is no other member.
- **Fix.** A sole member exchanges nothing inside a step, and a large tensor goes in pieces.
- **Cost.** Each 16,384 numbers take a round trip.
- **Test.** Scenario 3509 in tests/attacks.
- **Under [the trainers' contract](../trainers-contract.md),** these calls are refused, so that fix and what it left are gone.
