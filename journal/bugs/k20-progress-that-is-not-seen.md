# K20: Progress that can't be seen is taken for none

Status: limit. It is partly fixed. A worker's `timeout` still runs during a single write whose bytes can't be seen to move.

**How it showed.** By reading, and then in unit tests. An upload through an HTTP proxy, or a read of the host's own disk, that needed over 160 s was given up and begun again for ever.
And while one of a host's writes fails every 30 s, none of its writes counts as progress, so a step that takes longer than `timeout` to save raises `Unreachable`.
An independent review of `17b4704` took it from this journal's open findings or the documented limits. Who first found it was not recorded.

**Cause.** The limit on a request's silence doubled only four times. And a write that fails is sent again from its start, so its bytes don't show that the job advances.

**Fix.** The limit doubles up to a week. While writes fail, one that finishes is still progress, once for each part until another step is committed. So tries that are begun again for ever don't keep a `timeout` from ending.

**Left.** A proxy that takes a whole request and passes it on slowly looks like a store that has hung, until it answers. So a single write that takes longer than `timeout` that way still raises `Unreachable`. A test in `host/advancing.rs` that is expected to fail shows that.

**Test.** `a_transfer_whose_progress_is_hidden_for_an_hour_is_given_that_long_in_the_end` in `transfer/timing.rs` fails without the fix. No real proxy was used.
`writes_count_although_another_fails_every_twenty_seconds` in `host/advancing.rs` fails without its second part.

**Cost.** If requests are accepted and never answered for more than five minutes, the last of them may be waited for as long again. It was 160 s at most.

**Review.** An independent review read the change, and found no fault. The limit grows only after a request that had moved has used all of it, so it stays in proportion to the outage.

A further review read the rule for writes that finish, and found no way in which it keeps a `timeout` from ending. It ran no case of its own.
