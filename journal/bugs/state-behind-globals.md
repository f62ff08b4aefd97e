# A counter behind `globals()` was not seen

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** An `apply` that counted in `globals()["calls"]` got no error, and a resume began that count again.
- **Cause.** Only the globals that the code loads or stores by name were watched.
- **Fix.** In a function that calls `globals`, so are those that it quotes, and every number and string of its module.
- **Cost.** A container or a new variable whose name is computed is still missed.
- **Test.** `test_a_counter_behind_globals_is_refused`.
