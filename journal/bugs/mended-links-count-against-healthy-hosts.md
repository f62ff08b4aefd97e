# Links that were just mended count against the healthy hosts

Status: fixed.

**How it showed.** In the job `host_without_peers` of the check of the promises, on `1f71001` with seed 20270107. Each of four hosts is cut off
from the other three in turn, for about 9 s. In the fourth cut the leader removed the three healthy hosts, one a second. The faulty host
then trained alone for the 66 s until the job was ended, which breaks D28. No step was wrong or lost.

**Cause.** `BrokenLinks::next_attempt` in `crates/protocol/src/coordinator/broken_links.rs` remembered a failed link until both ends have
been members for 30 s, although they take steps together meanwhile. `separate` removes the end with more links that have failed, and counts
a mended link like one that fails now. The first three cuts had left all six links in that memory. So every host had three, a new failure
added nothing, and the higher id was removed each time. The faulty host had the lowest.

Nothing corrects the mistake. A host that was removed asks to join only once it can dial the other end (`must_reach`), and a sole member
has no link that could fail again.

**Fix.** A link is mended once its ends have taken a step together since it failed. Links that are not mended are compared first, and only they keep a
host out. Mended ones still break a tie, since a host whose links fail now and then takes steps in between. The limits of [407](407-healthy-hosts-removed-for-a-faulty-one.md) remain.

**Test.** `links_that_were_just_mended_do_not_keep_the_healthy_hosts_out` in `crates/sim/tests/scripts/links.rs`, which fails without
the fix. That job of the check then broke nothing with the same seed, and scenarios 401, 402, 407 and 408 pass.

**Cost.** None.

**Review.** An independent review cut hosts off in turn in 48 simulator scripts (three to six hosts, with and without a store) and found one case left. With three hosts, if the next cut
began as soon as the last host was a member again, its links were not yet mended, every host had two, and the faulty one stayed. Such a tie now goes against the host with more links that have
failed since the last step. `among_three_hosts_a_cut_just_as_the_last_one_rejoins_does_not_keep_the_healthy_hosts_out` fails without that.
Without a store the same cut still left the faulty host alone, with nothing committed, since a sole veteran never made way for a newcomer. It now does if another veteran was removed after the
same step, and so has the state. `without_a_store_a_cut_just_as_the_third_host_rejoins_does_not_keep_the_healthy_hosts_out` fails without that.

Under `advance` the third host was removed 6 ms after its admission, as unable to fetch the last steps. One link was then all that the leader had to judge by, and the faulty host stayed. But no fetch had failed:
the host's count of failures was left over from its own cut. A host now counts as failing only while something that it failed to fetch is still missing (`Supply::is_failing`).
`nor_does_it_if_the_third_host_has_yet_to_fetch_the_last_steps` fails without that.

With further timings, a healthy host that was removed first stayed out for a minute after the faulty one had gone. It was kept out for its link to the third host, which had failed in that host's own cut.
Links that failed before a veteran's last step no longer keep it out. `a_healthy_host_is_not_kept_out_for_a_link_that_failed_before_its_last_step` fails without that.

A second review cut three to five hosts off in turn in 36 scripts, with a store or none, `commit` or `advance`, and a restart of the leader or of the removed host. No step was wrong or lost, and every job
went on once the cut had ended.

A third review cut three to five hosts off in turn in 96 set-ups, with states of 1 MB and 15 GB. Five failed, all with three hosts and a leader that restarted between two removals. The new leader took the faulty host's
second link for its first, and removed the other healthy host too. A removed host now says in its heartbeats whom it has yet to reach, which decides a tie. `a_new_leader_knows_for_whose_link_a_healthy_host_has_just_been_removed`
fails without that. One of the five still fails. It has no store, where a sole member keeps newcomers out, as [407](407-healthy-hosts-removed-for-a-faulty-one.md) says.

With 30 or more timings, `among_three_members_no_healthy_host_is_removed_for_one_that_is_cut_off` fails for another reason. The simulator now and then makes a step ten times as long, and that member is removed
as late, as the rule demands. With `steady` both healthy hosts stayed at each of 120 timings. The script is unchanged.
