# The quorum rule for a job without a store

Status: current.

## The problem
Without a store, the ledger says what is committed, and it may be restored from a backup or come back empty. A rolled-back
ledger whose later members are away looks exactly like a sound one whose members have died. The first design told them apart
with timers, and redid confirmed steps. Only intersecting quorums can tell them apart, so we chose a rule with the model
checker, against these requirements:

- **Safety.** No step with a receipt is redone if the ledger is intact, whatever else happens. Nor is one redone after one
  rollback plus one stale host, whether that host was killed, was paused or has an old disk.
- **Progress.** The job goes on unaided when any hosts but one are lost while the leader lives, when the leader is lost with
  a third of the hosts, and when a blackout loses k - 1 disks. For a set of n hosts, k = min(`copies`, n / 2 rounded up).

## The rule
1. A commit record is appended to the ledger, then synced by **all** hosts of its witness set. Only then are there receipts.
2. A record also lists the *earlier sets*: that of the leader's last committed record, or, until its fence is committed, all
   sets of the record that it adopted. The witness set shares a host with each of them.
3. A starting leader asks the hosts for their records, and for a promise to refuse lower terms. A host syncs the promise before
   it answers. One whose disk is full promises in memory, but each set needs one promise that is on a disk.
4. The leader adopts the newest record among its ledger's and the answers. From each of that record's sets it needs all but
   k - 1 promises. A majority is enough if their processes never restarted. But it needs **all** of them if an answer shows a
   record that the ledger lacks.
5. A new job has the empty witness set. A record that lists it, even as an earlier set, has no steps, and is adopted only from
   the ledger.
6. A leader that was out of touch for as long as a takeover takes must prove that it still leads, also if it was only starting.
   Two ways are safe: it runs recovery again, or it keeps a majority of each earlier set until a record that it appended
   afterwards is committed.

## The model
`crates/model/src/quorum` has a ledger, up to four leaders and up to five hosts, and no clock. Pauses, kills and restarts may
come anywhere and in any number. The ledger may go back to any earlier point or to empty, and a disk to any earlier content.
Its one assumption about time is that of clause 6.

A host counts as *stale* if it has an old or a full disk, or if a committed record from before the rollback dropped it. Hosts
that are merely slow to answer don't count, and after the rollback any number may be dropped. So the requirement is read
strictly: the new leader may hear the stale host first and alone.

Progress is checked from every reachable state. The check inflicts each loss that must be survived, and drives the survivors,
with the model's own moves, until a new step is committed. "A third" and "k - 1" are of each set that the newest record lists.
Losing the leader and a third is checked with an intact ledger only, and the blackout with one that is not visibly behind.

Unless a row says otherwise, there are three hosts, three copies, one takeover, two set changes, one rollback and one stale host.
The counts are after merging states that differ only in the hosts' names, and vary slightly between runs. They were taken
before the last sentence of clause 4 was added.

| safety | states | | progress | states |
| --- | --- | --- | --- | --- |
| a dropped host; other hosts write records too | 774,000 | | an intact ledger, from 0 to 3 witnesses | 209,000 |
| an old disk | 3,363,000 | | a rollback | 356,000 |
| a full disk, with 3 witnesses and with 1 | 781,000; 1,910,000 | | one copy, so that the majority rule applies | 363,000 |
| growing from 1 witness and from 2 | 625,000; 830,000 | | four hosts, one change | 61,000 |
| two takeovers, one change, skipped terms | 2,077,000 | | five hosts, two copies, one change, no rollback | 658,000 |
| one copy, so that the majority rule applies | 2,481,000 | | | |
| four hosts, two of them stale | 2,718,000 | | | |
| a new job whose ledger is emptied | 314,000 | | | |
| an intact ledger, all hosts stale, two old disks (`--ignored`) | 23,506,000 | | | |
| two takeovers (`--ignored`) | 10,803,000 | | | |
| three takeovers, one change (`--ignored`) | 11,027,000 | | | |
| two takeovers, two rollbacks, one change (`--ignored`) | 2,240,000 | | | |
| five hosts, two copies, two stale, one change (`--ignored`) | 5,369,000 | | | |

`cargo test -p instep-model --test quorum -- --nocapture` prints these counts, and every counterexample below as a list of moves.

