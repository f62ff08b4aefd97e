# Bugs

Each page says how a bug showed, and has its cause, its fix, its test and its cost. A number is that of a scenario in [tests/attacks](../../tests/attacks).
K and a number is a finding of the earlier reviews, and L and a number is one of [the limits](../../docs/promises.md#the-limits).
[The README](../../README.md#known-issues) ranks what is still open.
scripts/journal_index.py writes this page from the title and the status at the top of each page.

## Open, or partly fixed
- [407: The healthy hosts were removed in turn, and the faulty one stayed](407-healthy-hosts-removed-for-a-faulty-one.md)
- [One paused host lowers the number of lost disks that a job survives by itself](2501-one-paused-host-lowers-the-quorum.md)
- [Preemptions keep a job at a kept step for ever](2502-preemptions-during-a-kept-step.md)
- [A cover stays in the program's table](3301-cover-stays-in-the-programs-table.md)
- [Setting an element of extra state is refused](3306-element-of-extra-state-is-refused.md)
- [A new leader forgets a paused host](3402-new-leader-forgets-a-paused-host.md)
- [A pause before a preemption lowers k](3403-pause-before-a-preemption-lowers-k.md)
- [A dry run locks the last release out again](3601-dry-run-locks-the-last-release-out.md)
- [A new leader misses the idle members' timeout](3603-new-leader-misses-the-idle-members-timeout.md)
- [A store that loses its data folder stops the job](3802-store-loses-its-data-folder.md)
- [A mode that Lightning's `on_train_start` sets is refused](3905-train-mode-from-a-first-hook-is-refused.md)
- [A notice left a stale last.ckpt](3906-notice-leaves-a-stale-last-checkpoint.md)
- [Slurm's script misjudges the end after a lost node](4010-slurm-misjudges-the-end-after-a-lost-node.md)
- [A stopped job needs disks that it has let go](4107-stopped-job-needs-disks-that-were-let-go.md)
- [A tuple in place of an equal list broke the log](4123-tuple-for-a-list-breaks-the-log.md)
- [A skipped step left NaN in extra state](4124-skipped-step-leaves-nan-in-extra-state.md)
- [One lost worker had a counter in extra state refused](4125-one-loss-refuses-a-counter-in-extra-state.md)
- [A load parted one tensor in two items of extra state](4127-load-parts-one-tensor-in-two-items.md)
- [An iterator in a module with extra state crashed a step](4131-iterator-in-a-module-with-extra-state-crashes.md)
- [A permuted tensor in extra state broke the log](4132-permuted-extra-state-breaks-the-log.md)
- [A wrapped training step refuses a callback](4225-wrapped-training-step-refuses-a-callback.md)
- [A takeover during an evaluation removes a healthy member](6202-takeover-in-an-evaluation-removes-a-member.md)
- [New flags for keeping never free a full store](6203-new-keep-flags-never-free-a-full-store.md)
- [The stop of a finished job is hidden](6205-stop-of-a-finished-job-is-hidden.md)
- [`instep keep` stops the steps for its snapshot](6206-keep-stops-the-steps-for-its-snapshot.md)
- [A bucket with suspended versioning grows without bound](6207-suspended-versioning-grows-without-bound.md)
- [Steps that 0.3.0 took through views of shards can't be replayed from its snapshot](6310-views-in-a-snapshot-of-0-3-0.md)
- [A spare that can't be reached fills a member's memory](6401-unreached-spare-fills-a-members-memory.md)
- [Each preemption begins a join again](6402-each-preemption-begins-a-join-again.md)
- [A very large mismatch is never named](6404-large-mismatch-is-never-named.md)
- [The drill takes a save interval for a hang](6603-drill-takes-a-save-interval-for-a-hang.md)
- [A schedule can't lose a phase](6705-schedule-cannot-lose-a-phase.md)
- [Another user could export the model from a drill](6907-another-user-exports-the-model-from-a-drill.md)
- [Smaller batches are refused if a trainer's loader has `drop_last`](7307-smaller-batches-are-refused-with-drop-last.md)
- [An evicted host with `--attach` stays](7406-evicted-host-with-attach-stays.md)
- [Old members that hang outlast a new version](7702-hung-old-member-outlasts-a-new-version.md)
- [An old version's NaN ends the mended version](7704-old-versions-nan-ends-the-mended-one.md)
- [A lone member's drift becomes the model, unless the job logs to a directory](7707-lone-drift-in-other-modes.md)
- [NaN on trial ends a job of one member](7708-nan-on-trial-ends-a-job-of-one-member.md)
- [One damaged put of a commit record costs its steps](7709-commit-record-is-not-read-back.md)
- [A held-out mix stranded a job of 0.3.0](7906-held-out-mix-strands-a-released-job.md)
- [A drift hid a loop's change](change-hidden-by-a-drift.md)
- [A signal handler or a thread changes the state while `apply` runs](change-while-apply-runs.md)
- [A slow link carries copies if the other links are starved](copies-on-a-starved-slow-link.md)
- [The count of steps that are not finite begins again](count-of-skipped-steps-begins-again.md)
- [One process of a test run died, and nobody knows why](crash-of-a-test-process.md)
- [A drill failed a sound job on a slow machine](drill-fails-on-a-slow-machine.md)
- [A group rounds a mean or a sum of 16-bit floats twice](group-rounds-narrow-floats-twice.md)
- [Without a store, a hung worker holds its host after a notice to all](hung-worker-outstays-a-notice-to-all.md)
- [A trainer's worker that comes after an early stop waits for others](joiner-after-an-early-stop.md)
- [A joiner trails a job of very short steps](joiner-trails-very-short-steps.md)
- [Joiners wait for a commit, and the commit for their snapshot](joiners-and-a-damaged-store-wait-for-each-other.md)
- [After `instep keep`, a lone host's wait for a second is not named](keep-hides-the-wait-for-a-second-host.md)
- [The least `--disk` sometimes refuses a write on a busy machine](least-disk-refuses-a-write-under-load.md)
- [A member that hung at the end of the loop held all others for their whole `timeout`](member-that-hangs-at-the-end.md)
- [`instep store --none` between two loops holds the joiners for 20 s](move-between-two-loops-holds-joiners.md)
- [`instep store` moved a job into a store that another job was using](move-into-another-jobs-store.md)
- [A move to a store that the hosts can't reach may take two commands to correct](move-out-of-the-hosts-reach.md)
- [Two moves between stores wait for their timeout](moves-that-wait-for-their-timeout.md)
- [Commits stand still while the only members' host sees another store](only-members-host-sees-another-store.md)
- [Without the PyTorch adapter, a group's evaluation can count each item twice](plain-join-counts-a-groups-items-twice.md)
- [The log takes the room of the next snapshot under an unknown quota](quota-that-barely-holds-two-snapshots.md)
- [Reading back halves the rate of a store with one limit](reading-back-halves-a-store.md)
- [Saving a step's change to a module's extra state lost steps, and was undone](saving-a-steps-extra-state-is-undone.md)
- [A store that is slow to answer](slow-first-byte.md)
- [Without a store, a job stands still on a sole member that no other host reaches](sole-member-that-nobody-reaches.md)
- [New checks refused programs that ran rightly on 0.2.0](sound-programs-refused-by-new-checks.md)
- [On starved machines, a wide fleet sometimes removes a healthy host](starved-host-removed-from-a-wide-fleet.md)
- [A stopped job that has lost every disk doesn't say so](stopped-job-hides-its-lost-data.md)
- [A tensor's storage that moves between two steps](storage-that-moves-between-steps.md)
- [Under `--save-every`, a sole survivor waits for a replay that can't come](survivor-waits-for-a-replay-without-a-log.md)
- [Three stale hosts can be the only hashers of a share](three-stale-hosts-share-a-block.md)
- [An ended job that gives its lost store up names no wait](unnamed-wait-after-a-lost-store.md)
- [Some simulated jobs go wrong around a stop and its resume](untraced-seeds-around-a-stop.md)
- [A paused host's verdict is lost with the ledger](verdict-is-lost-with-the-ledger.md)

## What is left is a limit of the promises
- [321: A hung worker kept `instep run` alive for ever](321-hung-worker-keeps-its-host.md)
- [705, 709, 712: A job had no end but `until`, and the end of any loop counted as one](705-709-712-the-end-of-a-job.md)
- [A second set of shards begins in mid-pass](2402-second-set-of-shards-begins-in-mid-pass.md)
- [A lone member's drift became the model](7006-lone-members-drift-becomes-the-model.md)
- [An average of the weights outside the state began again on every restart](average-outside-the-state.md)
- [A change to the state is dropped without an error if every worker is killed just after it](change-just-before-a-kill.md)
- [A host that is cut off stays after its notice, although its reserve is saved](cut-off-host-stays-after-its-notice.md)
- [Damage that nobody has read outlasts the hosts](damage-that-the-scrub-has-not-reached.md)
- [A step that a worker was told is given up gets a receipt](given-up-before-the-fence-is-synced.md)
- [A healthy survivor reloads if the other members are lost before they have hashed a step's result](healthy-lone-survivor-reloads.md)
- [A hung member kept its host beyond 25 s of a notice](hung-member-outstays-a-notice.md)
- [K20: Progress that can't be seen is taken for none](k20-progress-that-is-not-seen.md)
- [K23: Steps that a minority committed are committed again after the ledger is restored](k23-minority-and-a-restored-ledger.md)
- [L3, L7, L8: Without a store, a restored or copied ledger lets steps be committed twice](l3-l7-l8-minority-and-another-ledger.md)
- [L5, L9, L10, L12, L15: Steps are lost when everything that knew of them is restored or gone](l5-l9-l10-l12-l15-no-evidence-is-left.md)
- [L6, K26: A ledger from before the first host began the job again](l6-ledger-from-before-the-first-host.md)
- [L11: A step that an absent host has refused is committed](l11-refused-step-and-a-lost-fence.md)
- [L16: A replay of the very last step is not checked](l16-result-of-the-last-step.md)
- [A lone host that was killed while it waited for a second lost the job](lone-host-is-killed-while-it-waits.md)
- [A coordinator with a stale `--store` gave up the job's working store](stale-store-flag-gives-up-the-store.md)

## Ended by a refusal
- [513: The initial state of a failed first run replaced that of the mended program](513-failed-first-attempt-is-kept.md)
- [Accelerate's accumulation shrank the gradient](1359-accelerate-accumulation.md)
- [The upgrade strands a job on shards with headers](2206-upgrade-strands-a-job-on-shards-with-headers.md)
- [`strategy.reduce` in `training_step` reduced nothing](2311-reduce-in-training-step-reduces-nothing.md)
- [Under DiLoCo, an epoch's sampler begins too early](2403-diloco-epochs-sampler-begins-too-early.md)
- [A sum of equal values is not summed](3102-sum-of-equal-values.md)
- [A job from a checkpoint loses a second sampler's place](3103-checkpoint-in-a-second-samplers-pass.md)
- [Two collectives stall every step](3505-two-collectives-stall-every-step.md)
- [Reduce after training reduces nothing](3506-reduce-after-training-reduces-nothing.md)
- [Joiner misses a hook's update](3507-joiner-misses-a-hooks-update.md)
- [Reduce of a matrix ends the job](3509-reduce-of-a-matrix-ends-the-job.md)
- [Sum after a test counts each sample twice](3701-sum-after-a-test-counts-each-sample-twice.md)
- [Idle member ends the meeting](3703-idle-member-ends-the-meeting.md)
- [`all_gather` lacks the dimension of ranks](3915-all-gather-lacks-the-dimension-of-ranks.md)
- [A job of 0.2.0 resumes with a stale dict in its model](4126-old-job-parts-a-shared-dict.md)
- [A layer's number in its parent's extra state is refused](4130-a-layers-number-in-extra-state-is-refused.md)
- [An evaluation undid what a step had set in a layer](4133-evaluation-undoes-a-steps-setting.md)
- [An upgrade changed a trainer's order of `Shards`](4146-upgrade-changed-the-order-of-shards.md)
- [A validation before `fit` overwrites the best model](4149-validation-before-fit-overwrites-the-best-model.md)
- [A sum divided by `world_size` was no mean](4150-sum-by-world-size-is-no-mean.md)
- [A sum turns on code for several ranks](4223-sum-turns-on-code-for-several-ranks.md)
- [A sum of shares is no mean](4224-sum-of-shares-is-no-mean.md)
- [An evaluation undoes a setting in a layer's config](4244-evaluation-undoes-a-setting-in-a-config.md)
- [An upgrade refuses a padded sampler](4246-upgrade-refuses-a-padded-sampler.md)
- [Options under another name stop a resume](4247-options-by-another-name-stop-a-resume.md)
- [A `DistributedSampler` that was given its rank escaped the check](6305-sampler-with-a-given-rank.md)
- [A change while a step was awaited spoiled the log](6904-change-while-a-step-is-awaited.md)
- [A Trainer's evaluation before `train` overwrote the best model](7009-evaluation-before-train.md)
- [Two kinds of stream gave other items when read by shards](7310-7311-streams-whose-shards-give-other-items.md)
- [A mixin's evaluation overwrote the best model](7804-evaluation-of-a-mixin-overwrote-the-best-model.md)
- [Accelerate's `gather` gathers nothing](accelerates-gather.md)
- [Some of Lightning's calls did not cover all workers](collectives-that-the-trainers-lack.md)
- [A late `zero_grad` dropped a batch in silence](late-zero-grad-drops-a-batch.md)
- [Lightning's `reduce` and `broadcast` differed from DDP's](reduce-and-broadcast-differ-from-ddps.md)
- [Processes that used sharded parameters in turns got each other's gradients](sharded-parameters-in-turns.md)
- [One process's `zero_grad` dropped some rows of a sharded gradient](shards-cleared-by-one-process.md)
- [A README or an index is read as tokens](stray-files-as-tokens.md)
- [A time that an optimizer first stores after step 1](time-stored-after-the-first-step.md)

## Fixed
- [101, 102: One failed read emptied the file with the only snapshot](101-102-read-errors.md)
- [103: A forgotten run wrote into the next run's directory](103-old-run-writes-into-a-new-directory.md)
- [104, 105, 311, 708: Snapshots that nobody needed filled the disk for good](104-105-311-708-snapshots-fill-the-disk.md)
- [106: A second machine emptied the files of a directory on NFS](106-one-directory-on-nfs.md)
- [107: A finished job whose only snapshot was damaged exited with 0, untrained](107-lost-result-exits-with-0.md)
- [108, 213: A command with `--dir` reached another directory's job](108-213-command-for-another-directory.md)
- [109: The copies on a dead disk still counted](109-copies-on-a-dead-disk.md)
- [110: A loop finished with a state that the job had left behind](110-finished-short-of-the-committed-steps.md)
- [201: One SlowDown failed the lookup of a whole snapshot](201-slow-down-starves-a-snapshot.md)
- [202, 203: Each copied object opened the old store anew](202-203-each-copy-opens-the-store.md)
- [204: Giving a store up destroyed the members' state](204-giving-up-a-store.md)
- [205: `resize`, `evict` and `stop` failed at once during a takeover](205-commands-during-a-takeover.md)
- [206: Without members, `status` vouched for a store that was gone](206-survives-without-members.md)
- [207: A leader whose clock was ahead deleted objects while they were written](207-clock-ahead-of-the-share.md)
- [208, 405: A coordinator took its address in the ledger for its own claim](208-405-address-taken-for-identity.md)
- [209: `export` and the coordinator never exited while a share hung](209-processes-that-a-hung-share-keeps-alive.md)
- [210: A store that was silent for a second was given up](210-short-outage-gives-a-store-up.md)
- [211: An evicted worker that was paused joined again](211-evicted-host-that-was-paused.md)
- [214: With all hosts gone, `export`, `stop` and `store` failed](214-commands-without-hosts.md)
- [301: An array in Fortran order came back in C order](301-strides-are-restored.md)
- [302: Of two entries that once shared memory, the first by name kept it](302-untied-entries.md)
- [303, 503: A change that every loop made got receipts, and could never be replayed](303-503-loop-changes-the-state.md)
- [304: A second submission of one name got the first one's sum](304-second-submission-gets-the-first-sum.md)
- [305: A worker was offered the last step without samples](305-last-step-without-samples.md)
- [306, 307: A busy log starved snapshots and learners, and filled the disk](306-307-busy-log.md)
- [308: One slow sample removed every worker that was dealt it](308-one-slow-sample.md)
- [309: A late member was removed although the job could not go on without it](309-needed-member-removed.md)
- [310: A transpose of a result stayed in the state, and changed under it](310-strided-view-of-a-result.md)
- [312: A worker that was late once never got back](312-once-late-never-back.md)
- [322: `flush` returned `True` for a state that was never loaded](322-flush-vouches-for-an-untrained-state.md)
- [323: A shell script was taken for the worker that it starts](323-worker-inside-a-script.md)
- [324: Workers that never joined made a successful run](324-workers-that-never-join.md)
- [325: A dead worker's children kept its shared memory](325-children-keep-shared-memory.md)
- [326: A full log pipe stopped the leader and the launcher](326-full-log-pipe.md)
- [327: One failed `exec` ended the host and its healthy workers](327-restart-that-cannot-be-executed.md)
- [328: With `ulimit -f`, `instep run` died of SIGXFSZ in silence](328-limit-on-the-size-of-files.md)
- [329: A command panicked after its change if its output was closed](329-command-whose-output-is-closed.md)
- [341: The array of a `step.buffer` pointed into the next try's memory](341-buffer-outlives-its-step.md)
- [342: An integer sum wrapped](342-integer-sum-wraps.md)
- [343: A masked array's mask was dropped](343-masked-arrays.md)
- [344: The mean of finite numbers was infinite](344-mean-of-large-floats.md)
- [345: A namedtuple or a Counter that `apply` had made came back as a tuple or a dict](345-classes-of-containers.md)
- [346: complex64 and float8 were exported as uint8, and the key `__metadata__` spoiled the file](346-export-of-unusual-arrays.md)
- [347: An export right after `instep stop` was of an old step](347-export-right-after-stop.md)
- [348: `batch=2**31` and `upcoming(2**31)` aborted the process](348-counts-that-abort.md)
- [349: The password in an `--etcd` URL was logged](349-password-in-an-etcd-url.md)
- [350: `advance` on a refused step ended every worker with a buffer that it had not submitted](350-unfilled-buffer-of-a-refused-step.md)
- [351: Two names with one 64-bit hash were summed](351-two-names-with-one-hash.md)
- [401: A host that can't be dialled was admitted and removed several times a second](401-host-that-cannot-be-dialled.md)
- [402: A sender kept a dead connection, and hosts were removed for it](402-connections-that-stay-dead.md)
- [403: A leader that was cut off from the store took 11 s to hand over](403-slow-handover.md)
- [404: A host never joined if a lookup was slow or a name's first address was dead](404-slow-lookup-or-dead-address.md)
- [406, 714: A host that could fetch nothing stopped every commit](406-714-spare-that-cannot-fetch.md)
- [408: Neither `status` nor the worker's error said that a host can't be reached](408-no-reason-for-a-closed-port.md)
- [409: A leader that heard one host of four kept its office](409-leader-that-hears-too-few.md)
- [410: A host that listed one coordinator twice broke every attempt](410-coordinator-listed-twice.md)
- [411: `status` and `export` believed a deposed leader](411-status-from-a-deposed-leader.md)
- [501: A restart hid the error for a loop that changed the state](501-restart-hides-a-usage-error.md)
- [502: A new job overwrote the checkpoint that `LOCAL_RANK` 0 had read](502-first-state-from-local-rank-zero.md)
- [504: One parameter got another's moments](504-moments-by-position.md)
- [505: A scheduler that `join` was not given began again after a restart](505-scheduler-not-saved.md)
- [506: The adapter raised an error in a committed step](506-step-that-cannot-be-applied.md)
- [507: The first evaluation with `torch_ema` was an error](507-torch-ema-refused.md)
- [508: A hand-written optimizer was saved only in part](508-optimizer-saved-in-part.md)
- [509: A GAN that froze only its generator was never refused](509-gan-that-freezes-its-generator.md)
- [510: A skipped step dropped a mask that the loop had set in it](510-buffer-in-a-skipped-step.md)
- [511: Two sound loops got a `UsageError`](511-sound-loops-refused.md)
- [512: `wire_dtype` dropped the imaginary part of a gradient](512-complex-gradients.md)
- [514: The 127th `join` of a process found no addresses](514-many-jobs-in-one-process.md)
- [601: Another user of the machine could operate a job that had no token](601-another-user-of-the-machine.md)
- [602: A refusal at one address ended every new host and every command](602-refusal-at-a-standbys-address.md)
- [603: A stranger's TLS handshakes slowed the job](603-handshakes-from-a-stranger.md)
- [604: An earlier build's `instep timeline` stopped the job](604-command-of-an-earlier-version.md)
- [605: Every user could read a job's temporary directory](605-temporary-directory.md)
- [606: Another user could fill the log through the workers' socket](606-log-filled-through-the-workers-socket.md)
- [607: A command or a host with two jobs' addresses acted on both](607-another-job-at-a-standbys-address.md)
- [608: `instep export` replaced a link or a pipe by a file](608-export-replaces-what-is-no-file.md)
- [609: `run#1` and `run#2` were one store](609-urls-that-name-one-place.md)
- [610: A move to the same store under another name was reported as done](610-move-onto-the-same-store.md)
- [611, second case: An empty or unknown `INSTEP_LOG` turned even errors off](611-empty-log-level.md)
- [611, case 1: An etcd URL after a space was never used](611-space-between-etcd-urls.md)
- [611, case 3: A token from a pipe was read twice](611-token-from-a-pipe.md)
- [701, 715: A sign of later steps was forgotten, and a stranger's pieces passed for one](701-715-later-pieces.md)
- [702: A lone member that had drifted was believed](702-lone-member-is-believed.md)
- [703, 711: After a `break`, a snapshot was saved on trust or not at all](703-711-snapshot-after-a-break.md)
- [704, 716: A host that was left alone committed with one copy](704-716-one-copy.md)
- [706: The last snapshot waited without end for a spare that was cut off](706-last-snapshot-waits-for-a-spare.md)
- [707: A full store had no room for the next fence](707-no-room-for-a-fence.md)
- [710: A slow download lost its hold after six snapshots](710-slow-download-starts-again.md)
- [713: A fence that gave only errors kept every new host from writing](713-fence-that-gives-errors.md)
- [801: A member that waited in `commit` was removed as late](801-commit-taken-for-lateness.md)
- [802: A flush waited for a snapshot that waited for the flush](802-flush-waits-for-its-own-snapshot.md)
- [901: A wrong clock stopped a job whose store was a bucket](901-wrong-clock-and-a-bucket.md)
- [902: `drill` and `check` gave wrong exit codes](902-exit-codes-of-a-drill.md)
- [903: A drill replaced the user's files, or deleted another drill's disks](903-drill-deletes-what-is-not-its-own.md)
- [A loop that sets its weight failed after a change of program](1001-weight-after-a-change-of-program.md)
- [Restarts hid the error for skipped steps](1002-restart-after-skipped-steps.md)
- [Workers with one more micro-batch were removed as stragglers](1101-one-more-micro-batch.md)
- [Results that were not finite stayed in the state](1102-non-finite-results-stay.md)
- [The new check of averaged gradients broke the replay of a released log](1102-released-log-replays-differently.md)
- [Full lines were taken for broken links](1104-full-lines.md)
- [Work on rank 0 removed every member in turn](1105-slow-rank-zero.md)
- [A bad sample was never named under a global batch](1106-bad-sample-under-a-global-batch.md)
- [Members without samples set the limit for those with samples](1108-idle-members-set-the-limit.md)
- [A loss in the last step split a micro-batch](1109-torn-micro-batch.md)
- [Hosts left with the last copies of kept steps](1201-hosts-leave-with-kept-steps.md)
- [A spare outlived a finished job](1202-spare-outlives-a-finished-job.md)
- [No standby took over between two loops](1203-no-takeover-between-two-loops.md)
- [A damaged kept step was listed without a warning](1204-damaged-kept-step-is-listed.md)
- [A host with a notice waited for a read of the whole store](1207-notice-waits-for-a-read-of-the-store.md)
- [A notice in the last step gave the exit code of a preemption](1208-notice-in-the-last-step.md)
- [A truncated put gets a receipt](1251-truncated-put.md)
- [A pause lowers the number of copies](1252-pause-lowers-the-copies.md)
- [Hosts take the last copies away and exit with 0](1253-last-copies-leave-with-exit-code-0.md)
- [An unreadable record passes for an older one](1254-unreadable-record.md)
- [A running host's deleted files count as copies](1255-deleted-files-count-as-copies.md)
- [Slow syncs never save a snapshot](1256-slow-syncs.md)
- [A slow store never passes its check](1257-slow-store-check.md)
- [Killed hosts' drafts fill the store](1258-drafts-of-killed-hosts.md)
- [A read error is called a loss](1259-read-error-is-called-a-loss.md)
- [A store that seemed unsuitable is never tried again](1260-unsuitable-store.md)
- [A look at the loader shifted every later batch](1301-look-at-the-loader.md)
- [DiLoCo lacked the plain loop's checks](1302-diloco-lacks-checks.md)
- [DiLoCo counted local steps that a replay had overwritten](1309-diloco-counts-lost-steps.md)
- [New settings were ignored after a checkpoint, or in a tensor](1311-settings-after-a-checkpoint.md)
- [Adopting settings moved the schedule](1313-adoption-moves-the-schedule.md)
- [Adopting settings took a step at the peak rate](1315-adoption-at-the-peak-rate.md)
- [Compiled blocks lost the model's extra state](1316-extra-state-of-compiled-blocks.md)
- [A running sum of the weights, or an average of one layer, began again](1317-running-sum-begins-again.md)
- [A restart mixed two stages' evaluations](1352-evaluations-of-two-stages.md)
- [A second sampler began in the middle of a pass](1353-second-sampler-begins-in-mid-pass.md)
- [A stale file of lengths hid new rows](1356-stale-lengths-hide-new-rows.md)
- [A split batch lost its class weights](1357-split-batch-loses-class-weights.md)
- [A restart forgot the last validation](1358-restart-forgets-the-last-validation.md)
- [Each worker decided alone which checkpoint is best (1401), and what it is called (1403)](1401-workers-disagree-on-checkpoints.md)
- [Callbacks' state was loaded in every step (1402, 1407)](1402-callback-state-is-loaded-in-every-step.md)
- [`sync_dist` was ignored at an epoch's end](1404-sync-dist-at-an-epochs-end.md)
- [A restart at an epoch's end never resumed](1405-epoch-end-without-batches.md)
- [A NumPy number in a callback's state ended the job](1406-callback-state-that-cannot-be-loaded.md)
- [A loss in an epoch's first step stopped the job](1408-thaw-in-a-repeated-step.md)
- [A joiner deleted metrics.csv](1409-joiner-deletes-the-metrics.md)
- [A batch of `None` ended the job](1410-batch-of-none.md)
- [Nobody saved the final model](1411-nobody-saves-the-final-model.md)
- [A Lightning fork overwrote the old job's checkpoints](1412-fork-overwrites-old-checkpoints.md)
- [A loader's own __iter__ was bypassed](1413-loaders-own-iter.md)
- [A shorter later epoch crashed every restart](1414-shorter-epoch.md)
- [A repeated save gave other files (1415, 1804)](1415-repeated-save-differs.md)
- [`save_checkpoint` returned before the file was there](1416-save-checkpoint-has-no-barrier.md)
- [`instep store --none` lost the oldest kept steps](1501-leaving-the-store-loses-kept-steps.md)
- [A finished job's hosts exited before its new store had the kept steps](1503-finished-job-leaves-kept-steps-behind.md)
- [A dry run did not name the kept steps that a move gave up](1505-dry-run-omits-kept-steps.md)
- [`--keep-last 0` freed nothing in a finished job](1506-keep-last-frees-nothing.md)
- [A restarted coordinator migrated the job while an old host was dialling](1507-restarted-coordinator-forgets-an-old-host.md)
- [`instep recover` ignored a restored backup's kept steps](1508-recover-ignores-kept-steps-of-a-backup.md)
- [A fork forgot the program's saved error](1509-fork-forgets-the-programs-error.md)
- [`export --weights` dropped an `_extra_state` in silence](1510-exported-weights-lack-extra-state.md)
- [The way out of a log that can't be replayed led nowhere](1511-attached-hosts-count-as-workers.md)
- [The leader emptied a restored store](1512-leader-empties-a-restored-store.md)
- [An export of what is left ignores kept steps](1513-allow-older-ignores-kept-steps.md)
- [An old disk with the only whole state was wiped when it came back](1514-old-disk-is-wiped.md)
- [`instep recover` overlooked a connected old disk](1515-recover-overlooks-an-old-disk.md)
- [The Trainer dies at its first log on a GPU](1601-trainer-crashes-at-its-first-log.md)
- [A loop that replays a CUDA graph trained nothing](1602-cuda-graph-trains-nothing.md)
- [A load guessed each tensor's device](1603-devices-were-guessed.md)
- [The Trainer's schedule moved on in skipped steps](1607-schedule-moves-in-skipped-steps.md)
- [An optimizer with flat gradients trained nothing](1608-flat-gradients.md)
- [With the manual's permissions, nothing is deleted on Azure](1701-azure-deletes-nothing.md)
- [An event that Azure schedules days ahead stops the job](1702-azure-event-days-ahead.md)
- [An expired token is kept](1703-expired-token.md)
- [Keys that are slow to renew are never renewed](1704-slow-renewal.md)
- [A host whose key file comes late never opens the store](1705-late-key-file.md)
- [Slurm's time limit ends the run](1706-slurm-time-limit.md)
- [A slow lookup keeps the bucket out of reach](1707-slow-lookup-of-the-bucket.md)
- [A sampler with its own generator changed its order at a restart](1801-sampler-with-its-own-generator.md)
- [The data set never saw the new epoch](1802-data-set-misses-the-new-epoch.md)
- [A paused writer destroyed the best checkpoint](1803-paused-writer-destroys-the-best-checkpoint.md)
- [Loader processes drew the same numbers on every host](1805-same-draws-on-every-host.md)
- [Hosts that listed their files in different orders trained rows twice or never](1806-files-in-another-order.md)
- [Token files were misread](1807-1810-1811-token-files.md)
- [An empty row group crashed the count](1808-empty-row-group.md)
- [A trainer that resumed with another `global_batch` ended too early or too late](1809-another-global-batch.md)
- [Packing loses short files](1812-packing-loses-short-files.md)
- [Another user exports the model](1901-another-user-exports-the-model.md)
- [A log of 0.2.0 is replayed by new rules](2001-old-log-replays-by-new-rules.md)
- [An accumulated minus infinity passes for a mask](2002-accumulator-passes-for-a-mask.md)
- [Values that were not finite passed for masks and records](2002-non-finite-values-that-passed.md)
- [A clipped gradient leaves its NaN in the state](2003-clipping-hides-a-nan.md)
- [Steps that only the workers skipped were never counted](2004-skips-that-only-workers-saw.md)
- [Steps that only workers skip are never counted](2004-skips-that-the-leader-never-counts.md)
- [NaN stays in a scalar or an unusual array](2005-nan-in-scalars-and-unusual-arrays.md)
- [A loader's processes share an open shard](2101-loader-processes-share-an-open-shard.md)
- [Master weights undo a DiLoCo job](2102-diloco-master-weights.md)
- [DiLoCo lacks the checks of gradients](2103-diloco-drops-gradients.md)
- [An adoption miscounted a schedule, or kept the wrong factor](2104-adoption-miscounts-and-rescales.md)
- [An adoption miscounts a scheduler's steps](2104-adoption-miscounts.md)
- [A repeated step gets changed items](2105-repeated-step-gets-changed-items.md)
- [DiLoCo undoes changes to parameters that no optimizer holds](2106-diloco-undoes-unoptimized-parameters.md)
- [DiLoCo fails on supported models](2107-diloco-fails-on-supported-models.md)
- [An unchanged file is said to have grown](2108-unchanged-file-has-grown.md)
- [DiLoCo detaches a nested scheduler](2109-diloco-detaches-a-nested-scheduler.md)
- [DiLoCo forgets what the loop has changed](2110-diloco-forgets-the-loops-changes.md)
- [An adopted constant rate is scaled](2111-adopted-constant-rate-is-scaled.md)
- [An adoption undoes the cuts of ReduceLROnPlateau](2112-adoption-undoes-a-plateaus-cuts.md)
- [Compiled blocks hid a module's numbers](2113-compiled-blocks-hide-numbers.md)
- [A DiLoCo job of 0.2.0 can't be replayed](2114-diloco-job-of-0-2-0.md)
- [DiLoCo tells on_apply of a local skip](2115-diloco-skipped-in-on-apply.md)
- [A NumPy position gives another item](2116-numpy-position-gives-another-item.md)
- [DiLoCo sums in a tensor's own type](2117-diloco-sums-in-the-own-type.md)
- [DiLoCo misnumbers steps after a break](2118-diloco-misnumbers-after-a-break.md)
- [A loader with a thread shifts batches](2119-loader-with-a-thread.md)
- [DiLoCo with flat gradients trains nothing](2120-diloco-with-flat-gradients.md)
- [With slow listings, `--keep-last 0` freed nothing](2201-slow-listings-free-nothing.md)
- [Slow listings free nothing under commits by snapshot](2201-slow-listings-never-free-anything.md)
- [`--keep-last 0` frees no disk in a finished job](2202-keep-last-0-frees-no-disk.md)
- [A move back to the old store lists a damaged kept step again](2203-move-back-lists-a-damaged-kept-step.md)
- [A move back vouches for a damaged kept step](2203-move-back-vouches-for-a-damaged-kept-step.md)
- [After a stop without hosts, export wrote an old step](2204-export-after-a-stop-without-hosts.md)
- [The export of a stopped job gives its first state](2204-export-of-a-stopped-job-gives-its-first-state.md)
- [A store that is given up leaves lost kept steps listed](2205-given-up-store-leaves-lost-kept-steps-listed.md)
- [Kept steps that the disks had trimmed are listed after a store is given up](2205-trimmed-kept-steps-are-listed.md)
- [A dry run hides the kept steps that a working store lacks](2207-dry-run-hides-kept-steps-that-a-working-store-lacks.md)
- [A repeated fork succeeded although its data was gone](2208-repeated-fork-checks-nothing.md)
- [A repeated fork vouches for lost data](2208-repeated-fork-vouches-for-lost-data.md)
- [A sampler that shuffles in place had another order after a restart](2301-sampler-that-shuffles-in-place.md)
- [A batch was split under a masked mean and under SimCLR's loss](2302-split-batch-with-a-masked-or-simclr-loss.md)
- [A restart repeated what an epoch's first hook does to a buffer](2303-restart-repeats-the-epochs-first-hook.md)
- [A fork of a job of 0.2.0 deleted that job's checkpoint](2304-fork-of-a-released-job-deletes-its-checkpoint.md)
- [A restart forgot a checkpoint that was saved by time](2305-restart-forgets-a-checkpoint-by-time.md)
- [With an override of `_save`, every worker saved the model in turn](2306-every-worker-saves-the-model-in-turn.md)
- [After a restart, a callback's evaluation reached no other callback](2307-callbacks-evaluation-reaches-no-reporter.md)
- [`evaluation_loop` returned no predictions](2308-evaluation-loop-has-no-predictions.md)
- [With sequential sampling, the Trainer's data set was never told the epoch](2309-data-set-is-never-told-the-epoch.md)
- [A job that was made longer deleted its best checkpoint](2310-longer-job-deletes-its-best-checkpoint.md)
- [The first epoch's order was drawn before its hooks](2312-first-epoch-is-drawn-before-its-hooks.md)
- [An outage is blamed on sound samples](2401-outage-is-blamed-on-samples.md)
- [An earlier sampler begins a pass in every step](2404-earlier-sampler-begins-a-pass-in-every-step.md)
- [A second look at an item opens its shard again](2405-second-look-reopens-the-shard.md)
- [A slow sample is taken for work of rank 0](2406-slow-sample-is-taken-for-work-of-rank-zero.md)
- [A generator over objects with `args` fails](2407-generator-over-objects-with-args.md)
- [A common prompt hides another order](2408-common-prompt-hides-another-order.md)
- [A move succeeds although the store has only half of a kept slice](2503-truncated-kept-step-passes-a-move.md)
- [Overflows in two layers of a flat gradient stay in the state](2601-overflows-in-two-layers.md)
- [A cleared record is taken for a ruined model](2602-cleared-record-is-taken-for-ruin.md)
- [Tiny weights lose small numbers](2603-tiny-weights-lose-small-numbers.md)
- [The trainers crashed on a buffer in `local`](2701-trainers-crash-on-local-buffers.md)
- [A batch was split under SigLIP's loss, and under a mean times its size](2702-split-batch-with-a-pairwise-loss.md)
- [NumPy's draws in a step followed the worker](2703-numpy-draws-in-a-step.md)
- [A coordinator's restart in a move leaves the job waiting for hosts that are gone](2801-restart-in-a-move-needs-the-hosts.md)
- [The Slurm script requeues a job that was stopped](2802-slurm-requeues-a-stopped-job.md)
- [A split batch lost its class weights if the model returned the loss](2901-split-batch-behind-ddp.md)
- [A sampler that keeps state ran an epoch ahead](2902-sampler-runs-an-epoch-ahead.md)
- [A kill at an epoch's end lost that epoch's log](2903-kill-loses-an-epochs-log.md)
- [The preview of the first epoch drew from a shared generator](2904-preview-draws-from-a-shared-generator.md)
- [Restarts lift the stop of a job without a store](3001-restart-lifts-a-stop-without-a-store.md)
- [A kill makes a job of skipped steps succeed](3002-kill-makes-a-job-of-skipped-steps-succeed.md)
- [A coordinator without the store stays ever longer](3003-coordinator-without-the-store-stays-ever-longer.md)
- [A batch is split under hard negatives, or a mean over classes](3101-split-batch-with-hard-negatives-or-dice.md)
- [`sampler.index` names other items after a turn](3104-index-after-a-turn.md)
- [A hook draws other numbers on each worker](3105-hooks-draw-otherwise-on-each-worker.md)
- [A notice to one worker finishes the job](3106-notice-to-one-worker-finishes-the-job.md)
- [`static_graph` crashes the first backward pass](3107-static-graph-crashes.md)
- [A writer that wakes up still calls `on_save`](3108-woken-writer-calls-on-save.md)
- [A lost host keeps the Slurm script from requeueing](3201-slurm-lost-host-hides-a-notice.md)
- [The Slurm script's timer lifts a stop](3202-slurm-timer-lifts-a-stop.md)
- [A dry run upgrades a job for good](3203-dry-run-upgrades-a-job.md)
- [A dry run makes a backup the newest](3204-dry-run-makes-a-backup-the-newest.md)
- [A restart mixes up the checkpoints of two callbacks](3205-restart-mixes-up-two-checkpoints.md)
- [A fork deletes the old job's checkpoint in a subfolder](3206-fork-deletes-a-checkpoint-in-a-subfolder.md)
- [A job can't move on from a store that is too small](3207-move-on-from-a-store-that-is-too-small.md)
- [An export through the leader misses a restored backup](3208-export-by-the-leader-misses-a-backup.md)
- [A running mean by `copy_` is not saved](3302-running-mean-by-copy-is-not-saved.md)
- [A change to a weight is undone in silence](3303-change-to-a-weight-is-undone-in-silence.md)
- [`start_step` reorders a job that exists](3304-start-step-reorders-a-job-that-exists.md)
- [A lower loss scale is undone](3305-lower-loss-scale-is-undone.md)
- [NaN stays in a bias beside a flat array](3307-nan-stays-in-a-bias-beside-a-flat-array.md)
- [A kept step whose snapshot was resumed is never repaired](3401-resumed-kept-step-is-not-repaired.md)
- [A paused host is forgotten too soon](3402-3403-3404-silent-host-is-forgotten.md)
- [A notice during a pause leaves one copy](3404-notice-during-a-pause-leaves-one-copy.md)
- [Frozen output layer leaves workers idle](3501-frozen-output-layer-leaves-workers-idle.md)
- [A fork's callback overwrites the old checkpoint](3502-forks-callback-overwrites-the-old-checkpoint.md)
- [Upgraded job is taken for a fork](3503-upgraded-job-is-taken-for-a-fork.md)
- [Persistent loader is empty in hooks](3504-persistent-loader-is-empty-in-hooks.md)
- [Reduce in a hook excuses a hung worker](3508-reduce-in-a-hook-excuses-a-hung-worker.md)
- [Slim checkpoints are never rotated](3510-slim-checkpoints-are-never-rotated.md)
- [Resigned writer logs for ever](3511-resigned-writer-logs-for-ever.md)
- [Stand in repeats a callback's update](3512-stand-in-repeats-a-callbacks-update.md)
- [A takeover makes the other idle members time out](3602-takeover-makes-idle-members-time-out.md)
- [A fork's output folder does not exist](3702-forks-output-folder-does-not-exist.md)
- [A fork of a step of 0.2.0 overwrote and rotated the old job's checkpoints](3710-fork-of-a-released-jobs-last-step.md)
- [`survives` ignores the quorum](3801-survives-ignores-the-quorum.md)
- [`flush` vouches for a drifted state](3803-flush-vouches-for-a-drifted-state.md)
- [A notice before the first load was taken for a wrong program](3901-notice-before-the-state-is-loaded.md)
- [The parts of a split batch are padded otherwise than the whole](3902-split-batch-is-padded-otherwise.md)
- [A new job took an earlier experiment's best metric](3903-new-job-takes-an-old-best-metric.md)
- [A batch without labels hid its whole step's loss](3904-batch-without-labels-zeroes-the-logged-loss.md)
- [A trainer ignored a sampler over `instep.data`](3907-sampler-over-shards-is-ignored.md)
- [Rank one in a world of one](3908-rank-one-in-a-world-of-one.md)
- [The writer deleted the row of a validation before `fit`](3909-writer-deletes-the-validation-before-fit.md)
- [A callback that restores the model's mode was refused](3910-callback-that-restores-the-mode-is-refused.md)
- [The sanity check overwrote the best model](3911-sanity-check-overwrites-the-best-model.md)
- [Nobody has rank zero in `on_fit_start`](3912-nobody-has-rank-zero-in-on-fit-start.md)
- [A new writer begins its callbacks again](3913-new-writer-begins-its-callbacks-again.md)
- [A split batch halves a logged count](3914-split-batch-halves-a-logged-count.md)
- [A stop without members is never reported](4001-stop-without-members-is-never-reported.md)
- [A Slurm requeue lifts a stop while the workers start](4002-slurm-requeue-lifts-a-stop-while-workers-start.md)
- [A stop below the minimum ends no worker](4003-stop-below-the-minimum-before-step-1.md)
- [Status dates an old commit to just now](4004-status-dates-an-old-commit-to-just-now.md)
- [A repeated fork vouches for another history](4005-repeated-fork-vouches-for-another-history.md)
- [The move of a stopped job names no reason](4006-move-of-a-stopped-job-names-no-reason.md)
- [A restart after a move lifts a stop](4007-restart-after-a-move-lifts-a-stop.md)
- [Restarts of the leader lift a stop](4008-restarts-of-the-leader-lift-a-stop.md)
- [Hosts took kept steps away during a move to a store](4009-kept-steps-leave-during-a-move.md)
- [A recovered fork forgets its skipped samples](4011-recovered-fork-forgets-its-skips.md)
- [A lost last step is listed as kept](4012-lost-last-step-is-listed-as-kept.md)
- [A Slurm job ends in an outage at its start](4013-slurm-job-ends-in-an-outage-at-its-start.md)
- [One SlowDown fails an export](4014-one-slow-down-fails-an-export.md)
- [A stop during a move to no store](4015-stop-during-a-move-to-no-store.md)
- [Hosts took the state away during a move to a store](4101-hosts-take-the-state-away-in-a-move.md)
- [A recovered fork forgets inherited skips](4102-recovered-fork-forgets-inherited-skips.md)
- [A repeated fork vouches for a job that began again](4103-repeated-fork-vouches-for-a-job-that-began-again.md)
- [A stopped new job was called finished](4104-stopped-new-job-is-called-finished.md)
- [Commands fail after a stopped job's restart](4105-commands-fail-after-a-stopped-jobs-restart.md)
- [A standby beside a waiting leader lifted a stop](4106-standby-beside-a-waiting-leader-lifts-a-stop.md)
- [A snapshot with a transposed tensor in extra state could not be loaded](4121-transposed-extra-state-cannot-be-loaded.md)
- [A slice in extra state locked a job of 0.2.0 out](4122-slice-in-extra-state-locks-an-old-job-out.md)
- [A callback on one worker stopped a resume](4128-callback-on-one-worker-stops-a-resume.md)
- [`on_apply` was refused for reading the model's options](4129-reading-the-models-options-is-refused.md)
- [The Trainer read and set the model's mode itself](4141-trainer-set-the-mode-itself.md)
- [The Trainer shuffled every index of `Shards`](4143-trainer-shuffled-every-index.md)
- [The sanity check had no rank zero](4144-sanity-check-has-no-rank-zero.md)
- [A fork's subfolder turned a link into a folder](4145-fork-turned-a-link-into-a-folder.md)
- [A notice left a stale link to the last checkpoint](4147-notice-leaves-a-stale-link-to-the-last-checkpoint.md)
- [A notice overwrote a checkpoint](4148-notice-overwrites-a-checkpoint.md)
- [An endless sampler is drawn to its end](4151-endless-sampler-is-drawn-to-its-end.md)
- [Slurm's script hangs at a signal](4190-slurm-script-hangs-at-a-signal.md)
- [A finished move is never reported](4201-finished-move-is-never-reported.md)
- [A sound fork is refused after a lost store](4202-sound-fork-is-refused-after-a-lost-store.md)
- [A stall of etcd beside a waiting leader lifts a stop](4203-etcd-stall-beside-a-waiting-leader-lifts-a-stop.md)
- [A fork's subfolder turned a link into a file](4227-forks-subfolder-turns-a-link-into-a-file.md)
- [An upgrade changed the items of a long sampler](4228-upgrade-changes-the-items-of-a-long-sampler.md)
- [A compiled optimizer leaves committed steps that can't be replayed](5202-compiled-optimizer-cannot-be-replayed.md)
- [The hint for a router's counter led nowhere](5203-hint-for-a-routers-counter.md)
- [A larger batch repeats rows](5301-larger-batch-repeats-rows.md)
- [A version on trial won mismatches, ended every host, and passed with NaN](6101-6102-7002-a-version-on-trial-has-a-vote.md)
- [A group rounded a mean of integers down twice](6103-integer-mean-rounded-twice.md)
- [The log of the loss lacked its end](6104-6208-log-of-the-loss-lacks-its-end.md)
- [Views of shards came back as copies](6301-views-of-shards-become-copies.md)
- [`join` gave every process the first one's masks and rank](6302-processes-begin-differently.md)
- [A loop switched the wrapper of DDP on again](6304-wrapper-of-ddp-comes-back-on.md)
- [A load put every moment on the first mesh](6307-moments-on-another-mesh.md)
- [An unsaved average of whole tensors was not refused in a sharded job](6308-whole-average-of-shards.md)
- [A pass whose gradients FSDP held back was taken for a GAN's](6309-held-gradients-look-like-a-gan.md)
- [Two checks misread a GPU's gradients](6501-checks-that-misread-a-gpus-gradients.md)
- [The state was hashed before the device had written it](6503-state-is-hashed-before-the-device-has-written-it.md)
- [A joiner with many workers fell silent in its first step](6601-joiner-falls-silent-in-its-first-step.md)
- [A thin line and ordinary preemptions stopped the job](6602-thin-line-and-preemptions-stop-the-job.md)
- [A stale host trained other data beside the job's, or ended the healthy hosts](6702-stale-host-trains-other-data.md)
- [conda's Python could not import instep](6704-python-of-conda-cannot-import-instep.md)
- [A set lost its place when it went into a mix](6708-set-loses-its-place-in-a-mix.md)
- [The loaders of a killed worker stayed for ever](6709-loaders-of-a-killed-worker-stay-for-ever.md)
- [A short outage of the data's bucket ended every host](6803-6710-short-outage-of-the-bucket-ends-every-host.md)
- [A token file that was replaced was read in silence](6805-replaced-token-file-is-read-in-silence.md)
- [A mix's weights were ignored under a trainer or a shuffle](6808-mix-ignores-its-weights.md)
- [A sampler that began late over a large set overflowed](6810-late-sampler-overflows.md)
- [A sampler began in mid-pass after a checkpoint, or after steps without one](6811-sampler-begins-in-mid-pass.md)
- [A batch that was fetched ahead kept its own host's batch sizes](6813-fetched-batch-keeps-its-sizes.md)
- [A restart forgot what `on_step_begin` had asked for](6814-restart-forgets-a-callbacks-request.md)
- [A stranger could end a host through its rendezvous](6901-stranger-ends-a-host-through-its-rendezvous.md)
- [Another user could read a new store, and a host's name could forge lines](6902-6903-new-files-are-open-and-names-forge-lines.md)
- [Workers that left took the only copy of agreed steps along, and others outstayed their notices](7001-leavers-give-up-the-last-copy.md)
- [A drifted member's share entered an evaluation](7003-drifted-member-enters-an-evaluation.md)
- [`instep keep` and a dry run vouched for data that they had not read](7004-commands-vouch-for-unread-data.md)
- [The last sound snapshot was deleted before its successor had been read](7005-last-sound-snapshot-is-deleted-unread.md)
- [Damage that a leader had read was forgotten if the ledger never had it](7008-damage-that-was-read-is-forgotten.md)
- [Hosts with the last copies left a move with exit code 0](7011-last-copies-leave-a-move-with-exit-code-0.md)
- [A takeover gave up the steps that had overtaken a kept one](7012-takeover-gives-up-steps-behind-a-kept-one.md)
- [A lost writer took a logged rate along](7013-lost-writer-takes-a-logged-rate-along.md)
- [One process of a sharded group ended every host](7101-one-process-ends-every-host.md)
- [A group counted each item of an evaluation once for each process, or hung](7102-evaluation-counts-items-twice.md)
- [A worker that hung in an evaluation or a load was never ended](7104-hang-in-an-evaluation.md)
- [Workers with a stale program confirmed each other's hash](7201-stale-hosts-confirm-each-other.md)
- [An evaluation that was tried again joined the others' next one](7204-retried-evaluation-joins-the-next-one.md)
- [A host that froze a layer shrank its gradient for all](7301-host-that-freezes-a-layer-shrinks-its-gradient.md)
- [Other rows passed for the job's](7302-other-rows-pass-for-the-jobs.md)
- [A trainer's hooks in the optimizer's step spoiled the log](7303-trainers-hooks-spoil-the-log.md)
- [A reader for each micro-batch ended the survivors of a smaller fleet](7305-reader-for-each-lane-ends-a-smaller-fleet.md)
- [DiLoCo's hosts trained with different inner rates](7306-diloco-hosts-train-with-different-rates.md)
- [A loss undid what a trainer's hook had written to a buffer through `.data`](7308-loss-undoes-a-write-through-data.md)
- [`on_apply` let a skipped step's NaN into the state](7309-on-apply-lets-a-nan-in.md)
- [A schedule by epochs that a Lightning job gained began at epoch 0](7312-added-schedule-begins-at-epoch-0.md)
- [Logging the gradient's norm tied a job of `instep.torch.AdamW` to its processor](7313-observed-gradient-is-clipped-otherwise.md)
- [A trainer's own `backward` was divided by the number of workers](7314-own-backward-is-divided-by-the-workers.md)
- [A Trainer's own mean loss was summed over the old ranks](7315-mean-loss-is-summed-over-the-ranks.md)
- [The old program outlived `instep stop`](7401-old-program-outlives-a-stop.md)
- [Leaving a store for none ended the hosts whose disks were small caches](7402-leaving-a-store-ends-every-host.md)
- [After a failed move, the job's advice gave up steps that the old store had](7403-failed-move-gives-up-a-whole-store.md)
- [After a restore, the log of the loss kept the lost history](7405-log-of-the-loss-keeps-a-lost-history.md)
- [The first step after an upgrade lost a set's place](7501-upgrade-loses-a-sets-place.md)
- [A shuffled mix was missed beside other data, and stranded a saved job](7502-shuffled-mix-beside-other-data.md)
- [A `break` between local steps counted as a shuffle](7503-break-in-diloco-counts-as-a-shuffle.md)
- [A loop's first step could give it the wrong data](7507-first-step-gives-a-wrong-default.md)
- [A trainer's changed clipping was ignored, or spoilt the log](7602-changed-clipping-is-ignored.md)
- [A rollout never ended if the new worker got no samples](7701-rollout-never-tries-an-idle-worker.md)
- [A lone member's log filled the store](7703-lone-members-log-fills-the-store.md)
- [Two versions added up their evaluations](7705-two-versions-add-up-their-evaluations.md)
- [A worker that knew of its drift evaluated its own state](7706-drifted-worker-evaluates-its-own-state.md)
- [After a stop, one stale host outvotes the required version](7710-one-stale-host-outvotes-a-restart.md)
- [An old ledger erased steps from the log of the loss](7801-old-ledger-erased-the-log-of-the-loss.md)
- [A group in a rootless container could not meet](7802-group-in-a-container-could-not-meet.md)
- [A word in a path ended the wait for a bucket](7803-word-in-a-path-ended-the-wait-for-a-bucket.md)
- [A group did not meet after one process had made a group of one](7805-group-did-not-meet-after-a-group-of-one.md)
- [A new batch parted inputs from their targets](7901-new-batch-parts-inputs-from-targets.md)
- [A job from a checkpoint lost the places of a mix's sets](7902-start-step-loses-a-mixs-places.md)
- [A mix repeated a set that 0.3.0 had left](7903-mix-repeats-a-set-that-the-release-had-left.md)
- [Whether a set waited depended on where a restart fell](7904-restart-after-a-samplers-turn-moves-its-set.md)
- [Parquet sets of one shape shared a place](7905-parquet-sets-of-one-shape-share-a-place.md)
- [A bad item at a restart counted as a shuffle](7909-bad-item-at-a-restart-counts-as-a-shuffle.md)
- [A Trainer's worker aborted as it exited](abort-at-a-trainers-exit.md)
- [A PyTorch worker that kept its iterator aborted at its exit](abort-at-exit-with-a-kept-iterator.md)
- [Accelerate's scheduler moved on in skipped steps](accelerates-scheduler-in-skipped-steps.md)
- [A store that a job adopted was not tested for conditional puts](adopted-store-is-not-tested.md)
- [A host advertised an address on which it did not listen](advertised-address-that-nobody-serves.md)
- [An agent kept a descriptor for every worker that had ever attached](agent-keeps-attached-workers.md)
- [An agent's memory grew by 9 MiB an hour](agent-keeps-freed-memory.md)
- [An agreed step is given up although a new host has it](agreed-step-on-an-unnamed-host.md)
- [An average that holds the model was refused if that had BatchNorm](average-that-holds-the-model.md)
- [A new job whose state is no container counted as one of 0.2.0](bare-state-counts-as-released.md)
- [A test took a new first state for a wrong one](blackout-before-the-first-commit.md)
- [A loop that put borrowed weights back by assignment was refused](borrowed-weights-assigned-back.md)
- [A `break` from a sampler's steps went unnoticed under a progress bar](break-from-a-samplers-steps.md)
- [A buffer of integers was given fractions, and stayed as it was](buffer-is-cast-in-apply.md)
- [A change between `join` and the first step was undone](change-before-the-first-step.md)
- [A restart with another learning rate or schedule was ignored](changed-settings-are-ignored.md)
- [A loop's change after the last step got into the last snapshot](changed-snapshot-of-removed-members.md)
- [A request to check the state refused a step that was then committed](check-refuses-an-ended-step.md)
- [The check of the promises restarted a refused program, and demanded steps](check-restarts-a-refused-program.md)
- [A loop clipped each worker's own gradient without the promised error](clipping-that-is-not-seen.md)
- [After a restart on sound disks, commits waited for a whole new snapshot](commits-wait-after-a-restart.md)
- [Common forms of Muon, Shampoo and Sophia were refused](common-optimizers-are-refused.md)
- [A load parted a constant of the program from the state, or wrote into it](constant-array-in-several-places.md)
- [A constant list in an object of an optimizer's state gives another hash after a load](constant-in-an-optimizers-object.md)
- [A new leader missed that a result was contested](contest-missed-by-a-new-leader.md)
- [An optimizer's deep copies of the parameters were not saved](copied-parameters-in-an-optimizer.md)
- [A run destroyed any copy of its directory that was made of hard links](copy-made-of-hard-links.md)
- [A host said that it had copied a piece although its disk had other bytes for it](copy-trusts-other-bytes.md)
- [An optimizer's counter was not saved if its name began like one of PyTorch's](counter-under-pytorchs-names.md)
- [Known damage in the store was forgotten at a takeover](damage-forgotten-at-a-takeover.md)
- [A deletion that was under way removed a record of the job whose share had just been mounted](deletion-follows-a-new-mount.md)
- [A departing host of a resumed job is held while snapshots repeat](departing-host-of-a-resumed-job.md)
- [DiLoCo missed a loop's average, and master weights in NumPy](diloco-average-and-numpy-masters.md)
- [A directory store deleted more slowly than a large job wrote](directory-deletes-on-one-thread.md)
- [A sole survivor can't tell a drift from a change by its loop](drift-taken-for-a-change.md)
- [A survivor's drift becomes the job's state if the others die before they apply that step](drift-that-nobody-else-has-hashed.md)
- [A reserve of a drifted state became the job's state](drifted-reserve.md)
- [A drill reported a hang if the machine's clock was set during it](drill-and-a-clock-step.md)
- [A drill destroyed etcd's quorum](drill-destroys-etcds-quorum.md)
- [A healthy member replayed for lost hashers, and the drill failed the run](drill-fails-for-a-replay-of-lost-hashers.md)
- [A drill's record lacked the epochs of its last second or two](drill-misses-its-last-epochs.md)
- [A drill missed removals, and took Ctrl-C for a broken promise](drill-misses-removals.md)
- [A drill said "passed" although its job hung or a process fell over at the end](drill-passes-too-easily-at-its-end.md)
- [A dry run of `instep recover --dir` undid a resize](dry-run-undoes-a-resize.md)
- [A dry run of `instep store` said that the data in an emptied bucket could be reached](dry-run-vouches-for-an-emptied-store.md)
- [A duration in a hand-written optimizer was hashed](duration-in-an-optimizer.md)
- [A worker finishes with an entry that its loop has replaced after the last step](entry-replaced-after-the-last-step.md)
- [A link to etcd stayed dead for 20 s after a cut had healed](etcd-link-dialled-during-a-cut.md)
- [An evicted host exited as if its job had finished](evicted-host-exits-with-0.md)
- [An evicted host stayed in the job, if one of its workers was still starting](evicted-host-stays.md)
- [An evicted member that had drifted in the last step ended as "finished"](evicted-member-finishes-unchecked.md)
- [The last members saved no snapshot when they were evicted](evicted-members-save-no-snapshot.md)
- [An export said nothing of a later snapshot whose records were lost](export-beside-a-later-snapshot.md)
- [`instep export --join` said that a job had no committed state](export-during-a-new-term.md)
- [`instep export` ran out of descriptors](export-runs-out-of-descriptors.md)
- [An exported `model.safetensors` gave `from_pretrained` random weights](export-that-loads-as-random-weights.md)
- [Five seeds of the sweeps failed](failing-seeds.md)
- [The fence after an accepted loss kept a step too many](fence-keeps-a-step-too-many.md)
- [`instep.data` misread some files in silence](files-misread-as-tokens.md)
- [A finished job saved no snapshot in its new store](finished-job-moves-without-its-snapshot.md)
- [`status` never called a job finished if its other members vanished as it ended](finished-job-with-vanished-members.md)
- [A loop that ends one step short of a killed job finishes without a snapshot](finished-one-step-short.md)
- [In the first step of 4,096 workers the leader had no time for anything else](first-step-of-thousands-takes-the-leaders-core.md)
- [`instep store` succeeded before a first store had the kept steps](first-store-lacks-kept-steps.md)
- [A resumed job went on from a first value that `apply` changes in place](first-value-changed-in-place.md)
- [A fleet had no store unless it was given one](fleet-without-a-store-by-default.md)
- [A floating-point sum that fits its type could overflow midway](float-sum-overflows-midway.md)
- [A flush without a log waits 10 s for a lost hasher](flush-waits-for-a-lost-hasher.md)
- [A fork in the old job's folder overwrote and deleted its checkpoints](fork-in-the-old-jobs-folder.md)
- [A fork was written into another job's folder](fork-into-the-other-kind-of-place.md)
- [A full store that was down for a few seconds was given up](full-store-and-a-short-outage.md)
- [The garbage of an earlier join let other data in](garbage-counts-as-made.md)
- [On one machine, workers waited a minute for one that was waiting for their snapshot](gathering-waits-for-a-commit.md)
- [Steps that draw from Python's or NumPy's global generator can't be replayed](global-random-numbers.md)
- [A leader that was cut off from the store during a listing never handed over](handover-during-a-listing.md)
- [The last hosts left before their handover was done, or stayed for a dead host](handover-ends-early.md)
- [A step that was given up took the only hash of the last result along](hash-given-up-with-a-step.md)
- [A job that had lost its initial state rejected every new one](hash-of-a-lost-initial-state.md)
- [A host was removed when its delegate was lost just after its own link had healed](healed-link-and-a-lost-delegate.md)
- [A hook could give the optimizer more parameters without an error](hook-adds-a-group.md)
- [A hook that gave one buffer another's tensor left the new value in both](hook-hands-a-buffer-on.md)
- [A repeated hook that set a buffer to `None` raised a `TypeError`](hook-sets-a-buffer-to-none.md)
- [A host exited if it started while every sync failed](host-exits-while-syncs-fail.md)
- [A leaving host was held for a handover that could not happen](host-held-for-a-hopeless-handover.md)
- [A host with notice stayed another 10 s for each new leader](host-with-notice-stays-for-each-leader.md)
- [Hosts lingered for a damaged store once for each leader](hosts-linger-once-for-each-leader.md)
- [Without a store, hosts that were lost after the loop took the model along](hosts-lost-during-the-evaluation.md)
- [An idle member timed out before it could take over](idle-member-times-out-before-it-takes-over.md)
- [After a store was given up, a step was committed on top of a log that no disk had](inherited-log-counts-as-copied.md)
- [A job was created in a store that had lost another job's commit records and not its data](init-beside-a-jobs-data.md)
- [`instep init` was refused for ever because of a store that the coordinator didn't have](init-judged-by-another-store.md)
- [One Ctrl-C during a replay made `instep recover` offer to give up sound steps](interrupted-replay.md)
- [Without a log, a joiner asked too late for a lost shard](joiner-behind-short-steps.md)
- [A restarted worker froze a layer again that the job had thawed](joiner-freezes-again.md)
- [Under `--save-every`, a joiner kept memory that it no longer needed](joiner-keeps-memory-without-a-log.md)
- [A joiner can stay out while the store is short of room](joiner-stays-out-at-the-real-size.md)
- [Each PyTorch joiner stalled the job for 16 steps](joiner-walks-the-heap.md)
- [A resumed stream of JSON read the used part of its open shard again](json-stream-is-read-again.md)
- [K7: A finished job's result hung on one commit record](k7-one-record-names-the-last-snapshot.md)
- [K16: A member that could never get the last step kept the job from repairing its log](k16-member-that-is-one-step-behind.md)
- [K19: A sample that makes every worker give its step up doesn't end the job](k19-sample-that-every-worker-gives-up.md)
- [K21: `instep recover` offers a step on which `apply` raises, if workers are not restarted](k21-unreplayable-step-without-restarts.md)
- [K25: A snapshot that had been deleted took the place of a sound one](k25-deleted-snapshot-is-adopted.md)
- [K27: The oracle reported a wrong answer when two leaders carried out one `instep recover`](k27-one-command-two-leaders.md)
- [K28: A leader fenced another job's store whose records were all damaged](k28-store-without-a-readable-record.md)
- [K29, K30, K32: Three broken promises after several faults around a takeover](k29-k30-k32-takeovers.md)
- [K31, K34, K37: Seeds that had not been traced](k31-k34-k37-seeds-that-were-not-traced.md)
- [K33: Workers load the state again without need, after a takeover](k33-needless-reloads.md)
- [K35: Without a store, an export fails if the job logs six times the state while it reads](k35-export-holds-the-log.md)
- [K36: A worker with notice waited for its whole timeout after `advance`](k36-notice-after-advance.md)
- [The scrub of kept steps can chase new ones, and not come back to the old](kept-scrub-chases-new-steps.md)
- [A step that is due to be kept is missed](kept-step-is-missed.md)
- [During a move, status blamed the store for a kept step that was on absent hosts](kept-step-of-a-move-is-on-absent-hosts.md)
- [After two ledgers, a job waited for ever for steps that its host had dropped, and named no command](kept-steps-that-a-rival-has-committed.md)
- [Status leaves kept steps out for a second after their holder has returned](kept-steps-unlisted-after-their-holder-returns.md)
- [The manual's etcd was open to the network](ks1-open-etcd.md)
- [A token that can be guessed is accepted](ks3-guessable-token.md)
- [The Kubernetes recipe ended a sound job at its 21st failed pod](kubernetes-counts-every-failure.md)
- [`compute()` in `training_step` lacked the other workers' batches](kw9-compute-in-training-step.md)
- [L13: A damaged newest record was passed over although it had receipts](l13-damaged-newest-record.md)
- [A large disk hid that the small ones beside it were filling](large-disk-hides-small-ones.md)
- [The last host left while another was still fetching the only copy of the state from it](last-host-leaves-during-a-copy.md)
- [The hosts of a finished job waited 40 s, and nothing said why](last-hosts-wait-for-a-silent-one.md)
- [The last members left with every copy, although their replacements' hosts were connected](last-members-leave-with-every-copy.md)
- [After a job's end, a damaged snapshot and a lost log were not repaired in the store](last-snapshot-damaged-by-the-store.md)
- [Hosts exited with 0 although the store had lost the last snapshot](last-snapshot-lost-by-the-store.md)
- [The last agreed steps are lost when every worker fails](last-steps-of-departing-hosts.md)
- [A member that hashed a result in the others' place was removed as late](late-for-hashing-in-the-others-place.md)
- [A stopped job stayed stopped when it was started again](late-pulse-keeps-a-stop.md)
- [A tensor that `apply` had added was restored on the CPU](late-tensors-on-an-accelerator.md)
- [A program that a stop had taken past its loop trained in its next one](later-loop-after-a-resume.md)
- [The leader changed whenever all hosts were lost, and a second standby deposed the first](leader-changes-when-all-hosts-are-lost.md)
- [The least `--disk` that is accepted fills up](least-disk-holds-two-old-snapshots.md)
- [A worker that has left its loop is asked to check a later step, and is never released](leaver-is-asked-about-a-later-step.md)
- [A job waited for a witness that was there](leaving-host-is-no-witness-again.md)
- [Lightning counted all workers' batches, and DDP counts one rank's](lightning-counts-all-workers-batches.md)
- [A Lightning job's export gave `from_pretrained` random weights](lightning-export-has-the-modules-names.md)
- [What Lightning's hooks around a batch logged was one worker's](lightning-hooks-log-one-worker.md)
- [Under Lightning, `torchmetrics` saw one worker's batches](lightning-metrics-of-one-worker.md)
- [A list that an optimizer keeps both in a group and in an attribute became two lists](list-shared-with-a-group.md)
- [The log was two steps longer than the documents say](log-keeps-two-more-steps.md)
- [The log is lost after a healthy survivor has dropped its state in order to replay it](log-lost-during-a-replay.md)
- [Steps were committed again although the store's log showed that it had lost their records](log-of-lost-records.md)
- [The log filled a tight disk between two snapshots](log-outruns-the-free-space.md)
- [A version that drifts outvotes a lone old member](lone-old-member-is-outvoted.md)
- [A job of one worker replays twice after its ledger has gone back](lone-replay-of-a-forgotten-epoch.md)
- [A snapshot was given up while a worker was still copying it](long-copy-gives-a-snapshot-up.md)
- [The test of a long log never had one, and ran out of time](long-log-test-never-had-a-long-log.md)
- [A Lightning job that was made longer forgot its best checkpoint](longer-lightning-job-forgets-its-best-checkpoint.md)
- [The status of a full store advised accepting a loss while transfers were moving](loss-advised-while-bytes-move.md)
- [`instep recover` reported no loss if its leader restarted just after carrying it out](loss-that-is-not-reported.md)
- [A mean over tokens was weighted by samples](mean-over-tokens.md)
- [A member that can fetch no copy has every snapshot given up](member-that-fetches-no-copy.md)
- [Links that were just mended count against the healthy hosts](mended-links-count-against-healthy-hosts.md)
- [The adapter misread an optimizer's source](misread-optimizer-source.md)
- [On a busy machine, a host that had missed the job's end failed with `DataLost`](missed-end-on-a-busy-machine.md)
- [The tracebacks of two workers were mixed until neither could be read](mixed-tracebacks.md)
- [Mixes that the job misjudged](mixes-that-the-job-misjudged.md)
- [`save_model` replaced a PEFT model's README.md](model-card-is-replaced.md)
- [`instep store` succeeded although a kept step had stayed behind](move-leaves-a-kept-step-behind.md)
- [`instep store` reported a move that differed only by having no options as done](move-that-drops-the-options.md)
- [A move waits without end for a store that keeps no put of a kept slice](move-waits-for-a-store-that-keeps-no-put.md)
- [A host beside the coordinator advertised loopback](name-that-is-loopback.md)
- [Trouble with name servers broke up a fleet whose hosts knew each other](names-that-were-forgotten.md)
- [NaN stayed in a bias of one element](nan-in-a-bias-of-one-element.md)
- [A run after a killed fork began a new job](new-job-in-an-unfinished-fork.md)
- [A new version that drifts outvotes the old members](new-version-outvotes-the-old.md)
- [A newcomer is removed while its name is slow to look up](newcomer-and-slow-lookups.md)
- [A healthy newcomer was removed for the time that it hashes a large state](newcomer-late-for-its-hashes.md)
- [The job hung on the step that admitted a host which can fetch no copy](newcomer-that-fetches-no-copy.md)
- [No alert fired when every host was gone](no-alert-without-hosts.md)
- [A spare's snapshot did not survive a restart of its host](no-reserve-after-a-lone-member.md)
- [The last host saved no reserve after a restart of the leader, or if it was a spare with a notice](no-reserve-after-a-restart-or-a-notice.md)
- [The last host of a wave saved no reserve in four cases](no-reserve-in-four-cases.md)
- [Every user got into a job that ran as "nobody" in a user namespace](nobody-in-a-user-namespace.md)
- [A notice killed a healthy worker in a long step](notice-kills-a-healthy-worker.md)
- [A notice to every process crashed the loop](notice-to-every-process.md)
- [A snapshot of an older step displaced the reserve](older-snapshot-displaces-the-reserve.md)
- [An older state replaced the reserve while its host was away](older-state-replaces-the-reserve.md)
- [One file that could not be deleted kept all later ones in a directory store](one-file-stops-all-deletions.md)
- [With one name for all coordinators, hosts and commands stayed with the wrong one](one-name-and-a-deposed-leader.md)
- [One worker's NaN made the job skip every step, and finish](one-worker-sends-nan.md)
- [One wrong replay is counted as two drifts](one-wrong-replay-counts-twice.md)
- [An only copy stayed on a host that had had its notice](only-copy-on-a-host-with-a-notice.md)
- [The job's only state was dropped because it was ahead of an old or empty ledger](only-state-ahead-of-an-old-ledger.md)
- [The open seeds of the long sweeps](open-seeds-of-the-long-sweeps.md)
- [Two waits in recovery that the sweep of overtaken steps found](open-seeds-of-the-overtaking-sweep.md)
- [A buffer that an optimizer or its hook changed was put back](optimizer-hook-changes-a-buffer.md)
- [A job could not be resumed if its optimizer's load cleared a cache](optimizer-resets-a-cache-in-its-load.md)
- [An optimizer's state in global containers was not saved](optimizer-state-in-globals.md)
- [The oracle took the report of a lost copy for a new commit](oracle-takes-a-lost-copy-for-a-commit.md)
- [An `OrderedDict` in the state lost its order in a load](order-of-an-ordered-dict.md)
- [Overload made a wide job redial, remove hosts and change its leader](overload-feeds-itself.md)
- [A kept step that was unsaved when 0.2.0 was killed is not kept](overtaken-step-of-0-2-0-is-not-kept.md)
- [The padding of an array's elements was hashed and saved](padding-in-an-array.md)
- [A parameter that moved to other memory was taken for a changed one](parameter-that-moves.md)
- [Agreed steps were given up because a removed host woke just before the one that had them](paused-hosts-wake-in-the-wrong-order.md)
- [Members that were paused dropped the only copy of the state](paused-members-drop-the-only-state.md)
- [A paused spare holds up the last snapshot once the members have died](paused-spare-and-no-members.md)
- [A spare that was paused after its loop held up every try at the last snapshot](paused-spare-holds-up-the-last-snapshot.md)
- [The agents' polling kept a starved job from starting](polling-starves-a-starved-machine.md)
- [A prepared scheduler moved in a skipped step, beside one that should](prepared-scheduler-beside-another.md)
- [A program that ran anew left its loader behind, or did not find its script](program-that-runs-anew.md)
- [Steps that pruned in `on_apply` could not be replayed](pruning-cannot-be-replayed.md)
- [A load replaced a read-only array, and left the program's own behind](read-only-array-is-replaced.md)
- [A survivor that was removed and admitted again replays a result that a spare could confirm](readmitted-survivor-gets-no-second-opinion.md)
- [At the least `--memory`, a host could exceed it](real-size-exceeds-its-memory.md)
- [`instep recover` could take more than 20 s to answer after a lost ledger](recover-after-a-lost-ledger-is-slow.md)
- [`instep recover` gave up the only history of which anything was left](recover-drops-the-only-history.md)
- [`instep recover` passes over the reserve for a state that is only in memory](recover-passes-over-the-reserve.md)
- [`instep recover` made the reserve useless while a worker had the only other state](recover-voids-the-reserve.md)
- [`instep recover` waited for starting hosts after they had had ten seconds](recover-waits-twice-for-hosts.md)
- [A step that was done again thawed a second layer](refused-attempt-keeps-its-thaw.md)
- [A healthy host reloaded because it alone had heard of a step](released-step-on-a-late-host.md)
- [A member loaded its state again for a check that it had already passed](reload-for-a-check-that-was-done.md)
- [A member that had just been removed saved no reserve](removed-member-saves-no-reserve.md)
- [A host that replaced its link to the leader was removed as gone](replaced-link-taken-for-an-exit.md)
- [A learner dropped a replay that nothing had contradicted](replay-dropped-before-its-hash.md)
- [A spare's wrong replay was saved although a lost survivor's hash contradicted it](replay-that-was-not-reported.md)
- [A rescue snapshot that is no longer needed blocks a kept step](rescue-snapshot-blocks-a-kept-step.md)
- [The last host left with the only state, although new hosts were there to take a copy](reserve-ends-the-stay.md)
- [A reserve did not count after 128 takeovers](reserve-from-a-forgotten-term.md)
- [A lone host's reserve was lost with the ledger, or never saved](reserve-lost-with-the-ledger.md)
- [A reserve was of no use once the job had dropped its hash](reserve-whose-hash-was-dropped.md)
- [As root, a job filled the disk of its directory store](reserved-blocks-count-as-room.md)
- [One `resize` undid another that had named only the other limit](resize-undoes-another.md)
- [A restart hides the error for a GAN that doesn't freeze](restart-hides-the-error-for-a-gan.md)
- [Members that return after the sole survivor is lost drop their right states](returning-members-drop-their-state.md)
- [A step got its receipt in a new store that lacked the earlier steps](rivals-step-crosses-a-move.md)
- [Samplers with different arguments were accepted](samplers-differ.md)
- [Data of an earlier version could have been misread](saved-format-3.md)
- [A scheduler that was made after `join` was not saved, and got no error](scheduler-made-after-join.md)
- [A scheduler whose wrapper saved only a part of it was resumed wrongly](scheduler-saved-in-part.md)
- [The search for averages crashed other threads](search-crashes-another-thread.md)
- [A learner never got a state while a spare on its host followed the job](second-learner-never-asks.md)
- [A job that had skipped nearly every step finished when it was run again](second-run-excuses-skipped-steps.md)
- [A slow joiner's second try was forgotten while it loaded](second-try-forgotten-during-a-load.md)
- [Two autograd threads shared one bucket without a lock](sender-without-a-lock.md)
- [A resume is refused if data sets are read only between steps](sets-that-are-read-only-between-steps.md)
- [A sharded job never saves its first snapshot](sharded-processes-lay-the-state-out-differently.md)
- [A dict or a list in two places of the state was not restored as one, or not as two](shared-dicts-and-lists.md)
- [A load parted a list that an optimizer's entry held in two places](shared-list-in-an-optimizers-entry.md)
- [A coordinator crawled if the name of etcd was slow to look up](slow-lookup-of-etcd.md)
- [A message that took over 1.5 s to arrive was taken for silence](slow-message-taken-for-silence.md)
- [A store whose syncs take 5.5 s committed nothing](slow-syncs-in-a-store.md)
- [Without a store, a new snapshot waits for a holder that has lost power](snapshot-waits-for-a-silent-holder.md)
- [A repair waits for ever if one member flushes after the membership has changed](snapshot-waits-for-a-step-that-waits-for-a-flush.md)
- [A second snapshot of a step had a later step's cursor](snapshot-with-a-later-cursor.md)
- [A spare that was left alone dropped the only state, because it had not hashed it lately](spare-drops-an-unchecked-state.md)
- [A spare that was left as the only member saved no reserve](spare-left-as-the-only-member.md)
- [A spare that is one step behind leaves without saving the only state](spare-one-step-behind-saves-nothing.md)
- [A spare saved no reserve, since the job had not kept the hash of its state](spare-whose-hash-was-not-kept.md)
- [A batch was split under BatchNorm and under a fused loss](split-batch-with-batch-norm-or-a-fused-loss.md)
- [A worker with another `global_batch` took a job over during an evaluation](stale-batch-during-an-evaluation.md)
- [A save left the shards of an earlier one](stale-shards-stay-after-a-save.md)
- [A counter behind `globals()` was not seen](state-behind-globals.md)
- [A counter that `apply` kept beside the state gave a wrong model](state-hidden-in-apply.md)
- [`instep status` gave the samples of a step that was not yet committed](status-samples-of-an-uncommitted-step.md)
- [`instep status` vouched for a store in which a learner had found damage](status-vouches-for-a-damaged-store.md)
- [A stopped job was called finished](stopped-job-is-called-finished.md)
- [`instep store` failed although a finished job on one machine had moved](store-command-misses-the-exit.md)
- [`instep store --accept-data-loss` returned before the new store had a snapshot](store-command-returns-too-early.md)
- [`instep store` vouched for a store that had just been lost](store-command-trusts-an-old-listing.md)
- [Paused members dropped the only state if the store came back from an outage without its objects](store-returns-empty-during-a-pause.md)
- [A store that deletes more slowly than the job writes grows without bound, and nothing says so](store-that-deletes-slowly.md)
- [Members that could never get the last step held up the only one that had it](stranded-members-hold-up-the-repair.md)
- [A drifted survivor was believed although the other hosts came back before its state was committed](survivor-believed-although-the-hosts-return.md)
- [A takeover delayed commits by snapshot by two further snapshots' time](takeover-delays-commits-by-snapshot.md)
- [A tensor as the rate, a checkpoint and new settings](tensor-rate-after-a-checkpoint.md)
- [A tensor that a step had made lost its class, and a late parametrization made a job unloadable](tensor-subclasses-and-parametrizations.md)
- [A restart undid a thaw between two loops, if the program skips finished epochs](thaw-between-loops-is-undone.md)
- [Tied or disputed members drop their states although the saved data is lost](tied-members-drop-their-states.md)
- [`instep timeline` fails after a takeover](timeline-after-a-takeover.md)
- [A job below `--min-workers` doesn't name the command that ends its wait](too-few-workers-and-no-command.md)
- [Three wrong PyTorch loops look like sound ones](torch-loops-that-look-sound.md)
- [An ended job that leaves its store named no wait](unnamed-wait-for-hosts.md)
- [A sample that crashed every worker was never named](unreadable-sample.md)
- [A validation inside an accumulation came a step late](validation-inside-an-accumulation.md)
- [A wake-up was taken for bytes](wake-up-taken-for-bytes.md)
- [Weights that FSDP had gathered ahead outlived their step](weights-gathered-ahead.md)
- [A loop's change was taken for a drift, and undone in silence](whole-hash-taken-after-the-change.md)
- [A withdrawn request to keep a step stays in the commit record](withdrawn-request-to-keep-stays.md)
- [An optimizer from Accelerate skipped committed steps](wrapped-optimizer-skips-steps.md)
