# Scripted scenarios

Status: current.

## The problem
A regression test for the simulator used to be a pinned seed. A seed fixes a sequence of random draws, so any change to the
number of messages gives it another story. An independent review switched off the fixes of nine pinned seeds, and all nine
still passed. The same review planted 13 bugs, and 20,000 seeds missed seven of them. Five of those need several faults in one
order, such as hosts that are dropped, steps committed without them, a blackout, and a ledger restored to just the right entry.

## Options
| option | outcome |
| --- | --- |
| Pin the seeds again after every change | Not tried. It takes a sweep with each fix switched off, and the sweep had already missed such bugs |
| Aim the sweep, by giving every run the same few kinds of fault | Built, as `--faults`. With 12 kinds that bear on recovery, 20,000 seeds had 418 excused forks, where 60,000 of the full sweep had 90. It found four new failures. But it still leaves the order to chance |
| A script that waits for conditions and names its victims | Chosen. The first 29 scripts took 0.6 s together |

## How it works
`crates/sim/src/script` builds a fixed cluster with the nemesis switched off, and the test drives the event loop. The oracle is
the sweep's. `settle` hands the run over to the sweep's checks of progress.

- **Delays stay random, and each script is played with four sets of them.** A script that passed only by the luck of one
  timing would be a pinned seed again.
- **A fault lasts until the script ends it.** The simulator gives every fault its end when it begins, and queues what is held up for
  that moment. So a script's fault ends at a moment of its own, a million seconds away. Ending it moves that moment, and the events
  that wait for it, to the present. A second kind of pause and cut would have needed a second set of rules in the oracle.
- **A held message holds up its connection,** since TCP doesn't reorder.

## What replaced the pinned seeds
There were 25. Five were of the live move of a store, which has been removed. Nineteen have a script, and `make planted` switches
each fix off and names the script that must then fail (`scripts/planted/scripted.py`).

The last has none: a learner that was admitted to save a step before the last one was committed (2033576). With that condition
removed, no script failed. Learners have since come to fetch unsaved steps, so it may no longer do harm.

## Wrong guesses
Five scripts at first passed with their fix switched off, so a script proves nothing until it has been seen to fail.

| script | why it could not fail | what it does now |
| --- | --- | --- |
| A spare replaces a member that can't save (two scripts) | Without a store, a spare copies the steps without being admitted | The member's host lacks the share that holds the store |
| `recover` doesn't reuse old findings | It paused the leader, which also drops them | A hung disk keeps the first command busy |
| Steps are kept for a host that has yet to redial | The new host fetched the step from its holder. Later the step was given up, but the script looked for a refusal that nobody gets | It cuts that link, and looks at which attempt is committed |
| A learner hashes at once when no member has the state | Dead members stay members until a learner is ready | It evicts them |

Writing that last script found a wrong answer, in which [a drifted spare became the only member](state-hash.md#the-last-step).

## Robustness to new timings
With one random stream, a single new message changed every later delay, so each change to the protocol played all scripts with
new timings, and a few failed for no fault of that change.

- **Separate streams.** Faults, the ledger, the store, each disk and each direction of each link have their own (`dice.rs`). The processes and their users still share one.
- **A type for what the job awaits** (`Awaited`). Scripts still match words where the words are the point: a command that the operator must be told, a figure, a line of the log, or a command's answer.
- **`make perturbed`** plays all scripts with other seeds, latencies of 0.4 to 2 ms, steps that are 10% shorter or longer, and an extra message after one in eight.

| perturbation | latency | steps | of 760 unchanged scripts, these failed |
| --- | --- | --- | --- |
| none, but the new streams | 1 ms | | 3 |
| 1 | 1 ms | | 8 |
| 2 | 0.4 ms | shorter | 12 |
| 3 | 2 ms | longer | 24 |
| 4 | 1.4 ms | | 9 |
| 5 | 1 ms | shorter | 7 |
| 6 | 0.4 ms | longer | 8 |

Those were 36 different scripts. **The guess that the 657 fixed waits were the cause was mostly wrong.** Most of them are the length of a fault, or leave
seconds for what takes milliseconds. So only two patterns were replaced, in 45 places, by `run_into_next_step` and `run_until_requests_land`. The other causes:

| cause | remedy |
| --- | --- |
| One step in 50 is up to ten times as slow, and now and then gets a healthy member removed | `steady`, where the script is about a fixed membership |
| The set-up left a race to chance, such as which hash arrives first, or whether all members leave after the same step | `hold`, or a wait for the moment |
| A number of seconds stood for a number of steps | `run_until` |
| The script demands a pace, which twice the latency misses | None. No limit was loosened |
| A fault of the system | The script stays as it is |

A first `run_into_next_step` also waited for the spares. A spare with a large state lags, so scripts about step 6 began at step 125. A second always waited
a third of a step, which under `advance` could pass the step's end. It now counts from the step's beginning.

Afterwards, 15 of those 36 still fail under some perturbation: 3, 2, 12, 5, 1 and 4 of them under numbers 1 to 6. All 788 scripts were played again only
without a perturbation, where none fails, and with number 1. Fixes to the runtime landed in between.

Of the 40 planted bugs whose scripts had changed, 39 were still caught. `borrowed-state-believed` is not, and was already missed before these changes. Why is not known.

The perturbations found two real losses, which have been fixed: a member with a notice left without saving the only state, and so did
[a spare that was one step behind](bugs/spare-one-step-behind-saves-nothing.md). [A member that can fetch no copy](bugs/member-that-fetches-no-copy.md) let the log grow, which is fixed too. They also showed these, which are open:

| perturbation | script (its first words) | what happens |
| --- | --- | --- |
| 3 | `no_step_is_lost_if_a_sound_survivor` | The survivor is lost a second after another host is back, and the job waits for a lost shard. The script demands a pace. The copy of the reserve begins 22 ms after that host starts and moves steadily, but only 95 of its 128 slices arrive in that second. Unperturbed, all arrive in 0.68 s. Nothing is given up: the job waits for the eight hosts that were killed with their disks intact. |
| 4, 7, 8 | `a_fence_has_room_of_its_own` | In a store whose quota is unknown and barely holds two snapshots, the log takes the room, and no further snapshot is saved. Nothing can be deleted by then, so only a known quota could prevent it. |

### Two of three copies were no loss
Under perturbations 2, 3 and 9, the oracle said of `a_handover_keeps_no_host_for_long` that a step was committed with two of three copies. The first guess,
a host that exits just before the commit, was wrong. The messages of number 3 show this:

| time, s | what happens |
| --- | --- |
| 5.94 | Host 0 leaves on its notice, one step before hosts 1 and 2. The third copy of that last step falls to host 3. |
| about 6 | The script holds host 3's order to copy, and with it every later message on that link. The job waits for the copy. |
| 8.52 | Host 3 has heard nothing for 2.5 s, and closes the link. It no longer counts, and the step is committed on the two hosts that do. |

That is the rule of docs/promises.md, and a leader can't tell that host from a dead one. The oracle counted it as sound, since a hold was no fault to it. Now a hold is
one from the moment at which the host closes the link, and not before. `a_step_has_two_copies_only_while_the_third_host_has_no_link` tells the same story on purpose, and demands the
wait before and the third copy afterwards.

Under numbers 6 and 8 the same script waited for a host that had already exited and been started again. It now compares the processes, and gives all three hosts 55 s together, where each had 55 s.