## What each clause is for
A is the old leader, B the new one, and a, b and c are hosts. "Restored" means that the ledger goes back to before the step.

| removed | counterexample |
| --- | --- |
| the quorum's size | b is dropped, a and c commit. Restored. B hears only b. |
| all witnesses sync | a and b commit, c is slow. Restored, and a has an old disk. B hears a and c. |
| receipts wait for the ledger | a commits alone, and the append never lands. B hears b and c. This needs no rollback. |
| the ledger comes before the witnesses | Safe, but a host may hold a record that an intact ledger lacks. The majority rule is then off, and the job waits after losing the leader and a third. |
| overlap | The set changes from {a} to {b, c}, which commit. Restored. B hears a. |
| earlier sets in the quorum | A appends {a}, gives that up, and commits with {b, c}. The ledger is restored to {a}. B hears a. |
| the promise | A has a step in flight. Restored. b and c answer B, then sync A's record, then B's fence. |
| the promise is on disk | The same, with b and c restarting after they answer. No host is stale. |
| one promise of each set is on disk | The same with one witness, whose disk is full only while it answers. |
| clause 5 | A appends the first set {a}, gives that up, and commits with {b, c}. The ledger is emptied. B hears a. |
| clause 6 | A is paused. B drops c and commits. The ledger is restored to where A left it. A shrinks to {c}. |
| clause 6 for a starting leader | The same, with A paused between its promises and its fence. |
| the majority rule | Safe, but a large fleet waits after losing the leader and a third. |
| the majority never restarted | b and c are killed, and a commits. Restored. b and c return. **Two stale hosts.** |
| the majority agrees with the ledger | b and c are paused, and a commits. The ledger is emptied. b and c wake. **Two stale hosts.** |
| all answer if the ledger is behind | The same with three copies, where b and c are all but k - 1. **Two stale hosts.** |

The three rows on the majority use one copy. A majority of three hosts is then fewer than all but k - 1, as in any fleet of more than
twice `copies` hosts.

## The options
| rule | one rollback and one stale host | progress | beyond the requirements |
| --- | --- | --- | --- |
| wait for all hosts | safe, even with two stale (411,000 states) | **fails**: one lost host and the leader stop the job | |
| only k hosts sync a record, with the quorum of clause 4 | **fails** with one old disk. Where the majority rule applies, it fails with no stale host at all, since a majority may have missed the step | | |
| all sync, and a plain majority answers | safe (291,000) | holds (356,000) | redoes a step once a majority is stale |
| all sync, and the quorum of clause 4 | safe | holds | survives a stale majority if it was killed (2,213,000), or if the ledger is empty (828,000) |

The second row was the design's first candidate.

**A plain majority meets every requirement, and is simpler.** It needs neither of the two conditions, and would let the ledger's
append run while the witnesses sync (safe in 2,109,000 states). We kept clause 4 because a fleet of spot machines does lose most
of its hosts at once, and a ledger is usually restored after a blackout, when every process has restarted. The rule then
tolerates n - k stale hosts instead of half. The price is that a blackout which loses k or more disks waits for an operator.

## Wrong guesses
- **All but k - 1 is enough even when the ledger is known to be behind.** It meets the requirements, and we built it so. Then a
  fault test of the first version failed: two of three hosts are dropped, the third goes on and dies, the ledger is lost, and
  the two return. Steps 38 to 66 got second receipts. None of the three cases of progress has a ledger that went back, so waiting
  for all costs nothing that was promised. The price is that a lost ledger and one lost host need `instep recover`.
- **A promise in memory is enough**, since a restart also ends the host's connections. But the old leader connects again.
- **A record with no witnesses is harmless.** It is a quorum of nobody, and every host writes it. Our first fix, to distrust only
  that record, failed too: the first real set overlaps nothing, so an abandoned one is as bad.
- **A leader that was out of touch is safe again once it commits a record.** It may commit the record that was in flight, from
  acknowledgements that waited in its sockets through the whole takeover.
- **Earlier sets are not needed in the quorum.** The first model said so, because it counted a host as stale as soon as a record
  without it was appended. Counting it only when such a record is committed showed the counterexample.

