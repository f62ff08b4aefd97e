# 351: Two names with one 64-bit hash were summed

Status: fixed.

**How it showed.** On one host the two tensors were summed under the first name. On two hosts the results differed, and
the step ran again for ever. An independent review of `17b4704` found it.

**Cause.** Signatures were compared only by their XXH3, for which a collision takes minutes to find. Different results
on two hosts, whatever their cause, led only to another try.

**Fix.** A key is 128 bits of SHA-256, and so is the hash of a name. If hosts hold different results a fourth time in
one step, that is a mismatch of the kind `results`. It names the members outside a majority of the hosts, or all if
there is none, and has the consequences of any other.

**Test.** `tests/test_extreme_sums.py::test_two_names_with_one_short_hash_are_not_summed`, which fails without the fix.
Scenario 351 passes. Different results can no longer be provoked on real processes, so that rule has unit tests in
`mismatch/results.rs` and `coordinator/culprits.rs`. The scenario's case with two hosts passed with that rule and the
old keys.

**Cost.** One block of SHA-256 for each submission, in the worker and in its agent. Keys in messages have 16 bytes in
place of 8. The ledger has a new kind of mismatch.

**Review.** An independent review read the new keys and the rule for different results, and found nothing. It ran
neither.
