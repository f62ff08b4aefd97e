# Second readings

A test or an oracle that is changed must have been wrong, and its replacement must be as strict. An independent review, which
wrote none of the code, judged each such change from `41f3ca2` to `609dade` from its diff and [the promises](../../docs/promises.md).
It found them by listing every commit that removes a line from a test, the simulator, the model or a planted bug. Earlier
readings are in [simulator.md](../simulator.md#an-independent-review-of-the-corrections) and [outside-check.md](../outside-check.md).

"Tightened" means that the review wrote the stricter form. Those forms pass the first 19,200 seeds and every script. [A second independent
review](#a-second-independent-review) has read them, and all later changes.

## Excuses that were added or widened
| commit | change | verdict |
| --- | --- | --- |
| `a31ef15` | `recover` may keep the ledger's side of a fork | The old check was wrong, but the excuse was **too wide.** It judged whichever side the leader had kept, so keeping the other one passed. **Tightened:** the ledger's reported steps must be kept as far as they can be rebuilt, unless a later loss has replaced them. That catches `recover-keeps-the-other-history` |
| `d1f9e50` | A learner that nothing can check may reload | Right, since the alternative was a wrong model. But it was **too wide,** as it excused any number of loads at that step. **Tightened** to one |
| `6dc1fff` | One load after a tie of two | Stricter than before. The oracle itself catches `every-pair-ties` |
| `c2e1180` | The loser of a third tie is given up after its reload | Right. Three wrong calls of `apply` are still demanded, and the oracle itself catches `tie-charges-both` |
| `c81ec32` | Returning members outweigh one host that had the job to itself | It follows the new rule. But a lone returning worker that is wrong now has all of a healthy host blamed, and **no limit listed that.** The two histories can't be told apart, so the limits now have them |
| `a81eb01`, `807f5a2` | The foreign job's made-up snapshot is not ours | Right. The first was too broad, and the second confines it to that snapshot. It can only excuse less |
| `b591561` | A fault, not a deletion, is blamed when the named copy is destroyed | Right: no reader finds an unnamed copy. The excuse never expires, but nor did the one beside it, and deleting what the newest record names is checked separately. `needed-object-deleted` fails 284 of 1,000 seeds |
| `59cf90e` | The disks count while a new store has no snapshot | Right. The first step that is reported from a store still needs all of its data there |
| `f164376` | A leader is judged by the store that it listed | Right; see [the seed](#the-known-seeds). `rolled-back-store-believed` is caught |
| `ce69d46` | The oracle goes on after an excused fork | Stricter. All that it newly allows follows an excuse, after which nothing was judged before |
| `88b7fe6`, `fb51c60` | Each loop's outcome is judged | Stricter, but for **one lost case:** a worker that reported an end with no outcome, or as preempted, was no longer judged. **Tightened** |
| `00034df`, `32725b2` | A job's finish is compared only with its own steps | Right. The first alone missed a stray run's job, as a sweep of this review showed |
| `c812fb3` | The operator's 4 s of watching don't count against the job | **Loosened:** every job got 20 s to name its wait, where it had 16. In its seed, 71181189 of the everyday sweep, `--takeover-wait` took 10 s and a `recover` that was then refused took 5 s, both as documented. **Tightened:** the 4 s are granted only after a refused command |
| `301fbb5` | A leader may put a fence beside a job that was created after it had looked | Right, and only in an emptied store with a second job that is excused already. It would also excuse a leader that listed that job's record and never read it |
| `3305364` | A loss that keeps only the other history's initial state is judged by the ledger's | Right by `docs/recovery.md`. What can be rebuilt of the ledger's history is still demanded |
| `f35216e` | A receipt is not unsaved if a fault took the named copy | Right, as `b591561`. Neither excuse asks whether the leader already knew of the loss |
| `94641f5` | A lost copy may take 3 s, and the state at 500 MB/s | The old limit was impossible for 16 GB at the simulated 1 GB/s. Small states gain milliseconds |
| `52297ba` | A learner that is behind has yet to find its drift | Right: it hashes at the newest step, and the excuse ends when it takes part in one |
| `98fd811` | The limit of a new job's first host, for a leader that only woke up | Right; see [the seed](#the-known-seeds). The ledger must have lost the record, and a host that knew of it is still judged |
| `575d5f9` | The oracle abstains from blame when it can't tell who has stayed | Right: it is the exception of `c81ec32`, where skipped epochs hide which host had the job |
| `fbc3682` | Steady runs and drifts need live members | The first is stricter. The second spares a worker whose partners have died, whose drift the promises exclude |
| `053aba8` | A short cut delays a simulated copy, and doesn't drop it | Right: TCP loses nothing, and faults of 3 s or more still fail it |
| `9dc9f0e` | An accepted loss may give up steps that could not be replayed | The old check was wrong. But the excuse is **too wide:** it takes the step from the ledger, so a limit that is too low would pass. That is an open finding |
| `abe6c59` | A leader with an empty ledger turns hosts away by the job that it has read | Right, but any record that it has read counts, and not only the last. It has no planted bug |
| `f58ef0f` | `no-second-listing` removes two checks | Right: a new check had come to cover the first |
| `f83b8cc` | An error after ten attempts that were given up | Right: the rule is new, and the ten are counted by the oracle |

## Tests whose assertions, limits or faults changed
| commit | change | verdict |
| --- | --- | --- |
| `18cd23d` | A copy is replaced while steps go on | **Loosened:** four steps in 1 s became twenty in 120 s. **Tightened** to twenty in 5 s |
| `726f76e` | A job that lost its last snapshot | **Weaker,** inside a fix's commit: the loop with a last step was replaced by one that runs out of samples, and an assertion went. **Both are back** |
| `e2d303d`, `3fec31b`, `1e0985a` | Scripts that passed without their fixes are rewritten | The rewriting was needed. But the two scripts of a member's full disk went, as did the demands that no step is refused and nobody reloads. **They are back** |
| `3c55f1f` | Tests of the PyTorch adapter, inside a fix's commit | One no longer demanded that the error names the right weight. **That is back.** Another now uses `commit` and a flag in place of `advance` and a sleep, with the same assertions |
| `24caf7f` | The 25 pinned seeds are removed | Right, since a seed tells another story after any change. Nineteen have a script and a planted bug. Of the five that are put down to the live move, 92621 was about closing records, which remain; a unit test in `history.rs` has it. 2033576 has nothing, and is an open finding |
| `cfcba18` | Scripts must catch `no-quorum` and `no-second-listing` | Stricter: 1 and 0 of 1,000 seeds had caught them. Both scripts fail with their bugs |
| `43cf019` | A script must catch `spare-finishes` | **It hid an excuse that was too wide,** which was why the sweep never ended. `fb51c60` removed that, and `3b693bf` gave the bug back to the sweep |
| `da72cf5`, `7713faa`, `715dc92` | Scripts must catch five more new bugs | Acceptable, as a script's catch is certain. A clean sweep says little about those rules |
| `ce9ab75` | A clean exit doesn't finish the job | Right: the feature changed, and more is asserted |
| `71fd6e6` | A job without members changes its store | Right: the wait is gone. No loss may be accepted, and the new store alone must resume the job |
| `985393f` | A store that doesn't take the closing record | As strict, through the public entry point |
| `0c2e1e5` | The crash comes before the last step is applied | Right: otherwise there is nothing to replay. The assertions are the same |
| `0912865` | `recover` may keep a step that has no receipt | Right by the promises. The step must still be at or after every receipt |
| `853f7f4` | The host that misses the end is paused | Right: a host that is awake now gets a copy. The assertions are the same |
| `8783d72` | The export's line is thin, not blocked | Right: a transfer that stands still must fail. It asserts more |
| `1a7be90` | The share's link turns between two steps | Right: the old fault could miss its target. A link that turns during a put is left to the sweep's `RemountedStore` |
| `d3d02b6`, `446ceab` | Two scripts make their premises certain | Right. The limits are the same |
| `f13c762` | A disk hangs after 5 s, not 9 | As exact as before. It is a change of the rule, though, and not a stricter test: a late disk stops counting for copies sooner |
| `44726ce`, `2d1b11a`, `23604af`, `6445cee`, `d4fbf43`, `ef85b58`, `bd54c53`, `7f66496`, `ea5f750` | Unit tests follow new rules | As strict or stricter. Every old row is kept |
| `46ae1ed`, `57d0fc0`, `79d5da7`, `9d02abf`, `516fd8c`, `242679b`, `5b7a5e1`, `1cb85b1`, `c3fc4e1` | Narrower excuses, and new checks | Stricter |
| `cfd6f75`, `d4f2903`, `93a2258`, `0b60173`, `3c957fd`, `36f93f0` | New faults, and a closer model of copying | No fault is taken out, and no limit of `progress.rs` has changed |
| `62fa4b8`, `4804abb`, `3896447`, `51bc764`, `e0620a6` | Labels, names and entry points | No condition changed |

## Older changes
| change | verdict |
| --- | --- |
| The campaign damages the store only after a new snapshot | The old test was wrong: it destroyed the only copy. But **it now waits in cases that were fair,** when no blackout follows or only records are damaged. That is an open finding |
| The campaign allows `Unreachable` for a forgotten verdict | Right. It takes that message, that step and a ledger lost during that try, and tests show each. It doesn't also demand that the host was away |
| The campaign lets a learner start over | Right by `docs/api.md`. It ends at the worker's first try, and a test shows both ends of the window |
| `a177b45`: waiting for the status page | The page is up to 0.5 s old, so the old test was wrong. Its 5 s were generous, and have since become 3 s |
| `a177b45`: parents are paused before their children | Right. The fault is closer to the one moment that it stands for |
| `a177b45`: `--takeover-wait 600` before a forged record | Right. The long wait can't pass the test by itself, since status must name the damaged record, and the other case must go on |
| `4d6514d`: an aside counts for as long as it lasts | Right. The flush before it delays it, and the excuse begins only when that has ended |
| `4d6514d`: no drift just after a change of the members | Right, although its message doesn't mention it. Without that line, 1 of 8,000 aimed seeds made a lone member drift, which the promises exclude |

## The known seeds
| seed | verdict from its trace |
| --- | --- |
| 10070006 of `2c36824` | **A listed limit, confirmed.** Records 5 and 6 had step 1. Their only witness and their ledger went at 4.18 s, and the store lost both. The second stray run listed `[1, 2, 3, 4]` and twice `[1, 3, 4]`, heard only its own new host, and waited out `--takeover-wait`. Record 4 was damaged at 6.65 s, but it had read it twice before. Nothing that reached it would differ had 5 and 6 never been written |
| 80117629 of `bf49ea7` | **A listed limit, confirmed:** a new job's first host arrives. The first leader was paused before it had any host. Its successor committed step 1 on one host, whose disk was then lost, and the ledger was restored to just after `instep init`. The first leader woke to its own ledger and a new host |
| 20051077 of `41f3ca2` | **Not a limit, confirmed.** The stray run had read record 4 and begun its 3 s wait. Once all four records were damaged it dropped the wait, and fenced after 0.77 s. `72cb351` keeps the wait |

No other seed is claimed as a limit.

## What the promises gained
| text | verdict |
| --- | --- |
| Who is blamed: one host against new ones, and two that replay differently | Real pairs of histories |
| Who is blamed: members over 2 s late in the first step | A real pair at any bound. The 2 s are a choice, and the first step is where workers differ most |
| A host that is silent for 0.25 s doesn't count for copies, and a late witness is left out for 30 s | **Choices, not limits:** neither has two histories. Both are open findings under "Copies" |
| `--accept-data-loss` gives up no more than its dry run printed | **It says more than holds.** The exceptions are open findings under "Recovery" |
| A worker that missed the end may end as `"stopped"` | Right: without a store the state has left with the other hosts |

## A second independent review
It wrote none of the code, and judged in the same way every change from `609dade` to `aa33e57`, the first review's own included.
It applied planted bugs by hand and read each failure, to tell a catch by the oracle from one by a script's own assertion.

| commit | change | verdict |
| --- | --- | --- |
| `cc1e5e4` | `recover` must keep the ledger's side of a fork | It only adds a demand, and the functions that it splits compute the same. The oracle catches `recover-keeps-the-other-history` in three scripts |
| `864add8` | An unknown result excuses one load | Stricter. The oracle catches `unchecked-learner-succeeds`, although by another check |
| `3c6db58` | An end without an outcome is judged again | It only adds a demand. It has no planted bug |
| `3672c24` | The extra 4 s follow only a refused command | Stricter than `c812fb3`. It doesn't ask how long ago that command was refused |
| `12cea82`, `54db3ee`, `b18b6c6` | Scripts and a test get their limits and cases back | Stricter. Twenty steps in 5 s are the first rate, but allow a longer pause than four in 1 s did |
| `9dc9f0e` | Steps that could not be replayed | **Tightened** in `5849aec`: no step may go before the first that a fault really spoiled. The oracle catches `replay-limit-too-low` |
| `1ba4175` | A worker with notice may leave without its verdict | The rule is new, but the excuse was **too wide,** since it had no condition, and it came inside the fix's commit. **Tightened** in `47e7a94` to a worker that has been in its attempt for 3 s. The oracle catches `verdict-not-waited-for`. The rest is an open finding |
| `720b25d` | Pieces whose record is destroyed stay excused after a restart | Right: it is the same excuse, noted earlier, and the oracle catches `lost-snapshot-releases-the-disks`. But **no limit lists that excuse,** which is an open finding |
| `c9963c2`, `598942b` | What only a dead process knew, or a job with no witnesses and no disk, makes no quorum | Right: no leader could find such a job, and one with no witnesses has no step to lose. The planted bug that was named for it never reaches this check. `one-of-two-jobs-chosen` is new, and does |
| `3b2a67e` | A flush may fail for another history's initial state | Right. It doesn't ask whether the worker's host followed that fence, but it needs two histories and a worker with no step. The oracle catches `flush-fails-without-cause` |
| `62e117f` | Seniority in a first step that is taken again | Right: it is the listed limit of one host against new ones, and needs the culprit to be the only worker with a step |
| `84951d3` | The history checker weighs a mismatch by seniority | It follows the documented rule, with that rule's open weakness. It is stricter for a returning worker that is right, and a test forges both wrong blames |
| `452a093` | A wrong replay flips another bit than a drift | Right: two faults had cancelled. No check changed |
| `608faab` | In the script of a repair, every member steps aside, and not one | Stricter, although its commit doesn't mention it. The old form passes with its planted bug, and the new one fails |
| `a796196` | A new script and its planted bug give way to a unit test | Acceptable, as its author found that the script passed with the bug. That rule now has no script |
| `b03f772` | `damaged-fence-deleted` also removes a new check | Right. The oracle catches it |
| `9d12b5a`, `6d4b20a` | The outside checker judges exports and finished workers | They only add rules. The cursor's comparison moved unchanged, and the old campaigns keep six hosts and their menus |
| `bc6647d` | A comment of the campaign, and the time that a learner may take to load | No limit of the campaign changed |
| `1132689` | The campaign finds a hung worker whenever it hung | Right. That wait only shows that the fault has struck, each job gets the attack once, and every demand after it is the same |
| `5de6678` | Three assertions follow a new name | As strict, and one more is added |
| `aa33e57` | The script of a snapshot that no disk names waits 500 ms, not 20, and checks the store too | Stricter, since there is more time to delete and one more assertion. It was read, and not run. It ends without restarting the job, and stays inside the fix's 2 s, which is an open finding |
| `8495cac` | A new limit: two live leaders and a lost fence | The first leader can't tell the two histories apart, and the state stays right. But **it is partly a choice,** since that leader need not commit a step whose hosts are silent. It stays an open finding, and the oracle doesn't excuse it |

All other commits in that range only add tests. With `5849aec` and `47e7a94` every script and the first 19,200 seeds passed, as did 4,000 seeds aimed
at notices and accepted losses. Those two commits have had no second reading themselves, but each only narrows an excuse.

The review also compared `docs/promises.md`, `docs/recovery.md` and `docs/api.md` with the open findings. `f5f6caf` corrects the sentences that said more
than holds, such as that a dry run binds the next command even if the ledger is lost.

## The last two tightenings
`5849aec` and `47e7a94` were read by a third person. The first only raises the step that an accepted loss must keep, and the second only
adds a condition to an excuse, so both are stricter.

## The PyTorch adapter's tests
| commit | change | verdict |
| --- | --- | --- |
| `92375af` | Four warnings become errors, three tests use new options, and a joiner gets the members' frozen layers | The errors are stricter, and the options leave the assertions alone. Two changes were **weaker.** The joiner's test only asked whether a thawed layer moves, which it does on the member's gradient alone; it now asks each worker for its own. And wrapping the evaluation in `job.evaluation()` dropped the demand that a plain one works; `test_torch_sound_loops.py` makes it again, bit for bit |

## The changes after `d5c2965`
A further independent review, which wrote none of them, read every change to the simulator, the model, the tests, the planted bugs and
the promises from `d5c2965` to `d769cbb`. It found them from the diffs, the unit tests included, and not from their authors' list. It ran the planted
bugs that the authors had named, and read which check failed. **Two excuses let a planted bug through,** and two others were wider than their reasons.

The tighter forms pass the first 19,200 seeds. Of 280,000 further seeds from 123,000,000, of which 220,000 were aimed at rollbacks and second ledgers, three fail.
All three fail in the same way without the tightenings, so no false alarm was found, and no defect behind an excuse. Two were [K33](../bugs/k33-needless-reloads.md). In the third the oracle took a wait for the right store or ledger for a hang.

### Excuses that were added or widened
| commit | change | verdict |
| --- | --- | --- |
| `33268d3` | A job may wait for pieces that a snapshot released, if that snapshot's records are lost | The old check was wrong, but the excuse was **too wide.** It asked only that no such record was in sight, which a leader's own fence brings about. `released-snapshot-waited-for` passed. **Tightened** in `fdc9f35`: no leader of that history may have had such a record |
| `c383c79` | A deletion across a rollback | The limit is a real pair, but the excuse was **too wide.** It held although the ledger still named the new snapshot, so `released-snapshot-deleted-late` passed. **Tightened** in `5567db4`. The oracle catches `new-snapshot-deleted-with-the-old` at its other edge |
| `880d496` | A later term may overtake a loss | Right, and it adds a demand that catches `loss-covers-a-later-term`. But it also covered hosts that had not answered, and losses that were long committed. **Tightened** in `8a19bf4`. No planted bug tells the two forms apart |
| `a3046aa` | The oracle follows an earlier job again | It followed any fence, also one that left the ledger's job. **Tightened** in `a5c74dc`. `ledgers-job-left-for-a-disks` is now caught at the fence, and was before only by a worker's state |
| `1a1432a` | And it then turns to that job's steps | Right. Any excused fork will do, and not only one between those two jobs, but the fence is judged first |
| `5907ad1` | A flush is judged by the term that saved the initial state | Right. The oracle catches `flush-fails-without-cause` by this check |
| `b156afb` | An operator may keep a step that a lost fence dropped | Right. The oracle catches `refusal-overlooked` and `refused-before-the-fence` by this check. In an excused second job every takeover counts as an operator's |
| `a3994b7` | A refusal may be the first sign of a fork | Right: it is the same excuse, noted earlier. No planted bug reaches this check, but its author reached it with an edit by hand |
| `42bb320` | A foreign fence is judged by the ledger as it was | Right. The oracle catches `ledgers-job-left` by this check |
| `21586b2` | A job may stop for a loss that its ledger missed | Right. It had no planted bug, and now catches `every-missed-loss-is-a-fork` |
| `e4229bf` | A damaged record with the highest number | Right, since a leader sees only the number. It had no planted bug, and now catches `known-record-waited-for` |
| `51c372f` | A record that lands in an emptied store after the listing | Right. The bug that was named for it never reaches the oracle. `init-ignores-the-listing` does, by the check of the store's owner |
| `f2542d5`, `fe4e35f` | A fault lasts until its late record or claim has landed | These **move a deadline,** and rightly: the late request is the fault, and the 20 s after it are the same. They also count one that delays nobody. The bug that was named for the first fails only its script; the oracle catches `takeover-wait-doubled` and `takeover-wait-never-ends` |
| `7255baf` | The time for a load stands still while its host is paused | It moves a deadline by the length of the pause, as the host's own clock does. It does so for any hung worker on that host. The oracle catches `hold-never-expires` by this check |
| `d769cbb` | A job gets time for the bytes of a snapshot that it waits for | It **lengthens a deadline.** No fixed 20 s can fit every size, each slice earns its time only once, and the oracle catches `copies-at-half-the-rate`. But the rate is that of the host's own 128 MiB under way, which is a choice and no limit. So without a store, a job with a huge state and slow disks may stand still for over 20 s and pass |
| `9c94b6c` | A finished job is not judged by the other side of a fork | Right. The oracle catches `leaving-finishes` by this check. While its log is on the other side, the finish is not judged at all |
| `fc0f3d0` | A leader may wait for a job that it only remembers | Right, although it covers all four waits for a former job and its subject names one. A leader can't know that such a job is a former one. No planted bug reaches it |
| `12c1227` | `recover` may need a coordinator with another store | Right: it needs an excused fork and a running command. No planted bug reaches it |
| `cf6b3e4` | A term's own records are no evidence against it | Right, and the same as for epochs. The oracle catches `highest-step-hides-fork`, by another check |
| `729b08c` | A store that the simulator empties counts as emptied | Right. The oracle catches `other-job-superseded` |
| `9229fb8` | A tie in a snapshot excuses one load | Right. It counts the workers that have hashed so far, and not those that were asked. `every-pair-ties` reaches only the tie in a step, so `majority-ties-in-a-snapshot` is new, and the oracle catches it |
| `75e9361` | Seniority after an epoch that no worker saw | It is the listed limit of one host against one worker, wherever the workers' view can't rule that out. So it is wider than the limit by what only the ledger shows |

### Faults and the operator
| commit | change | verdict |
| --- | --- | --- |
| `3bcbe93` | A drift waits while its worker is the only veteran | Right: the fault was always kept from a lone member, and is only put off. That happened to none of 595 drifts in 9,000 seeds, 5,000 of them aimed at it. It also covers a veteran beside newcomers, which the promises now say. No sweep tries a lone member's drift |
| `f683106` | A damaged disk keeps its label | The label is new, so no fault is milder, and a real directory gets it before its first piece. No sweep loses a label, and one script does |
| `bd963dd` | The operator keeps the dry run's forecast | It does what the real client does. In sweeps it still gives no dry run |
| `3443dc4` | `--always` makes rare kinds of run the rule | Without the option, every draw is as it was |

### Changes that only add demands, or follow the code
| commit | verdict |
| --- | --- |
| `c06af6f`, `f22fe09`, `58d3ff4`, `00586d1`, `38fc19d` | Stricter: each removes or narrows an excuse. The oracle catches `neighbours-evicted` and `recordless-disk-joins-any-job` by those checks. `hosts-not-counted` and `loss-on-old-answers` fail only their scripts' own assertions |
| `147d189` | Stricter. The oracle catches `recordless-witness-counts` as a second history, which it would have excused |
| `e67a423`, `b1b35af`, `2005621` | Each test had demanded a defect, and its replacement demands the opposite in the same setting |
| `6de3b1c`, `47c70ae`, `2582faf`, `62770ac`, `160b298` | Each shortens a limit or adds an assertion |
| `8694dab` | Stricter, since the script had passed with its planted bug |
| `6abd1de` | It removes a unit test without saying so. That test was minutes old, and went with the rule that it tested. The host's new rule has its own |
| `871b3c3` | A unit test's worker has now been sent the step that it names. The assertion is the same |
| `f614e9c`, `ba08367`, `25bbad0`, `5220654`, `6a448d3`, `b202c25` | Planted bugs follow the code. `unchecked-replay-kept` became a milder bug, since a second check now stands behind the first |
| `b7838c2` | The old inputs are now allowed on purpose, and other tests demand their results. The assertions are the same |
| `5d92cfd` | Tests that ran alone now run side by side on eight cores each. No limit changed, and they have less of the machine than before |

### What the promises gained
| text | verdict |
| --- | --- |
| A deletion that outlives a rollback | A real pair. It holds too after `instep recover` has gone back to the older snapshot, which it now says |
| All hosts vote, and some follow a leader whose fence is lost | A real pair, and narrower than the one that it replaces |
| A worker comes back against two hosts that agree | A real pair |
| A lone replay of the very last step is believed after 3 s | A real pair at any bound |
| A state that is borrowed while it is the only copy | **Partly a choice.** A hash before every step's end would tell the two apart, and `borrows_state=True` takes one. It is an open finding |
| The job waits for a host that followed a lost fence and had no part in the step | **A choice,** since a host could record what it has refused. It errs towards waiting |
| A snapshot stops waiting for a holder after 30 s; the fallback ends with a further snapshot; a learner reloads after 10 s | Choices, and not listed as limits. The first two give up some redundancy for progress, and their consequences are open findings |

## The last changes
Another independent review, which wrote none of them, read the four tightenings above, and every change to a test, the simulator, a planted bug, the check from outside
and the promises from `d769cbb` to `24cf2c0`. It confirmed that the table above covers `b7838c2`, `160b298`, `fe4e35f` and `5d92cfd`. It ran the planted bugs that it names, and read which check failed.
**One excuse was wider than its limit, and hid a loss of committed steps.**

| commit | change | verdict |
| --- | --- | --- |
| `fdc9f35` | No wait for released pieces if a leader had the later snapshot | Stricter in every case. The oracle catches `released-snapshot-waited-for` as a wait without a cause |
| `5567db4` | Nor a late deletion | It only adds a condition to an excuse. The oracle catches `released-snapshot-deleted-late` and `new-snapshot-deleted-with-the-old` |
| `8a19bf4` | A later term outranks a loss only until that is committed | Stricter, but for one corner: a wait is now also allowed for a record whose term lies between an uncommitted loss and a later fence. No operator has given such a record up, so that is right. It doesn't ask that the witness itself has the record, and nor did the old form. The oracle catches `loss-covers-a-later-term` |
| `a5c74dc` | An earlier job is followed only if the ledger had no other | It only adds a demand, which catches `ledgers-job-left-for-a-disks` |
| `434e41c`, `e91f676` | A witness without a record counts once no other is away | Keeping the two tests that had failed was right. But the rule and the excuse were **too wide.** Their limit needs a ledger that looks sound, and both also covered one that was empty. So ten committed steps were lost in a script, and excused. The oracle still catches `recordless-witness-counts` |
| `e91f676` | The limit of a damaged record | **A real pair only if the later pieces are damaged too,** which it now says. In the script the disk still had every piece of the ten steps. With a ledger that looks sound, the rest was [a bug](../bugs/701-715-later-pieces.md) |
| `70731ba` | Two scripts pause a flushing worker to have it removed | Right, since a flush no longer does that. No assertion changed. One fails with its fix switched off (`flushing-worker-fed`). The other passes without its own, as its old form did, and needs both removed (`waiting-learner-saves-no-repair`) |
| `780d1f4`, `dab214f` | Two planted bugs follow the code | The oracle catches `every-missed-loss-is-a-fork`, and its script catches `no-check-before-an-offer` |
| `894f8a8` | A script can make one worker flush | Only scripts use it, and no draw has changed |
| `9340e5b`, `d44a234` | Five new attacks from outside | They only add checks. The older attacks get the same job, and a worker behaves as before unless it finds one of two new files |
| `894f8a8`, `dab214f`, `0bd91df`, `b129bc5` | New scripts | Each fails without its fix. `flush-counts-as-late`, `no-check-before-a-stop`, `held-snapshot-finds-no-drift` and `successors-save-no-snapshot` are new, and show it |

The review also read every change to the runtime from `07f04dc` to `24cf2c0`, and reproduced two defects. One is the loss above. The other is older: two members
report different hashes of a result, the right one dies before the next step, and the leader saves the other's.

### The fixes that followed
The review wrote the first three, and the author of `e91f676` read them. It read the others, and did not run them.

| commit | change | verdict |
| --- | --- | --- |
| `dda5e71`, `8f361c6` | A witness without a record doesn't count beside a ledger that is known to be behind | The excuse is only narrower. Every script, the first 19,200 seeds and the two tests on real processes pass unchanged, but for the script below |
| `54c9bd3` | A script expects a wait again | It is the ending that the script had before `e91f676`. Its ledger is known to be behind, so going on was right there only by luck |
| `3f7ebdd` | The last member of a disputed step replays it | Right, and no oracle or old test changed. Its two scripts cover both sides of the dispute. [Four cases](../bugs/702-lone-member-is-believed.md) are left |
| `27bb05b` | No borrowed state is taken on trust because hosts have said goodbye | It only adds a script. But it widens a limit to hosts that have left, which is **partly a choice:** the leader has heard them leave, and their disks may be whole. Both sides of that choice were [bugs](../bugs/703-711-snapshot-after-a-break.md) |
| `bcc3d66` | An attack creates the folder of its flag | Right: the attack had crashed before its fault. No limit or demand changed |

### Later pieces, and an optimizer's generator
A further independent review read the last three commits, which it had not written. **The oracle is stricter than before, but its excuse is still wider than the limit,
and it allows one wait that the promises don't.** Both were reproduced in scripts, with four timings each, and became [701](../bugs/701-715-later-pieces.md) and [K32](../bugs/k29-k30-k32-takeovers.md).

| commit | change | verdict |
| --- | --- | --- |
| `01e484f` | Later pieces on a disk without a record show that the ledger is behind | It mends the loss that it was written for, and changes no old test. A leader does order results at most one step past the agreed step that its ledger has confirmed. But **a disk can be further ahead of a sound ledger,** since a takeover lowers the agreed step and leaves the pieces: step 10 against 5 in the script. So [that argument](../quorum-rule.md#a-witness-that-has-lost-its-record) holds only until steps are given up. One blackout with one damaged record did not wait in any of 100 runs with `commit`. Two blackouts with `advance` did, and went on with the rule switched off |
| `46c4266` | The oracle's excuse | Only narrower, and with `later-pieces-overlooked` it now objects that a step is committed twice. It is **still too wide:** like the rule, it ignores the later pieces of a disk that the record doesn't name |
| `46c4266` | The oracle's new wait | **Too wide.** It repeats the leader's comparison, and doesn't ask whether the ledger was ever restored, so no sweep can find the needless wait |
| `7505487` | The wrapper in an old test draws from a generator | Stricter: the assertion is the same, and it fails without the fix. The fix [misses some generators, and refuses a shared one](../open-findings.md#pytorch) |

The oracle also catches `recordless-witness-counts-without-a-ledger`, as a step that is committed twice. **Only the scripts' count of reloads catches `dispute-forgotten`.**
The oracle has not objected by then, which is three steps after the other member's death.

### Inherited steps, unnamed disks, and the default generator
A further independent review read four commits that it had not written, and played scripts with and without them. **One brings a loss back, and the oracle excuses it.**
That and the other cases became [701](../bugs/701-715-later-pieces.md), [K25](../bugs/k25-deleted-snapshot-is-adopted.md) and [an open finding](../open-findings.md#waits-that-need-an-operator).

| commit | change | verdict |
| --- | --- | --- |
| `91351af` | A full store keeps an earlier term's objects of the inherited steps | It mends seed 171126919's cause, and changes no old test. **A lost record's snapshot is still deleted,** and then chosen. A nearly full store can now wait where it went on. If the second leader doesn't inherit the step, its objects go, but the job then stops with two histories |
| `1e717ee` | Later pieces count on any disk with the job's label | Right for a disk that the ledger doesn't name, and its script fails without it. **Wrong for a named disk without a label,** whose pieces counted before |
| `1e717ee` | A new limit: a wait after steps were given up | It describes the known wait, which the table of failures still doesn't allow. It is a choice, as the row says |
| `15ec51f` | The oracle's excuse | Stricter for unnamed disks, but **less strict for a disk without a label,** since it copies the rule's condition. It is also **wider than the limit** if every named host answers with a record |
| `15ec51f` | The oracle's wait | **Still too wide,** and now for more disks. It doesn't ask whether a takeover gave steps up or the ledger was restored |
| `0c96217` | The wrapper in an old test keeps the default generator, and the loop seeds it | Stricter: the assertion is the same, and it fails with `UsageError` without the fix. The wrapper never draws from that generator |

With `later-pieces-overlooked` the oracle objects in both scripts that a step is committed twice. **Only the script's own assertion catches `inherited-step-deleted`,**
since the first leader doesn't return in that script.

### Disks without a label, and pieces that nobody accounts for
A further independent review read four commits that it had not written, and played scripts on them. **The oracle excuses fewer forks than before, and so it shows that the rule still loses steps.
The waits that it allows are wider than the promises.** The cases became [701 and 715](../bugs/701-715-later-pieces.md).

| commit | change | verdict |
| --- | --- | --- |
| `f1b081a` | Later pieces count on a disk without a label | It undoes the loss that `1e717ee` brought back, and changes no old test. Such pieces may be another job's, which matters since `35c591f` |
| `0576da3` | The oracle's excuse | Stricter, since more disks show that the ledger is behind. It still copies the rule's condition |
| `0576da3` | The oracle's wait | **Less strict,** since the same function decides which waits are allowed. It doesn't ask whose pieces they are, which the simulator could know |
| `35c591f` | Pieces that nobody accounts for stop the leader | Right while their host stays connected, with or without a label. **When that host leaves, the leader forgets its answer and commits those steps again.** The commit also took the needless wait out of the open findings without mending it, and that entry is back |
| `6213776` | The oracle's excuse | Only narrower. It remembers a host that has left, and so objects to the loss above. By reading, it is a little stricter than the rule, since it ignores the agreed steps that only a running host knows |
| `6213776` | The oracle's wait | **Less strict, and too wide.** It allows the wait with a sound ledger and another job's pieces, so no sweep can find a needless one. By reading, it also allows it when a running host knows of those steps, where the promises don't |

With `unknown-pieces-overlooked`, one script of 299 fails, and it is the oracle that objects: step 10 is committed twice.

## Sums and the last step
An independent review read two replaced tests that it had not written. **Both old tests were wrong. One new test was weaker, and has been tightened.**

| commit | change | verdict |
| --- | --- | --- |
| Replace test: the all-reduce's reference demanded sums that wrap, and means that overflow | Integer terms are divided by the number of members, and the reference scales a mean | The old one demanded wrong numbers. The integers are as strict, with the two tests of sums at the limit. The means were **less strict:** the reference repeated the kernel's scaling, so nothing showed that ordinary results keep their bits. It now scales only if a term is above 1e15 or below 1e-15, and passes |
| Replace test: a worker for which no sample is left takes no part in the step | Three receipts in place of four | The old one demanded an empty list of samples under `batch=`, which docs/api.md allowed only with `global_batch`. The new one is as strict: it keeps the check of the history, names the exact receipts, and adds that all four workers finish at that step |

## Where the later readings are
Each commit since `17b4704` whose subject begins with "Replace test:" is judged in one of the files in this folder, where a search for its hash finds it.
These are named there only by their subjects or their tests.

| file | commits |
| --- | --- |
| this one | `87b532b` |
| [copies.md](copies.md) | `47cf064`, `81c9350` |
| [hashes.md](hashes.md) | `bbc0489`, `f8ab928`, `0582761`, `7e8ad9f`, `ced4c0b` |
| [limits.md](limits.md) | `2a281e0`, `b432532`, `f9b6b95`, `74c98cc` |
| [reviews.md](reviews.md) | `cc5b8e2`, `7e25240`, `ba4405b`, `98d9a5a`, `f32c8f8`, `41edc62`, `e23e716` |
| [shells.md](shells.md) | `6ba0059`, `7c22cab`, `11d9561`, `f60cd76`, `ed7637b` |
| [storage.md](storage.md) | `7bf0a83`, `de2cbc4`, `2baa898`, `5c4295e`, `28e5f2c`, `264e811` |

## A planted bug whose line had changed
An independent review, which wrote none of the code, judged `924dddb` from its diff. The old edit named a line that no longer exists. The new one puts `true ||` before the whole condition of the
same arm, so the arm is always true, as it was before, and the same script must catch it. It is as strict. The review did not run the planted bug.
