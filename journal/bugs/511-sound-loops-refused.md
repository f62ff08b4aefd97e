# 511: Two sound loops got a `UsageError`

Status: fixed.

**How it showed.** One evaluated other weights after a loop that had ended by `break`, and put the same bits back. The other divided its
gradients by its three passes, while a checkpointed layer's hooks fired six times. An independent review of `17b4704` found it.

**Cause.** Only a loop that ran to its end took the checksums that let the program borrow the weights. And the only allowed divisor, besides
the samples, was the largest count of firings.

**Fix.** A `break` takes the checksums too. If the program still refers to the iterator, as a progress bar does, the `break` can't be seen.
The guard then ignores the version counters, and relies on its samples and on the hash of the state. Any factor of any gradient's count of
firings is an allowed divisor.

**Test.** `test_weights_may_be_borrowed_after_a_break` and
`test_gradients_may_be_divided_by_the_number_of_passes_although_their_hooks_fire_more_often` in `tests/test_torch_saved_state.py`, which
fail without the fix. Scenario 511 passes.

**Cost.** Leaving a loop early reads every parameter once, as the end of a loop already did.

**Review.** An independent review left the loop by `return` and by an exception, which held, and changed one weight
after a hidden `break`, which was still found. It found one more form: the program keeps the iterator, borrows the
weights in place and then calls `flush`. Now `flush` and `aside` ignore the version counters too, so a write to a few
elements just before them is found by the hash of the state, whose error names no parameter.
`test_weights_may_be_borrowed_before_a_flush_after_a_break_that_keeps_the_iterator` fails without that.

A second review ran the scenario, and tied embeddings under both kinds of checkpointing through a kill and a late joiner. They held.
It did not attack the change to `flush`.
