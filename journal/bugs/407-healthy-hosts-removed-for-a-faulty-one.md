# 407: The healthy hosts were removed in turn, and the faulty one stayed

Status: open. It is fixed, with the limits below.

**How it showed.** One of four hosts was cut off from the other three, or had a line of 10 Mbit/s, or advertised 127.0.0.1. The job
ended up on that host alone. An independent review of `17b4704` found it.

**Cause.** The leader judged each broken link by itself, and forgot it with the host that it removed. A host also reported a link as
broken if one chunk took over a second or so, although its bytes were arriving.

**Fix.** `coordinator/broken_links.rs` remembers failed links while either end is out, and removes the end that has more. Those that
were kept out for it then come back. Hosts that have just taken a step together are never removed for a newcomer, so no number of
newcomers behind a firewall displaces them. Failures of one host's links in three attempts count like two of one link. A peer whose
bytes arrive gets 32 times as long for a chunk, and is told every 100 ms that they do. A first attempt lacked that message, and the
sender, whose pings wait behind its chunk, then reported the link.

**Limits.** With two members and no third host, the first removal may still hit the healthy end, until the faulty host fails with another. Two or more members that reach
each other keep out any number of newcomers that can't reach them, and so does one member without a store; `status` names them. With a
store, a sole member makes way once two newcomers have failed with it, even if they are the faulty ones. The first limit has no fix, since one failed link looks the same whichever end is at fault. The second is chosen:
removing hosts that work together, for others that have yet to take a step, can leave a job that takes none. `instep evict` overrides it. `two_members_make_way_for_four_hosts_that_reach_only_each_other` in `links.rs`, which is expected to fail, shows it.

**Test.** In `crates/sim/tests/scripts/links.rs`, `the_host_that_is_cut_off_from_all_others_is_the_one_that_stays_out` and
`a_sole_host_that_no_newcomer_reaches_makes_way_for_them`; and `tests/test_links.py::test_a_link_on_which_bytes_keep_arriving_is_not_broken`.
All fail without the fix. Scenario 407 passes.

**Cost.** A host on a thin line stays a member, and the job runs at its speed until an operator evicts it: over 7 s a step for 8 MB at
10 Mbit/s.

**Review.** An independent review throttled the way to one host to 60 kB/s a connection, with two, three and four hosts.
Nobody was removed, but the slow host asked for chunks that were only queued, and the copies held up the next steps.
With two hosts, steps whose bytes take 4 s took 18 s and then over 30 s. A sender no longer repeats a chunk on the
connection that already carries it, and those steps now take under 5 s.
`test_a_link_that_has_become_slow_carries_no_chunk_twice` fails without that. With three hosts or more, copies still came by way of a third host, and one such step
took 39 s. A host now asks by way of a relay only if no payload is part of the way in on that relay's line, since the copy would wait behind it. With three and five hosts,
steps whose bytes take 8.7 s then took 9.0 to 9.2 s. That test's case with three hosts fails without this.

A further review cut one or two links among three and five hosts, also with 2% of all other packets lost. The relays still carried the chunks, nobody was removed, and no step stood still for a second.

**A tie is decided by the pings.** Under `INSTEP_SIM_PERTURB=3`, both ends of a link had failed equally often, and the healthy one was removed for its higher id, although both others had reported that the faulty one answered no ping.
Those reports now break the tie. `among_three_members_no_healthy_host_is_removed_for_one_that_is_cut_off` passes under all twelve perturbations since.

**Two members get witnesses.** They have nobody's pings, so the higher id went, although a spare or a joiner could have told the ends apart. A link is removed only at its second failure.
At the first, the leader now has up to three hosts outside the membership dial both ends, by the message that a removed host gets. Their heartbeats name the end that they don't reach, and that breaks the tie. Nothing waits for them.
A witness is not admitted until it has reached both, or the other end is out. `a_healthy_host_is_not_removed_for_the_first_link_that_a_faulty_one_loses` was an expected failure, and `without_a_store_a_witness_keeps_the_healthy_one_of_two_members` is new.
