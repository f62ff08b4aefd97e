# 304: A second submission of one name got the first one's sum

Status: fixed.

**How it showed.** Two workers called `step.submit("loss", x, "sum").wait()` three times in one step. The second and third `wait`
returned the first sum at once. A second `step.barrier()` let a worker through before the other had reached it. The `twice` error came only
from a later call. An independent review of `17b4704` found it.

**Cause.** A handle names its result by the tensor's signature, which is the same for both submissions, and the worker already had a result
under that key. Only the host knew that the tensor was repeated.

**Fix.** The worker keeps the keys that it has submitted in the attempt. After a repeat, every `wait` waits for the verdict, which is the
usual `MismatchError` of kind `twice`. A first version hung: the host handed the old result out again and took the worker for
computing, so the leader never asked what had been submitted. The host now leaves such a worker waiting.

**Test.** `tests/test_repeated_names.py`, which fails without the fix. Scenario 304 passes.

**Cost.** One insertion into a set for each submission.

**Review.** An independent review tried `all_gather`, `broadcast`, `buffer`, a repeat by some members only, and another
shape, with one worker and with four, in step 11. It found no wrong result. With another shape the second `wait`
returns, since that is another tensor, and the `twice` error comes from `advance`.
