# A link to etcd stayed dead for 20 s after a cut had healed

Status: fixed.

**How it showed.** On an overloaded machine, `calls_go_round_a_silent_link_and_use_it_again_once_healed` waited 20.08 s for a call, where it allows 3 s.

**Cause.** A silent connection is replaced after a second. If the cut lasted longer than that, the replacement was dialled into the cut, and a connection that has never answered is given 20 s, for slow lookups.
The test's cut is usually shorter than a second, so only load showed it.

**Fix.** After a connection has fallen silent, a new one is dialled every second beside the earlier ones, and the first to answer is kept. Each still has its 20 s.

**Test.** `a_link_is_used_again_although_it_was_dialled_while_it_was_cut` keeps the link cut for 3 s more.

**Cost.** Up to 20 connections are open to a silent member.
