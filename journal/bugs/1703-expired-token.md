# An expired token is kept

Status: fixed.

**Found by** an independent review of stores and clouds.

**How it showed.** With a wrong clock, or after a suspend, a token of Azure's or Google's was sent through 1,750 refusals.

**Cause.** Only S3's codes for expired keys made the client fetch new ones.

**Fix.** The client is built anew, at most once a second, after any 401, after any code that refuses the keys themselves, and when its source has never given keys.

**Cost.** None.

**Test.** Scenario 1703 in tests/attacks.
