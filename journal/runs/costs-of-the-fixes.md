# What the fixes between 17b4704 and 759261fb changed and cost

More than 200 bugs have been fixed since that commit. This page lists what the fixes have changed for a user, and what they cost.
[journal/bugs](../bugs/README.md) has each bug with its own cost, and [performance.md](performance.md) the effect on the main job.

## What you must do
- **A job that 17b4704 or be907a1 saved can't be resumed.** Its ledger, disks and store are refused with one error, and are left as they are. Finish it with the old
  version, or export it with that and start a new job from the exported weights.
- **Stop a PyTorch job cleanly before the upgrade,** so that it has no log to replay. The old version can't replay the new one's steps.
- **If a PyTorch program freezes and thaws a layer repeatedly between its loops, make it run every epoch's loop,** also a finished one. One that skips them was right on a5b0a7f4, and may now be refused after a restart between two loops.
  It [trains a wrong model in silence](../bugs/thaw-between-loops-is-undone.md) if its loops end by `break`, or if it counts its own epochs and first reads `job.applied` between the change and the loop.
  The fix that causes this was kept, since the old bug took only one freeze, one thaw and any restart of one worker.
- If `apply` changes [the order of an `OrderedDict`](../bugs/order-of-an-ordered-dict.md), it must now be the same on every worker. Stop such a job cleanly before the upgrade, since its log can't be replayed.
- **Upgrade every machine of a job together,** with its Python package and the `instep` command that operates it. The protocol's version is now 4, and another version is turned away.
- **Without a token, only the user who runs a job can operate it.** Any other user, root included, needs a token.
- **Add `RestartPreventExitStatus=3`** to a systemd unit. `instep run` exits with 3 when a loop has changed the state, which a restart would only hide.
- Without a store, **raise `TimeoutStopSec` to 700** in that unit, so that a host can finish handing over the only copy of the state.
- Write a store's directory as `file:///path`. A URL with `#` is refused, and so is a password in the URL of etcd, of a store or of its endpoint.
  An endpoint may have no `?` or `#`, and an `@` in its path must be written `%40`.

## Programs that are now refused
Each of these used to give a wrong model, or a job that could not be resumed. The error says what to change.

| what the program does | what it should do |
| --- | --- |
| Every loop changes the state outside `apply`, even in one element. | Make the change in `apply` or `on_apply`. |
| It changes the state between `join` and its first step. | Load or initialize the state before `join`. |
| `apply` changes an entry's first value in place, and stores copies of it in that entry. The error comes after a load. | Look the entry up in the state. |
| It submits one name twice in a step. | Use two names. |
| An integer sum overflows. | Submit a wider type. |
| It submits a masked array, or keeps one in the state. | Keep the mask as an array of its own. |
| It resumes with other strides, as after a switch to `channels_last`. | Keep the layout with which the job began. |
| It exits with 0 and has never joined. | Pass the environment on to the worker. |
| An optimizer's parameters have another order in each process. | Sort them. |
| It has a scheduler that `join` was not given, also one that it makes later. | Make it before `join`. Pass it as `scheduler=` or in `extra_state=`. |
| A hand-written optimizer's step stores a new lambda, a module or another library's object, or advances an iterator. | Make it in `__init__`, and count with a number. |
| Both such a step and the loop change one attribute of an object that the optimizer refers to, or one value in a global variable, a class or a closure that the step also uses, or only some workers' steps do. | Keep what is only for logging in an object whose class's name ends in `Logger` or `Writer`, or where the optimizer has no reference to it. |
| Such a step keeps a time as an integer, a string or an array, and uses it for more than reports. | Keep the float that the `time` module returns. |
| It keeps an average of the weights outside the state. | Pass it in `extra_state=`, and update it in `on_apply`. |
| `on_apply` adds or removes a parametrization or a buffer. | Do that before `join`, or after the job is closed. |
| `apply` puts a new tensor with attributes of its own into the state. | Keep those values beside the tensor. |
| `on_apply` or a hook gives fractions to a buffer of integers. | Register it with a floating-point type. |
| It clips or otherwise edits gradients between two backward passes of a step, or clips gradients that it has assigned. | Pass `clip_grad_norm=`, or `local_edits=True`. |
| It skips finished epochs, all workers restart between two loops, and before its first loop it sets `requires_grad` back to what it was at `join` or in the job's first loop. On a5b0a7f4 that was right for a layer that is trained in odd epochs only, and for a line after a read of `job.applied` that changes nothing in a new job. | Run every epoch's loop, or make the first change before `join`. |
| `on_apply` makes a scheduler in every call and keeps it, which was right on a5b0a7f4. | Keep it only in a local variable. |
| It trains complex parameters. | Store them as pairs of real numbers. |
| It freezes and thaws a trunk again and again, with one optimizer for the trunk and one for the head. | If it is no GAN, pass `shared_losses=True`. |

