# Sum after a test counts each sample twice

Status: refused.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** Two workers train under Lightning, and then test on 48 samples. `test_step` counts them, and the line after `trainer.test` adds the counts up with `strategy.reduce`. There is no fault. The sum is 96, and nothing warns. Any count of errors is multiplied by the number of workers. 0.2.0 gave 48.
- **Cause.** Each worker tests on all of the data. Since the fix of 3506, `InstepStrategy.reduce` in lightning/_strategy.py adds up all workers' values as soon as `trainer.evaluating` is false again.
- **Fix.** In a sum after `fit`, the workers that have since run `test`, `validate` or `predict` count as one. If their values differ by over 1%, they are not copies, and the call gets a `UsageError`.
- **Other options.** Counting any equal values once would add up a training loss and not its count of samples, so a mean would be wrong that is right today. Refusing all equal values would end programs that work under 0.2.0. Sharing the data out needs every worker, and one alone may call `test`.
- **Cost.** A sum of what an unseeded random evaluation has counted is refused.
- **What is left.** A number doesn't say what it counts, so the rule goes by the loop that the call is in or follows. A validation's count in a later hook of training is still multiplied by the workers. Equal counts from training are not added up after a test. Both have expected failures.
- **Test.** Scenario 3701 in tests/attacks, and tests/test_lightning_collectives.py.
- **Under [the trainers' contract](../trainers-contract.md),** these calls are refused, so that fix and what it left are gone.
