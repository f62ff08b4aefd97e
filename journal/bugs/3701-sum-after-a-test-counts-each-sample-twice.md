# Sum after a test counts each sample twice

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** Two workers train under Lightning, and then test on 48 samples. `test_step` counts them, and the line after `trainer.test` adds the counts up with `strategy.reduce`. There is no fault. The sum is 96, and nothing warns. Any count of errors is multiplied by the number of workers. 0.2.0 gave 48.
- **Cause.** Each worker tests on all of the data. Since the fix of 3506, `InstepStrategy.reduce` in lightning/_strategy.py adds up all workers' values as soon as `trainer.evaluating` is false again.
- **Fix.** It is open.
- **Test.** Scenario 3701 in tests/attacks.