## Costs in availability
| case | what happens now | why |
| --- | --- | --- |
| `instep store` names a store that was given up with steps that the job lacks, or one that has lost its closing record. | It is refused until that store is emptied. | It can't be told from [the store of another run](../bugs/move-into-another-jobs-store.md). |
| A coordinator was started with another store than the job's, and the job's is gone. | `instep store --accept-data-loss` is refused until the coordinator is started with the job's store. | [stale flag](../bugs/stale-store-flag-gives-up-the-store.md) |
| All members but one are lost before they have hashed a step's result. | The job waits 2 s for another worker, and up to ten minutes for one that is starting or catching up and makes progress, but only 10 s after a stop or the last step. Every spare hashes the result once. Unless one has the same hash, the survivor then loads the state again. Its host reads the snapshot and the log meanwhile, and keeps up to 512 MiB of the log in memory. If it has left by `break` and nobody comes, that step gets no snapshot and stays in the log. The host first copies a log of more than 512 MiB to its own disk. | Nobody else can show that its `apply` went right. |
| The same without a store, and the survivor's host leaves or is lost before a replacement has the state. | The job waits for a host that has the saved data, or for `instep recover`. After a notice, that command goes on from the survivor's snapshot, if another host has copied it. | [unchecked drift](../bugs/drift-that-nobody-else-has-hashed.md) |
| All members but one are lost like that, and the saved data is out of reach. | A former member that is back hashes its whole state before anything rests on the survivor's, which takes 10 s and more if it hangs and no other worker has the survivor's hash. If the two differ, the job waits for a third member, for the saved data, or for `instep recover`. Until a new snapshot is committed, `advance` agrees no further step. | [unchecked drift](../bugs/drift-that-nobody-else-has-hashed.md) |
| The same without a store, and the lost hosts restart. | Nothing is committed until 5 s after the last restart, or until every piece is back. In the second case a worker replays the step first. | [returning hosts](../bugs/survivor-believed-although-the-hosts-return.md) |
| All members are lost, and a lone worker's replay differs from the hash that one of them had reported. | That worker replays the log a second time. | [unreported replay](../bugs/replay-that-was-not-reported.md) |
| Members' hashes differ, and one of them at most is left. | A host reads the snapshot and the log before any worker drops its state to replay them. If they are lost meanwhile, and no majority of whole hashes decides, the job waits for `instep recover`, even if a spare has the state. | [missed contest](../bugs/contest-missed-by-a-new-leader.md) |
| A spare or one of several members gets a notice or is evicted as its loop ends, before a hash of the last result is saved. | Its outcome is `"preempted"`, and no longer `"finished"`. | [L16](../bugs/l16-result-of-the-last-step.md) |
| All members are lost after the loop's last step, before a hash of its result is saved. | A spare that replayed that step without a check loads the state again before its loop returns. | [L16](../bugs/l16-result-of-the-last-step.md) |
| Without a store, one host is left alone without warning. | Nothing is committed until a second host comes. A job of two hosts stands still through a pause, of which `advance` hides 10 s. `instep stop` waits too, while a step is agreed. `--copies 1` turns this off. | [704](../bugs/704-716-one-copy.md) |
| A blackout destroys both copies of the commit record on k disks, or on the only one. | The job waits for `instep recover --accept-data-loss`. | [701](../bugs/701-715-later-pieces.md) |
| A store's newest record is damaged as its leader dies, or all of its records are. | The same. | [L13](../bugs/l13-damaged-newest-record.md), [K28](../bugs/k28-store-without-a-readable-record.md) |
| Without a store, every coordinator is restarted (on etcd, with its machine or with etcd), or etcd restarts or holds an election after 6 s without contact, between `instep init` and the first host. | The job waits for an operator. After a mere takeover or a pause in that time, it begins up to 7 s later. | [L6](../bugs/l6-ledger-from-before-the-first-host.md) |
| Under `advance`, every host that has an unsaved step is away. | The step is given up only once another worker has loaded the committed state. That takes about a second more. | [paused members](../bugs/paused-members-drop-the-only-state.md) |
| Without a store, a spare's state is too large to hash in every step. | It stays one step behind, so taking a member's place costs one more `apply`. | [unchecked spare](../bugs/spare-drops-an-unchecked-state.md) |
| Without a store, a spare or a member that is then removed gets a notice, and its disk lacks a piece. | It leaves two steps later. If no step runs, it stays for 6 s or six steps' time, and while its state is being saved. | [last host](../bugs/no-reserve-after-a-restart-or-a-notice.md) |
| Without a store, a host has a notice and hears no coordinator for 1.5 s, and its disk lacks a piece. | It writes the whole state to its disk before it exits. | [removed member](../bugs/removed-member-saves-no-reserve.md) |
| Without a store, the last host has a notice, and its worker is no member. | It stays for up to 6 s, or six steps' time, even if its reserve is saved sooner, in case a new host can take a copy. | [one disk](../bugs/reserve-ends-the-stay.md) |
| `instep evict` names a host. | Every later worker of that `instep run` leaves too, also under `--attach`, until it is started again. | [evicted host](../bugs/evicted-host-stays.md) |
| Without a store, a piece is lost, no member has the state, and a host has saved a reserve. | Other hosts copy it. Under a leader that can't begin its term, a leaving host with a reserve stays for 13 s, and an empty directory that takes a copy belongs to the job from then on. | [one disk](../bugs/reserve-ends-the-stay.md) |
| Without a store, the last members leave or die after a notice, and another host stays. | Their hosts stay until it has copied the snapshot and the log, or for 40 s after the last byte if it can't. They used to go at once. They also stay for up to 40 s if they lose the coordinator, or if a new one misses a witness. A ledger entry can now name a committed segment again, which a5b0a7f4 would misread, so don't go back to that version with such a ledger. | [handover](../bugs/last-members-leave-with-every-copy.md) |
| After two ledgers, a host has dropped the results of an agreed step that the leader expects it to save. | It says so in a new message. If no other host has them, a new term gives the step up after 1 s. | [kept steps](../bugs/kept-steps-that-a-rival-has-committed.md) |
| Without a store, no member has the state, and another host is fetching what may be its only copy from a leaving host. | The leaving host stays until that is done, or has stood still for 40 s, and for ten minutes at most. It used to go after 10 to 13 s. Hosts get one new message, and their answer to a starting leader has two more fields. | [the last host](../bugs/last-host-leaves-during-a-copy.md) |
| A host is removed again and again for broken links. | It is kept out for up to 64 s, also once it is mended. A host on a thin line stays, and sets the job's speed until it is evicted. | [407](../bugs/407-healthy-hosts-removed-for-a-faulty-one.md) |
| The saved data is lost, and every loop has left with a state that it has changed. | The job waits, and no longer saves that state on trust. `flush` can return `False` although no step was given up. | [703](../bugs/703-711-snapshot-after-a-break.md), [802](../bugs/802-flush-waits-for-its-own-snapshot.md) |
| A spare can't fetch copies. | Commits stand still for 10 s. If it holds up the last snapshot for 35 s, the job ends without one, and must be run again before its last step can be exported. | [406](../bugs/406-714-spare-that-cannot-fetch.md), [706](../bugs/706-last-snapshot-waits-for-a-spare.md) |
| A job has ended, and `instep export` can read no snapshot of its last step. | It fails, unless it is given `--dir` or `--store`, and `--allow-older`. | [706](../bugs/706-last-snapshot-waits-for-a-spare.md) |
| A job ends without its last snapshot, and its store takes no writes. | The hosts wait 13 s for it, and exit with 1. | [706](../bugs/706-last-snapshot-waits-for-a-spare.md) |
| A new job is started. | It waits until some host's worker with `LOCAL_RANK` 0 has joined, and begins from that worker's state. | [502](../bugs/502-first-state-from-local-rank-zero.md) |
| A worker is still in the loop's body `timeout` after the job has ended. | It is killed. | [321](../bugs/321-hung-worker-keeps-its-host.md) |
| Every member stops early. | A worker that can never be offered a step ends as `"stopped"` after 10 s. Without a store, so does a later run of a host that had dropped out, if the hosts with the state have not come just before its `timeout`. | [705](../bugs/705-709-712-the-end-of-a-job.md) |
| `instep stop` is given. | It returns after the last snapshot, by default within 600 s. | [347](../bugs/347-export-right-after-stop.md) |
| Another user of the machine, such as that of Prometheus, reads `--http`. | All but `/health` is refused unless the job has a token. | [601](../bugs/601-another-user-of-the-machine.md) |
| Without a store, a ledger was restored or copied, and a host has followed a leader that dropped a step which the job has kept. | The job waits for `instep recover --accept-data-loss`, as it does with a store. | [K29](../bugs/k29-k30-k32-takeovers.md) |
| `instep store --accept-data-loss` gives a store or absent hosts up. | It returns only once members have saved a snapshot in the new place. | [early return](../bugs/store-command-returns-too-early.md) |
| A finished job is run again after a change of the store or an accepted loss. | Its workers leave only once the leader has found the snapshot in the store. If it is not there, they save it first. | [finished job](../bugs/finished-job-moves-without-its-snapshot.md) |
| A finished job with a store is run again. | Its workers leave only once the leader has listed the store and read the whole snapshot, which takes minutes for a large state. If the snapshot is lost or damaged there, it is replaced first. | [lost](../bugs/last-snapshot-lost-by-the-store.md) and [damaged](../bugs/last-snapshot-damaged-by-the-store.md) last snapshot |
| The store loses the last snapshot after the loops have ended. | The hosts put it back from their disks, and exit up to 10 s later. | [lost last snapshot](../bugs/last-snapshot-lost-by-the-store.md) |
| `instep store --none` finds a fleet's snapshot on one disk, and no running member. | It reports no success until there are two copies. | [finished job](../bugs/finished-job-moves-without-its-snapshot.md) |
| `instep store` is given the job's own URL, or `--dry-run`. | It waits for the next listing of the store, which begins within 2 s. | [old listing](../bugs/store-command-trusts-an-old-listing.md) |
| A failing store is given up. | That takes 10 s longer. | [210](../bugs/210-short-outage-gives-a-store-up.md) |
| A job runs as "nobody" in a user namespace. | It needs a token, even on one machine. | [nobody](../bugs/nobody-in-a-user-namespace.md) |
| One of several addresses, or of a name's, is silent. | A command, or a new host's first connection, takes 1.5 s longer. | [607](../bugs/607-another-job-at-a-standbys-address.md) |
| A coordinator on etcd is restarted. | It takes office 0.6 s later, and 3.6 s later in a stopped job. | [405](../bugs/208-405-address-taken-for-identity.md) |
| A loop changes the state, and no sound member goes on. | Every host exits with 3, also spares and those that come later, until one is started with `--mended STEP`. | [501](../bugs/501-restart-hides-a-usage-error.md) |
| Workers keep giving their step up for the same samples, for 60 s. | Every worker gets an error, where the job used to go on slowly without those samples. | [K19](../bugs/k19-sample-that-every-worker-gives-up.md) |
| A member that was admitted a step behind fails to download that step three times. | It is removed at once, and admitted again when it has caught up. | [stranded members](../bugs/stranded-members-hold-up-the-repair.md) |
| A store has no commit record, and still holds a job's snapshot or log. | `instep init` fails, and a new run on one machine waits, until either is run again with an empty store. | [leftover data](../bugs/init-beside-a-jobs-data.md) |
| A leader with a store starts with a lost or old ledger, or without any of the job's hosts. | It lists the store's data, and waits while that fails. If the log shows that commit records are lost, it waits for a host that has them or for `instep recover`. The names of the log's objects say which step was committed before. | [lost records](../bugs/log-of-lost-records.md) |
| A worker of a fleet fails, exits or is interrupted before step 1, and all hosts of that time leave, or under `--attach` all workers. | A program with another initial state, also a random one, gets `StateMismatch` until a host is started with `--mended 0`. | [513](../bugs/513-failed-first-attempt-is-kept.md) |
| A member hangs just after a step whose hashes were late. | The others wait about 0.6 s longer for each GB of state, since it may be hashing. | [late hashes](../bugs/late-for-hashing-in-the-others-place.md) |
| A newcomer hangs while its process lives. | The others wait about 1 s longer for each GB of state, since it may be hashing. | [312](../bugs/312-once-late-never-back.md) |
| A member works in the loop's body for over 10 s after a loop's last step, and half of the members have ended their loops. | It is removed, also if `--min-workers` needs it, and joins again in its next loop. `--patience` lengthens that time. | [hung at the end](../bugs/member-that-hangs-at-the-end.md) |
| It does so for half of the others' `timeout`, and fewer have ended their loops, or half have left by `break`. | It is removed too. After a `break`, its loop ends as `"stopped"` if the job is then below `--min-workers`. A longer `timeout` prevents that. | [hung at the end](../bugs/member-that-hangs-at-the-end.md) |
| It does so for over 10 s after others have left by `break`, with a store or on one machine. | They save a snapshot and go. Below `--min-workers`, the step that it then begins is refused. If spares take their places, it may be removed as late. | [hung at the end](../bugs/member-that-hangs-at-the-end.md) |
| A member was late. | The next holder of its samples, and its own first step after its return, are waited for longer. | [308](../bugs/308-one-slow-sample.md), [312](../bugs/312-once-late-never-back.md) |
| A new leader gives up steps that a worker has applied. | The worker is told once its host has synced the fence. If the disk hangs just then, it waits 5 to 8 s, and at most 16 s. | [unsynced fence](../bugs/given-up-before-the-fence-is-synced.md) |
| The coordinator and all hosts restart, and no host has a step that was agreed. | The leader waits 1 s for other hosts before it gives the step up. | [new host](../bugs/agreed-step-on-an-unnamed-host.md) |
- Without a store, a new member [leaves again](../bugs/spare-left-as-the-only-member.md) if it can't get its next step while a commit record waits, and no step has been agreed for a second. It is admitted again once it has caught up.

