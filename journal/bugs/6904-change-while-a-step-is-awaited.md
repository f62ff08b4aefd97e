# A change while a step was awaited spoiled the log

Status: refused.

- **Found by** an independent review of the step's path.
- **How it showed.** `on_commit` halved a rate (6904) or cleared a row through `.data` (6905), or a signal handler halved a rate (6906). Ten more steps got receipts. After a blackout no replay gave their hashes.
- **Cause.** That code ran after the step's closing hash, and nothing compared the state again before `apply`.
- **Fix.** [The state is compared again](../code-between-the-hash-and-apply.md) if any of the program's code has run, and `on_commit` usually runs before the closing hash. That also covers threads, and a loop that catches Ctrl-C and calls `advance` again.
- **Test.** Scenarios 6904 to 6906 in tests/attacks, and tests/test_changes_in_a_wait.py.
- **Cost.** A usual step has no further hash. The decision's page has the rest.
