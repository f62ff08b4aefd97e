# A sampler that began late over a large set overflowed

Status: fixed.

- **Found by** an independent review of the data.
- **How it showed.** At position ten billion, a set of 1.3 billion items raised `UsageError` in its first step (6403, 6810).
- **Cause.** A pass that begins at position `p` has the number `p`, so its own positions begin at `p` times the length. A data set took only indexes below 2^63.
- **Fix.** A set takes an index of any size, and the plan saves own positions as text.
- **Test.** Scenarios 6403 and 6810 in tests/attacks. The drawn histories have positions up to 10^12 and sets of 10^11 items.
- **Cost.** None.