## Costs in time and room
The main job's goodput on one machine has fallen from 0.90 to 0.85, and to about 0.63 if it must wait for the others' hashes ([performance.md](performance.md)).
The figures for 5.26 GB a step and 15.8 GB of state are computed, and not measured.

- **Each step waits for two hashes of the worker's share of the state.** That is 46 ms among 256 members, and 4 s for a lone worker.
  From eight members on, with a state of over 32 MiB, it also waits until every part of the result has a hash, and for one round trip to the leader.
  That makes all members wait for the slower ones' `apply`, which [costs much where they share cores](performance.md).
  Four to seven members also hash the whole result, which takes 2 s, to [tell a drift from a change](../bugs/drift-taken-for-a-change.md).
  Under `--max-workers 1`, the job goes no faster than its quickest spare.
- Every worker reads the state twice more between `join` and its first step, on up to eight threads. That takes about 8 s, and more with fewer cores.
- The PyTorch adapter copies the model's buffers once more in each step.
- The PyTorch adapter looks for unsaved averages after each of a process's first 16 steps and after every 32nd, which takes about 130 ms each time.
  NumPy can't `resize` in place an array that it watches, which is one with the shape of a parameter or as long as all of them.
- While a snapshot is saved on disks that are always busy, steps take twice as long. On a tight disk they wait for it, also if [larger disks are beside it](../bugs/large-disk-hides-small-ones.md).
- A worker that has only loaded or replayed its state when a loop ends hashes all of it there, and again in its next step. Each takes 2 s.
- Where steps are large and slow, snapshots come every four steps instead of every six, so that the log [stays within twice the state](../bugs/log-keeps-two-more-steps.md).
- A loop that keeps the last step's `step.buffer` arrays uses twice the shared memory, 10.5 GB a worker.
- The partial results of an integer sum take twice the bytes between hosts. So do those of a floating-point `sum`, in the shards where [one is not finite](../bugs/float-sum-overflows-midway.md).
- Without a store, each host keeps [an archive of hashes](../bugs/reserve-whose-hash-was-dropped.md), which the leader copies to every new host. With a removal every 10 s it grows by 0.55 MB a day on the disk, and by about 1 MB in memory.
- Without a store, hosts that go on running after a job has finished [copy the snapshot](../bugs/hosts-lost-during-the-evaluation.md) of those that are lost.
- The last step of a job with `samples=` may cost one more epoch, and may have fewer members than `--min-workers`.

