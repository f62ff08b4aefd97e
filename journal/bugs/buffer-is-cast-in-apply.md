# A buffer of integers was given fractions, and stayed as it was

Status: fixed.

**How it showed.** An independent tester of the clients found it. A model registered `torch.tensor(0)` as a buffer, and `on_apply` or an optimizer's hook replaced it by `alpha + 0.0625`.
In plain PyTorch it reached 1. In the job it stayed 0, without an error. Inside a step the same line was already refused.

**Cause.** The new tensor was copied into the state's, which cast it to the first type.

**Fix.** That raises `UsageError` if the buffer holds integers or booleans and the cast would change a value. A floating-point buffer is still rounded to its own type, since programs that assign a float64 to one are common and work.

**Test.** `test_a_buffer_of_integers_is_not_given_fractions_in_silence` in `tests/test_torch_programs.py` fails without the fix.

**Cost.** The error comes in `apply`, when that step is already agreed, and the buffer's type is part of the state. So the mended program needs a new job.
