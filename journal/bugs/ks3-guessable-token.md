# A token that can be guessed is accepted

Status: fixed.

**Found by** a review of the project's own records.

**How it showed.** The live page's key, or a proof that was sent to a reused address, lets an eavesdropper test guesses. Twenty equal letters were a valid token.

**Cause.** Only the length was checked.

**Fix.** Every command refuses a token with under 56 bits by a rough estimate, which gives nothing for repeats and sequences, and little for words. It can't recognise a long phrase that is well known. Refusing all phrases was ruled out, since it would refuse sound ones too.

**Cost.** A job with such a token needs a new one. The manual's recipe is not affected.

**Test.** `guessing.rs` in crates/net, and `test_a_token_that_can_be_guessed_is_refused` in tests/test_token.py.
