# Steps that 0.3.0 took through views of shards can't be replayed from its snapshot

Status: open.

- **Found by** an independent test of the fix of [6301](6301-views-of-shards-become-copies.md).
- **How it showed.** A job of 0.3.0 whose optimizer had made views of shards was killed three steps after a snapshot. Neither that release nor this one replays those steps.
- **Cause.** The snapshot doesn't say which tensors were views.
- **Fix.** None yet. Equal values don't prove a view, since a slow copy of the weights equals them after each synchronisation. The saved hashes could judge a second replay with views, but a worker has no way to try two.
- **Test.** Scenario 6310 in tests/attacks, as an expected failure.
- **Cost.** None.