## Formats and the protocol
| where | what has changed |
| --- | --- |
| between machines | Version 4, where a5b0a7f4 has 3. Tensors have keys of 128 bits, there are new messages and fields, and bytes that are left over are an error. |
| between a worker and its agent | There is one new message, so a worker and an agent of different versions refuse each other. |
| all saved data | [Format 4](../bugs/saved-format-3.md). |
| the ledger | New entries for a closed or deserted job, a changed state, a failed first try, a dispute, a result that only one member has hashed, signs of later steps, a lone host's snapshot, broken links and evictions. Without a store, it keeps the hashes of the steps before a host's removal and around a spare's loss. |
| the ledger, since be907a1 | It names the [attempts and snapshots of uncommitted steps](../bugs/k29-k30-k32-takeovers.md), with a new entry for such a snapshot. Another new entry keeps [hashes of a result that differ](../bugs/drift-that-nobody-else-has-hashed.md) while no replay is possible. |
| a snapshot's manifest, since be907a1 | Without a store, it has up to 256 hashes of states that [hosts may have been left with](../bugs/reserve-lost-with-the-ledger.md). |
| epoch numbers | After an accepted loss, a damaged record or a failed first try on one machine they have 14 digits or more, so keep them in 64 bits. |
| a host's directory | The names of the files of pieces have the job's id. There is a file `lock`, and no file `job-ID`. The files `reserve-0` and `reserve-1` describe a snapshot that the host has saved without a leader. The file `hashes` is new since a5b0a7f4, and may be absent. |
| the store | A commit record has more fields. A folder `reserve/`, usually of 512 KiB, keeps room for fences. |
| the store, since be907a1 | The name of an object of the log says [which step was committed before it](../bugs/log-of-lost-records.md). |
| the saved state | It has the arrays' strides and the containers' classes. complex64 and float8 have their own types, also in an export. |
| PyTorch's state | With several optimizers it has a summary of the backward passes, and `torch/used` has two more rows. It has more of a hand-written optimizer's global state, and no counters or unmarked times that are only reported. |
| PyTorch's state, since a5b0a7f4 | It has [a scheduler whose wrapper saves only a part of it](../bugs/scheduler-saved-in-part.md), [an optimizer's copies of parameters](../bugs/copied-parameters-in-an-optimizer.md), and [an optimizer's attributes that are named like PyTorch's](../bugs/counter-under-pytorchs-names.md). A job of such a program must be finished with the earlier version. |
| the saved state, since be907a1 | It records [dicts and lists that are in several places](../bugs/shared-dicts-and-lists.md) and [which first values `apply` has replaced](../bugs/constant-array-in-several-places.md). A load gives those entries new memory. It also has the names of constants that `apply` stores, so don't rename those while the log has steps. [Padding](../bugs/padding-in-an-array.md) is saved as zeros. |
| results | A mean of floats is scaled by a power of two before it is summed, which changes only terms that become subnormal. |
