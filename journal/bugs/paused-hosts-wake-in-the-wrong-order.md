# Agreed steps were given up because a removed host woke just before the one that had them

Status: fixed.

**How it showed.** `test_nothing_is_given_up_if_the_paused_hosts_return_before_others_take_over[nobody else]` failed once under load: steps 59 to 65 were redone. No committed step was lost.
One of the two hosts had been removed as silent from step 59, so only the other had those steps. Both were paused for over 4 s, and the leader stepped down as they woke.

**Cause.** Steps are given up once they have had no holder for `STRANDED`, 1 s, and another host could go on. That second also ran while no host at all was there.
It was used up when the removed host woke, so its first message ended the term, although the holder was waking too. The first guess, the relays or the failure detector, was wrong: the rule is older.

**Fix.** Only time in which another host is heard counts. It is added up and not begun anew, so that a host which is heard only now and then still takes over.

**Test.** `nothing_is_given_up_if_a_removed_host_wakes_just_before_the_one_that_has_the_steps` in `crates/sim/tests/scripts/recover.rs`, which fails without the fix.

**Cost.** A takeover by a host that arrives after the holders have gone begins up to 1 s later.
