# The trainers crashed on a buffer in `local`

Status: fixed.

- **Found by** an independent review of the trainers' fixes.
- **How it showed.** A buffer that was sparse, `None` or made by `validate` ended the job before step 1.
- **Cause.** `HookChanges` compared and copied every buffer.
- **Fix.** It leaves out those in `local`, and any that is no ordinary tensor at the time.
- **Test.** Scenario 2701 in tests/attacks.
