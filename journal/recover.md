# `instep recover`, and the seeds that lost a step

Status: current.

## The seeds
Twelve failing seeds of the simulator involved no change of the store. Only one was the oracle's error. Each fix below was
tried on its seed on top of `41f3ca2`, where the seed failed just before it and passed just after, unless the row says
otherwise. The scripts are in `crates/sim/tests/scripts/`, in `takeovers.rs`, `recover.rs` and `stuck_disk.rs`.

| seed | cause | fix |
| --- | --- | --- |
| 20153076, 50566673 | A leader was paused for under 2 s. The store lost one record, a standby took over, and the ledger was restored. The first leader woke, found the next number free, and committed a step that the standby had refused or committed otherwise. | [Read the store back](#a-leader-that-was-out-of-touch) |
| 50348670 | A deposed leader's put landed where the store had lost its successor's fence. The next leader took it for committed. | A record that only the store has, under the number of a later fence, doesn't count. It can have no receipt, since receipts wait for the ledger and are given by hosts. The store then lacks the chosen record, so the quorum is heard. |
| 20051077 | Every record in the store was damaged, so the takeover wait had no leader to wait for. A stray run fenced the store after 0.8 s of its 3 s. We had listed this as a limit that the oracle didn't see, which was wrong. | Wait all the same. |
| 50514435 | A damaged record was taken for the hosts' record of that number. It was a stray run's fence, whose epochs were then used again. | Skip a million epochs, and another for each damaged record. |
| 50546427 | A woken leader saved its own initial state on a restored ledger. That counted as a second history, since the real one had been through an accepted loss. | An initial state is no step, here as in the other rows of `history.rs`. This has a test of the pure rule, and no script. |
| 20077594, 50189383 | The last member died. The spare that took its place was a step behind, and that step had no copy. Another spare had the state, but would have been swapped in only after 60 s, and each `recover` began that wait anew. | The host reports a member that can't fetch, and a spare takes its place at once. |
| 50588814 | Nothing of the chosen history was left, but the disks had another initial state. | [Try every record](#every-record-is-tried). The fix needs later code, so the seed was not run with it. Its script fails without it. |
| 4035707 | The store lost the record of a new snapshot, and a stray run's fence named the one before, which was deleted. | [The same](#every-record-is-tried), and also shown only by its script. |
| 50214038 | Three quick failures of one writer had doubled a snapshot's deadline to 45 s, and used up the tries in which a stuck disk was noticed. | Snapshots no longer have such a deadline. The script fails on `3896447` with the seed's message. |
| 10070006 of `2c36824` | A listed limit. See below. | The oracle. |

Later sweeps added three:

| seed of `e0620a6` | cause | fix, shown by a test and not on the seed |
| --- | --- | --- |
| 56067 | Without a store, a host told its workers "refused" as soon as a rival welcomed it. A blackout undid the rival's fence before any disk had it, and the first ledger had the step. | A step that the host voted for is refused only once the fence is committed (`host/refusals.rs`). That costs one sync in a takeover, during which no step could be agreed anyway. |
| 32670 | Like 50566673, with a stalled ledger in place of the pause. | The same read. |
| 5442, 19974, 1746 with only the faults that roll something back | Members had dropped their state and could not load another, but still counted as having it. The job never named `recover`. | Such a member doesn't count. |

### 10070006 is a limit
A stray run committed step 1 in records 5 and 6, with its own host as the only witness. The store lost both, and that ledger
and host were lost too. A second stray run listed `[1, 3, 4]` at 6.54 s, read record 4, and put its fence at 5. This is the row
"the ledger and every host that took part in the last steps are lost or away" of [the limits](../docs/promises.md#the-limits):
in history A records 5 and 6 never existed, and the leader is given the same bytes.

The oracle missed it because the store also lost record 4, at 7.166 s. That was after the leader's last listing, at 7.050 s,
and before its fence landed, at 7.178 s. The oracle looked for the record at the landing, and demanded a quorum. It now also
accepts a record that the leader has read, if it had the highest number in the leader's last listing before the fence. A leader
that ignores a store which lacks the ledger's record is still caught (`rolled-back-store-believed`).

## A leader that was out of touch
A standby takes over after 0.55 s, but a leader with a store doubted itself only after half of `--takeover-wait`, 5 s. We had
reasoned that a standby's claim is in the ledger. That fails when the ledger is restored.

| option | why not |
| --- | --- |
| Begin a new term after every gap of 0.55 s | It removes a rule, but each hiccup of etcd would abort the open step and the snapshot that is being taken. At 15.8 GB that is minutes of writing. An etcd that is always that slow would stop the job. |
| Read the last record back | It finds 20153076, where a fence had replaced that record. In 50566673 that record was fine, the next number was free, and six later records lay beyond the gap. |
| **List the records, and read the last back** | Chosen. It costs two small requests after a gap, and nothing otherwise. Steps go on being agreed meanwhile. |

## No more than was printed
The dry run and the real command each searched anew, and nothing tied them together. A host that went away in between made
the loss greater without a word. Where should the dry run's result be kept?

| option | why not |
| --- | --- |
| In the leader's memory | With `--dir`, each command is a new process. A leader may also change in the minutes that an operator takes to read. |
| In a flag that the operator copies, such as `--keep 1194` | It binds only those who use it, and the bare command must go on working. |
| **In the ledger** | Chosen. It holds until the job agrees another step, so no timer decides when it is stale. |

A command that would lose more fails, and doesn't replace the forecast. Otherwise a script that retries would get the greater
loss at its second try.

That left a gap, which a review found. Whoever needs `instep recover` is in the middle of a disaster, and the ledger may be lost
between the two commands. The bare command was then bound by nothing.

| option | result |
| --- | --- |
| Refuse the flag unless a forecast is found | It binds, but `--accept-data-loss` by itself is part of the interface. |
| The hosts or the store keep the forecast too | The loss grows exactly when those go, and they would take the bound along. |
| Only the operator's machine keeps it | It removes a ledger entry, but nothing binds a command from another machine or from a new container, which is an ordinary way to work. |
| **The ledger and the operator's machine** | Chosen. A command escapes only if the ledger is lost *and* it comes from another machine. Then nothing that it can reach differs from a history with no dry run. |

The machine's copy is a file named after the job, since a lost ledger usually means a new address too. The client doesn't know the job
beforehand. So the leader announces the job and the loss, and goes on only when the command comes back with a bound: the file's, or
else what was announced. That replaced two rules. A command without a dry run used to put a forecast of its own in the ledger, and
the leader went on as soon as it had *sent* the announcement, which the operator might never see. Even a loss of nothing is announced,
because steps that went with the ledger and their hosts leave no trace.

`instep store` had no dry run. Without the flag it already means "move the job", and waits through an outage, so that could not become the
dry run as it is for `recover`. It got `--dry-run`, and shares the forecast.

A test with real processes also showed that a command which arrived while the term's checkpoint was on its way to the ledger was
never answered. Recovery had no more use for it, and the leader took it for one that it had already seen.

## Errors are not a loss
A read that failed was repeated for ever, and a disk that didn't answer in time counted as empty. Now a read is tried ten times,
half a second apart, and SlowDown is waited out. If a step would be lost and something could not be read, the command fails and
names it. The operator can make the loss a fact, by deleting the object or stopping the host. Reads go 16 at a time, since
15.8 GB is about a thousand slices, and all were asked for at once.

## Every record is tried
The chosen record fixes the history. Any record in sight, and the store's newest 32, may supply a snapshot on that history, with
its own log or with the chosen one. They are read only if the chosen record can't be rebuilt.

We first put this in `instep recover` alone, and the script of 4035707 still lost every step. The leader had begun a term before
the operator asked, and its fence had replaced the only record that named the good snapshot. So every starting leader with a
store now takes the newest snapshot that it knows of on its history.

## A log that can't be replayed
A replay is compared only at its last step, so a failure didn't say where it went wrong. A worker that has failed once is now
compared at every step, if no member has the state. At 15.8 GB that is a few seconds for each step of a short log, and only when
the job is standing still anyway. After the third failure its host exits, and on one machine the coordinator with it, so the
last good step goes into the ledger.

The first version let `recover` use that step whenever it was there. Two of 19,200 seeds then lost steps: one worker had failed
three replays, healthy ones came later, and the operator ran `recover` for another reason, such as a missing quorum. One gave up
120 steps that were whole. So the limit counts only while no other worker is running, and a replay that succeeds removes it.

## A loss that a rival overtakes
A loss replaces every record of an earlier generation. In three seeds of the aimed sweeps, the hosts had answered the leader that carried out
`instep recover`, and had then gone over to a rival on a copy of the ledger, with a later term. They refused the loss's fence, but it stayed in
the ledger. The next leader built on it, and dropped the rival's committed steps, which the operator had never been offered.

Asking the hosts again just before the fence would shorten that race from 2 s to one round trip, and not end it. Letting every later term outrank
a loss would bring back the steps of hosts that were absent. So a record outranks a loss only if it is of a later term than the newest record
**and** is held by one of that record's own witnesses. Such a host can't have taken the loss, and it was not absent.