## The limits
Each row has two histories that leave the ledger and every host that answers in the same state. Going on is right in the first, and
redoes a step in the second. So any design must wait in the first or fail in the second. `crates/model/src/quorum/limits.rs` plays
both, compares the states, and checks what instep does.

| first history | second history | instep |
| --- | --- | --- |
| The leader and a minority die. | A majority is paused and dropped. The rest commit and die. Restored. | goes on |
| A blackout loses a's disk. | b and c are killed. a commits and is lost. Restored. | goes on |
| b restarts. The leader and a die. | c is dropped. a and b commit. Restored, b has an old disk, and a is away. | goes on |
| A job of one host restarts. | It grew and committed. That host's disk and the ledger are both restored, and the others are away. | goes on |
| A new job's first host arrives. | a and b committed and are away. The ledger is restored to the job's creation, and a new host arrives. | goes on |
| a and b die under a live leader. | The leader is frozen together with its clock. B drops c and commits. The ledger is restored to where the frozen leader left it, and that leader reaches only c. | goes on |
| The ledger is emptied, and a is lost. | b and c are dropped. a commits and is lost. The ledger is emptied. | waits |
| Of two hosts, a dies with the leader. | b is paused. a commits and dies. Restored. | waits |
| {a, b} is growing to {a, b, c}. The leader and a die. | The leader went on with a alone. Restored. | waits |
| A blackout loses k disks. | The other hosts were killed. Those k committed and are lost. Restored. | waits |

The fourth to sixth rows have at most one stale host, so no design meets the safety requirement to the letter without giving up
progress. The sixth is the only place where safety rests on a clock, and the reason to restore etcd with the coordinators stopped.

Not modelled: the data of steps, generations, a second job, and a host's refusal of a leader that lacks steps which the host knows to
be committed. That refusal is a second line of defence. The news of a commit may reach only one host, so the rule must be safe without it.

## A witness that has lost its record
A damaged disk may keep its id and lose both copies of its commit record. Its host used to count towards a quorum, since a host that a record
has only just named has no record either. In everyday seed 109115663 such a host completed a quorum after the ledger had been restored, and the
leader went on without 18 committed steps. The oracle took that for the listed limit of an old disk.

But a leader can tell the two apart. One of a record's sets is the last that committed anything, so a disk that all of them name has synced a
record. If it has none, it has lost it, and it no longer makes up for a witness that is away. The rule's table is unchanged.

The first form never counted such a disk, as if it were empty. Two tests on real processes failed: after a blackout that corrupts two of three disks,
with every host back and a sound ledger, the job now waited for an operator. But then no witness is left to wait for, and the case is that of old disks,
with which the job goes on. So the tests were kept, the rule was narrowed, and the pair of histories is among the limits.

That was too narrow. An independent review had one host of three commit ten steps alone, damaged its record, and lost the ledger. All three returned, and the job went on
without those steps. A ledger that is known to be behind is just the case in which any one witness may have gone on alone, so such a disk doesn't count then either.

The same review then restored the ledger to just where the other two had left it, so that it looked sound, and the ten steps were lost again. But their pieces were
still on that disk. A host without a record now reports its newest piece. Results are written at most one step ahead of the ledger's agreed step, so a later piece
shows that the ledger is behind. Counting any piece after the last commit would make every blackout with a damaged record wait, since steps are always in flight.

A further reading found two flaws in that. The pieces counted only on a disk that the ledger named, although a host that joined later shows as much; now any disk of the
job counts. And steps that a takeover has given up leave their pieces behind, which then look like a sign. The job waits needlessly if a blackout damages a record just then.
That wait stayed, since the alternative was to guess, until the fix of [K32](bugs/k29-k30-k32-takeovers.md) narrowed it.

The next reading found two more. Asking for the job's label overlooked a disk that had lost that too, so now only another job's label counts against the pieces. And a
ledger that is behind only made the leader hear every named host, which old disks satisfy. Pieces that no record or host in sight accounts for now stop the leader by
themselves. Four readings in a row each found a hole in the last form of this one rule, because each form was fitted to a script. It should have been modelled first.

The narrow forms have since been dropped: such a disk never counts, and a sign of later steps is kept in the ledger ([701](bugs/701-715-later-pieces.md)).
