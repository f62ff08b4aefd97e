# Bugs

One file for each bug that has been found since `17b4704`: how it showed, its cause, the fix, its test and its cost. A number is that of a scenario in
[tests/attacks](../../tests/attacks). K and a number is a finding of the earlier reviews, and L and a number is one of [the limits](../../docs/promises.md#the-limits).
[docs/limitations.md](../../docs/limitations.md) ranks what is still open.

## Open, or partly fixed
- [A Trainer's worker aborted as it exited](abort-at-a-trainers-exit.md)
- [A sum turns on code for several ranks](4223-sum-turns-on-code-for-several-ranks.md)
- [A sum of shares is no mean](4224-sum-of-shares-is-no-mean.md)
- [A wrapped training step refuses a callback](4225-wrapped-training-step-refuses-a-callback.md)
- [A finished move is never reported](4201-finished-move-is-never-reported.md)
- [A sound fork is refused after a lost store](4202-sound-fork-is-refused-after-a-lost-store.md)
- [A stall of etcd beside a waiting leader lifts a stop](4203-etcd-stall-beside-a-waiting-leader-lifts-a-stop.md)
- [An evaluation undoes a setting in a layer's config](4244-evaluation-undoes-a-setting-in-a-config.md)
- [An upgrade refuses a padded sampler](4246-upgrade-refuses-a-padded-sampler.md)
- [Options under another name stop a resume](4247-options-by-another-name-stop-a-resume.md)
- [A stopped job needs disks that it has let go](4107-stopped-job-needs-disks-that-were-let-go.md)
- [One process of a test run died, and nobody knows why](crash-of-a-test-process.md)
- [A slow link carries copies if the other links are starved](copies-on-a-starved-slow-link.md)
- [Damage that nobody has read outlasts the hosts](damage-that-the-scrub-has-not-reached.md)
- [A store that is slow to answer](slow-first-byte.md)
- [A trainer's worker that comes after an early stop waits for others](joiner-after-an-early-stop.md)
- [A joiner can stay out while the store is short of room](joiner-stays-out-at-the-real-size.md)
- [On starved machines, a wide fleet sometimes removes a healthy host](starved-host-removed-from-a-wide-fleet.md)
- [710: A slow download lost its hold after six snapshots](710-slow-download-starts-again.md)
- [407: The healthy hosts were removed in turn, and the faulty one stayed](407-healthy-hosts-removed-for-a-faulty-one.md)
- [Accelerate's `gather` gathers nothing](accelerates-gather.md)
- [Saving a step's change to a module's extra state lost steps, and was undone](saving-a-steps-extra-state-is-undone.md)
- [4123: A tuple in place of an equal list broke the log](4123-tuple-for-a-list-breaks-the-log.md)
- [4124: A skipped step left NaN in extra state](4124-skipped-step-leaves-nan-in-extra-state.md)
- [4125: One lost worker had a counter in extra state refused](4125-one-loss-refuses-a-counter-in-extra-state.md)
- [4126: A job of 0.2.0 resumes with a stale dict in its model](4126-old-job-parts-a-shared-dict.md)
- [4127: A load parted one tensor in two items of extra state](4127-load-parts-one-tensor-in-two-items.md)
- [4130: A layer's number in its parent's extra state is refused](4130-a-layers-number-in-extra-state-is-refused.md)
- [4131: An iterator in a module with extra state crashed a step](4131-iterator-in-a-module-with-extra-state-crashes.md)
- [4132: A permuted tensor in extra state broke the log](4132-permuted-extra-state-breaks-the-log.md)
- [The parts of a split batch are padded otherwise than the whole](3902-split-batch-is-padded-otherwise.md)
- [A mode that Lightning's `on_train_start` sets is refused](3905-train-mode-from-a-first-hook-is-refused.md)
- [Some of Lightning's calls did not cover all workers](collectives-that-the-trainers-lack.md)
- [A joiner misses a hook's update](3507-joiner-misses-a-hooks-update.md)
- [A sum after a test counts each sample twice](3701-sum-after-a-test-counts-each-sample-twice.md)
- [Rank one in a world of one](3908-rank-one-in-a-world-of-one.md)
- [The sanity check overwrote the best model](3911-sanity-check-overwrites-the-best-model.md)
- [A validation before `fit` overwrites the best model](4149-validation-before-fit-overwrites-the-best-model.md)
- [The sanity check had no rank zero](4144-sanity-check-has-no-rank-zero.md)
- [A sum divided by `world_size` was no mean](4150-sum-by-world-size-is-no-mean.md)
- [A new writer began its callbacks again](3913-new-writer-begins-its-callbacks-again.md)
- [`all_gather` lacked the dimension of ranks](3915-all-gather-lacks-the-dimension-of-ranks.md)
- [An endless sampler is drawn to its end](4151-endless-sampler-is-drawn-to-its-end.md)
- [A split batch halves a logged count](3914-split-batch-halves-a-logged-count.md)
- [A drift hid a loop's change](change-hidden-by-a-drift.md)
- [A finished job saved no snapshot in its new store](finished-job-moves-without-its-snapshot.md)
- [The log takes the room of the next snapshot under an unknown quota](quota-that-barely-holds-two-snapshots.md)
- [A member that hung at the end of the loop held all others for their whole `timeout`](member-that-hangs-at-the-end.md)
- [`instep store` moved a job into a store that another job was using](move-into-another-jobs-store.md)
- [A move to a store that the hosts can't reach may take two commands to correct](move-out-of-the-hosts-reach.md)
- [Without a store, a job stands still on a sole member that no other host reaches](sole-member-that-nobody-reaches.md)
- [A store that deletes more slowly than the job writes grows without bound, and nothing says so](store-that-deletes-slowly.md)

## What is left is a limit of the promises, or of the checks on a program
- [321: A hung worker kept `instep run` alive for ever](321-hung-worker-keeps-its-host.md)
- [513: The initial state of a failed first run replaced that of the mended program](513-failed-first-attempt-is-kept.md)
- [705, 709, 712: A job had no end but `until`, and the end of any loop counted as one](705-709-712-the-end-of-a-job.md)
- [An average of the weights outside the state began again on every restart](average-outside-the-state.md)
- [A change to the state is dropped without an error if every worker is killed just after it](change-just-before-a-kill.md)
- [A host that is cut off stays after its notice, although its reserve is saved](cut-off-host-stays-after-its-notice.md)
- [A survivor's drift becomes the job's state if the others die before they apply that step](drift-that-nobody-else-has-hashed.md)
- [A step that a worker was told is given up gets a receipt](given-up-before-the-fence-is-synced.md)
- [A healthy survivor reloads if the other members are lost before they have hashed a step's result](healthy-lone-survivor-reloads.md)
- [A hung member kept its host beyond 25 s of a notice](hung-member-outstays-a-notice.md)
- [K20: Progress that can't be seen is taken for none](k20-progress-that-is-not-seen.md)
- [K23: Steps that a minority committed are committed again after the ledger is restored](k23-minority-and-a-restored-ledger.md)
- [L11: A step that an absent host has refused is committed](l11-refused-step-and-a-lost-fence.md)
- [L16: A replay of the very last step is not checked](l16-result-of-the-last-step.md)
- [L3, L7, L8: Without a store, a restored or copied ledger lets steps be committed twice](l3-l7-l8-minority-and-another-ledger.md)
- [L5, L9, L10, L12, L15: Steps are lost when everything that knew of them is restored or gone](l5-l9-l10-l12-l15-no-evidence-is-left.md)
- [L6, K26: A ledger from before the first host began the job again](l6-ledger-from-before-the-first-host.md)
- [A lone host that was killed while it waited for a second lost the job](lone-host-is-killed-while-it-waits.md)
- [A coordinator with a stale `--store` gave up the job's working store](stale-store-flag-gives-up-the-store.md)

## Fixed
- [4121: A snapshot with a transposed tensor in extra state could not be loaded](4121-transposed-extra-state-cannot-be-loaded.md)
- [4122: A slice in extra state locked a job of 0.2.0 out](4122-slice-in-extra-state-locks-an-old-job-out.md)
- [4129: `on_apply` was refused for reading the model's options](4129-reading-the-models-options-is-refused.md)
- [4133: An evaluation undid what a step had set in a layer](4133-evaluation-undoes-a-steps-setting.md)
- [A prepared scheduler moved in a skipped step, beside one that should](prepared-scheduler-beside-another.md)
- [A notice before the first load was taken for a wrong program](3901-notice-before-the-state-is-loaded.md)
- [4009: Hosts took kept steps away during a move to a store](4009-kept-steps-leave-during-a-move.md)
- [3404: A notice during a pause leaves one copy](3404-notice-during-a-pause-leaves-one-copy.md)
- [An ended job that leaves its store named no wait](unnamed-wait-for-hosts.md)
- [The fence after an accepted loss kept a step too many](fence-keeps-a-step-too-many.md)
- [Two waits in recovery that the sweep of overtaken steps found](open-seeds-of-the-overtaking-sweep.md)
- [An agreed step is given up although a new host has it](agreed-step-on-an-unnamed-host.md)
- [Steps were committed again although the store's log showed that it had lost their records](log-of-lost-records.md)
- [At the least `--memory`, a host could exceed it](real-size-exceeds-its-memory.md)
- [A takeover delayed commits by snapshot by two further snapshots' time](takeover-delays-commits-by-snapshot.md)
- [A sampler that keeps state ran an epoch ahead](2902-sampler-runs-an-epoch-ahead.md)
- [A kill at an epoch's end lost that epoch's log](2903-kill-loses-an-epochs-log.md)
- [The preview of the first epoch drew from a shared generator](2904-preview-draws-from-a-shared-generator.md)
- [A batch is split under hard negatives, or a mean over classes](3101-split-batch-with-hard-negatives-or-dice.md)
- [A sum of equal values is not summed](3102-sum-of-equal-values.md)
- [An idle member ends the meeting](3703-idle-member-ends-the-meeting.md)
- [The writer deleted the row of a validation before `fit`](3909-writer-deletes-the-validation-before-fit.md)
- [Lightning's `reduce` and `broadcast` differed from DDP's](reduce-and-broadcast-differ-from-ddps.md)
- [A hook draws other numbers on each worker](3105-hooks-draw-otherwise-on-each-worker.md)
- [A notice to one worker finishes the job](3106-notice-to-one-worker-finishes-the-job.md)
- [A writer that wakes up still calls `on_save`](3108-woken-writer-calls-on-save.md)
- [A restart mixes up the checkpoints of two callbacks](3205-restart-mixes-up-two-checkpoints.md)
- [A fork deletes the old job's checkpoint in a subfolder](3206-fork-deletes-a-checkpoint-in-a-subfolder.md)
- [A fork in the old job's folder overwrote and deleted its checkpoints](fork-in-the-old-jobs-folder.md)
- [A fork of a step of 0.2.0 overwrote and rotated the old job's checkpoints](3710-fork-of-a-released-jobs-last-step.md)
- [A fork's output folder does not exist](3702-forks-output-folder-does-not-exist.md)
- [A callback that restores the model's mode was refused](3910-callback-that-restores-the-mode-is-refused.md)
- [The Trainer read and set the model's mode itself](4141-trainer-set-the-mode-itself.md)
- [An upgrade changed the items of a long sampler](4228-upgrade-changes-the-items-of-a-long-sampler.md)
- [A fork's subfolder turned a link into a file](4227-forks-subfolder-turns-a-link-into-a-file.md)
- [The Trainer shuffled every index of `Shards`](4143-trainer-shuffled-every-index.md)
- [A fork's subfolder turned a link into a folder](4145-fork-turned-a-link-into-a-folder.md)
- [An upgrade changed a trainer's order of `Shards`](4146-upgrade-changed-the-order-of-shards.md)
- [A new job took an earlier experiment's best metric](3903-new-job-takes-an-old-best-metric.md)
- [A batch without labels hid its whole step's loss](3904-batch-without-labels-zeroes-the-logged-loss.md)
- [A notice left a stale last.ckpt](3906-notice-leaves-a-stale-last-checkpoint.md)
- [A notice left a stale link to the last checkpoint](4147-notice-leaves-a-stale-link-to-the-last-checkpoint.md)
- [A notice overwrote a checkpoint](4148-notice-overwrites-a-checkpoint.md)
- [A callback on one worker stopped a resume](4128-callback-on-one-worker-stops-a-resume.md)
- [A trainer ignored a sampler over `instep.data`](3907-sampler-over-shards-is-ignored.md)
- [`save_model` replaced a PEFT model's README.md](model-card-is-replaced.md)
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
- [713: A fence that gave only errors kept every new host from writing](713-fence-that-gives-errors.md)
- [801: A member that waited in `commit` was removed as late](801-commit-taken-for-lateness.md)
- [802: A flush waited for a snapshot that waited for the flush](802-flush-waits-for-its-own-snapshot.md)
- [901: A wrong clock stopped a job whose store was a bucket](901-wrong-clock-and-a-bucket.md)
- [902: `drill` and `check` gave wrong exit codes](902-exit-codes-of-a-drill.md)
- [903: A drill replaced the user's files, or deleted another drill's disks](903-drill-deletes-what-is-not-its-own.md)
- [A PyTorch worker that kept its iterator aborted at its exit](abort-at-exit-with-a-kept-iterator.md)
- [A store that a job adopted was not tested for conditional puts](adopted-store-is-not-tested.md)
- [A host advertised an address on which it did not listen](advertised-address-that-nobody-serves.md)
- [A loop that put borrowed weights back by assignment was refused](borrowed-weights-assigned-back.md)
- [A `break` from a sampler's steps went unnoticed under a progress bar](break-from-a-samplers-steps.md)
- [A buffer of integers was given fractions, and stayed as it was](buffer-is-cast-in-apply.md)
- [A change between `join` and the first step was undone](change-before-the-first-step.md)
- [A restart with another learning rate or schedule was ignored](changed-settings-are-ignored.md)
- [A request to check the state refused a step that was then committed](check-refuses-an-ended-step.md)
- [The check of the promises restarted a refused program, and demanded steps](check-restarts-a-refused-program.md)
- [A loop clipped each worker's own gradient without the promised error](clipping-that-is-not-seen.md)
- [After a restart on sound disks, commits waited for a whole new snapshot](commits-wait-after-a-restart.md)
- [Common forms of Muon, Shampoo and Sophia were refused](common-optimizers-are-refused.md)
- [A load parted a constant of the program from the state, or wrote into it](constant-array-in-several-places.md)
- [A constant list in an object of an optimizer's state gives another hash after a load](constant-in-an-optimizers-object.md)
- [A new leader missed that a result was contested](contest-missed-by-a-new-leader.md)
- [An optimizer's deep copies of the parameters were not saved](copied-parameters-in-an-optimizer.md)
- [A host said that it had copied a piece although its disk had other bytes for it](copy-trusts-other-bytes.md)
- [An optimizer's counter was not saved if its name began like one of PyTorch's](counter-under-pytorchs-names.md)
- [Known damage in the store was forgotten at a takeover](damage-forgotten-at-a-takeover.md)
- [A deletion that was under way removed a record of the job whose share had just been mounted](deletion-follows-a-new-mount.md)
- [A reserve of a drifted state became the job's state](drifted-reserve.md)
- [A drill reported a hang if the machine's clock was set during it](drill-and-a-clock-step.md)
- [A drill's record lacked the epochs of its last second or two](drill-misses-its-last-epochs.md)
- [A drill missed removals, and took Ctrl-C for a broken promise](drill-misses-removals.md)
- [A drill said "passed" although its job hung or a process fell over at the end](drill-passes-too-easily-at-its-end.md)
- [A dry run of `instep recover --dir` undid a resize](dry-run-undoes-a-resize.md)
- [A dry run of `instep store` said that the data in an emptied bucket could be reached](dry-run-vouches-for-an-emptied-store.md)
- [A duration in a hand-written optimizer was hashed](duration-in-an-optimizer.md)
- [A worker finishes with an entry that its loop has replaced after the last step](entry-replaced-after-the-last-step.md)
- [A link to etcd stayed dead for 20 s after a cut had healed](etcd-link-dialled-during-a-cut.md)
- [An evicted host stayed in the job, if one of its workers was still starting](evicted-host-stays.md)
- [An evicted member that had drifted in the last step ended as "finished"](evicted-member-finishes-unchecked.md)
- [The last members saved no snapshot when they were evicted](evicted-members-save-no-snapshot.md)
- [`instep export --join` said that a job had no committed state](export-during-a-new-term.md)
- [`instep export` ran out of descriptors](export-runs-out-of-descriptors.md)
- [An exported `model.safetensors` gave `from_pretrained` random weights](export-that-loads-as-random-weights.md)
- [Five seeds of the sweeps failed](failing-seeds.md)
- [`status` never called a job finished if its other members vanished as it ended](finished-job-with-vanished-members.md)
- [A loop that ends one step short of a killed job finishes without a snapshot](finished-one-step-short.md)
- [A resumed job went on from a first value that `apply` changes in place](first-value-changed-in-place.md)
- [A fleet had no store unless it was given one](fleet-without-a-store-by-default.md)
- [A floating-point sum that fits its type could overflow midway](float-sum-overflows-midway.md)
- [A full store that was down for a few seconds was given up](full-store-and-a-short-outage.md)
- [On one machine, workers waited a minute for one that was waiting for their snapshot](gathering-waits-for-a-commit.md)
- [Steps that draw from Python's or NumPy's global generator can't be replayed](global-random-numbers.md)
- [A leader that was cut off from the store during a listing never handed over](handover-during-a-listing.md)
- [The last hosts left before their handover was done, or stayed for a dead host](handover-ends-early.md)
- [A job that had lost its initial state rejected every new one](hash-of-a-lost-initial-state.md)
- [A hook could give the optimizer more parameters without an error](hook-adds-a-group.md)
- [A hook that gave one buffer another's tensor left the new value in both](hook-hands-a-buffer-on.md)
- [A leaving host was held for a handover that could not happen](host-held-for-a-hopeless-handover.md)
- [Hosts lingered for a damaged store once for each leader](hosts-linger-once-for-each-leader.md)
- [The hosts of a finished job waited 40 s, and nothing said why](last-hosts-wait-for-a-silent-one.md)
- [A job waited for a witness that was there](leaving-host-is-no-witness-again.md)
- [A job of one worker replays twice after its ledger has gone back](lone-replay-of-a-forgotten-epoch.md)
- [A host with notice stayed another 10 s for each new leader](host-with-notice-stays-for-each-leader.md)
- [Without a store, hosts that were lost after the loop took the model along](hosts-lost-during-the-evaluation.md)
- [After a store was given up, a step was committed on top of a log that no disk had](inherited-log-counts-as-copied.md)
- [A job was created in a store that had lost another job's commit records and not its data](init-beside-a-jobs-data.md)
- [One Ctrl-C during a replay made `instep recover` offer to give up sound steps](interrupted-replay.md)
- [A restarted worker froze a layer again that the job had thawed](joiner-freezes-again.md)
- [Each PyTorch joiner stalled the job for 16 steps](joiner-walks-the-heap.md)
- [K16: A member that could never get the last step kept the job from repairing its log](k16-member-that-is-one-step-behind.md)
- [K19: A sample that makes every worker give its step up doesn't end the job](k19-sample-that-every-worker-gives-up.md)
- [K21: `instep recover` offers a step on which `apply` raises, if workers are not restarted](k21-unreplayable-step-without-restarts.md)
- [K25: A snapshot that had been deleted took the place of a sound one](k25-deleted-snapshot-is-adopted.md)
- [K27: The oracle reported a wrong answer when two leaders carried out one `instep recover`](k27-one-command-two-leaders.md)
- [K28: A leader fenced another job's store whose records were all damaged](k28-store-without-a-readable-record.md)
- [K29, K30, K32: Three broken promises after several faults around a takeover](k29-k30-k32-takeovers.md)
- [K31, K34, K37: Seeds that had not been traced](k31-k34-k37-seeds-that-were-not-traced.md)
- [K33: Workers load the state again without need, after a takeover](k33-needless-reloads.md)
- [A loop's change after the last step got into the last snapshot](changed-snapshot-of-removed-members.md)
- [A healthy host reloaded because it alone had heard of a step](released-step-on-a-late-host.md)
- [K35: Without a store, an export fails if the job logs six times the state while it reads](k35-export-holds-the-log.md)
- [K36: A worker with notice waited for its whole timeout after `advance`](k36-notice-after-advance.md)
- [K7: A finished job's result hung on one commit record](k7-one-record-names-the-last-snapshot.md)
- [After two ledgers, a job waited for ever for steps that its host had dropped, and named no command](kept-steps-that-a-rival-has-committed.md)
- [L13: A damaged newest record was passed over although it had receipts](l13-damaged-newest-record.md)
- [A large disk hid that the small ones beside it were filling](large-disk-hides-small-ones.md)
- [The last host left while another was still fetching the only copy of the state from it](last-host-leaves-during-a-copy.md)
- [The last members left with every copy, although their replacements' hosts were connected](last-members-leave-with-every-copy.md)
- [After a job's end, a damaged snapshot and a lost log were not repaired in the store](last-snapshot-damaged-by-the-store.md)
- [Hosts exited with 0 although the store had lost the last snapshot](last-snapshot-lost-by-the-store.md)
- [A sole survivor can't tell a drift from a change by its loop](drift-taken-for-a-change.md)
- [A member that hashed a result in the others' place was removed as late](late-for-hashing-in-the-others-place.md)
- [A tensor that `apply` had added was restored on the CPU](late-tensors-on-an-accelerator.md)
- [A worker that has left its loop is asked to check a later step, and is never released](leaver-is-asked-about-a-later-step.md)
- [A list that an optimizer keeps both in a group and in an attribute became two lists](list-shared-with-a-group.md)
- [The log was two steps longer than the documents say](log-keeps-two-more-steps.md)
- [The log is lost after a healthy survivor has dropped its state in order to replay it](log-lost-during-a-replay.md)
- [The log filled a tight disk between two snapshots](log-outruns-the-free-space.md)
- [A snapshot was given up while a worker was still copying it](long-copy-gives-a-snapshot-up.md)
- [The status of a full store advised accepting a loss while transfers were moving](loss-advised-while-bytes-move.md)
- [`instep recover` reported no loss if its leader restarted just after carrying it out](loss-that-is-not-reported.md)
- [A mean over tokens was weighted by samples](mean-over-tokens.md)
- [A member that can fetch no copy has every snapshot given up](member-that-fetches-no-copy.md)
- [Links that were just mended count against the healthy hosts](mended-links-count-against-healthy-hosts.md)
- [The adapter misread an optimizer's source](misread-optimizer-source.md)
- [The tracebacks of two workers were mixed until neither could be read](mixed-tracebacks.md)
- [`instep store` reported a move that differed only by having no options as done](move-that-drops-the-options.md)
- [A host beside the coordinator advertised loopback](name-that-is-loopback.md)
- [Trouble with name servers broke up a fleet whose hosts knew each other](names-that-were-forgotten.md)
- [A healthy newcomer was removed for the time that it hashes a large state](newcomer-late-for-its-hashes.md)
- [A spare's snapshot did not survive a restart of its host](no-reserve-after-a-lone-member.md)
- [The last host saved no reserve after a restart of the leader, or if it was a spare with a notice](no-reserve-after-a-restart-or-a-notice.md)
- [The last host of a wave saved no reserve in four cases](no-reserve-in-four-cases.md)
- [Every user got into a job that ran as "nobody" in a user namespace](nobody-in-a-user-namespace.md)
- [A notice to every process crashed the loop](notice-to-every-process.md)
- [A snapshot of an older step displaced the reserve](older-snapshot-displaces-the-reserve.md)
- [An older state replaced the reserve while its host was away](older-state-replaces-the-reserve.md)
- [One file that could not be deleted kept all later ones in a directory store](one-file-stops-all-deletions.md)
- [With one name for all coordinators, hosts and commands stayed with the wrong one](one-name-and-a-deposed-leader.md)
- [One worker's NaN made the job skip every step, and finish](one-worker-sends-nan.md)
- [One wrong replay is counted as two drifts](one-wrong-replay-counts-twice.md)
- [A buffer that an optimizer or its hook changed was put back](optimizer-hook-changes-a-buffer.md)
- [A job could not be resumed if its optimizer's load cleared a cache](optimizer-resets-a-cache-in-its-load.md)
- [An optimizer's state in global containers was not saved](optimizer-state-in-globals.md)
- [An `OrderedDict` in the state lost its order in a load](order-of-an-ordered-dict.md)
- [Overload made a wide job redial, remove hosts and change its leader](overload-feeds-itself.md)
- [The padding of an array's elements was hashed and saved](padding-in-an-array.md)
- [A parameter that moved to other memory was taken for a changed one](parameter-that-moves.md)
- [Agreed steps were given up because a removed host woke just before the one that had them](paused-hosts-wake-in-the-wrong-order.md)
- [Members that were paused dropped the only copy of the state](paused-members-drop-the-only-state.md)
- [A paused spare holds up the last snapshot once the members have died](paused-spare-and-no-members.md)
- [A spare that was paused after its loop held up every try at the last snapshot](paused-spare-holds-up-the-last-snapshot.md)
- [Steps that pruned in `on_apply` could not be replayed](pruning-cannot-be-replayed.md)
- [A load replaced a read-only array, and left the program's own behind](read-only-array-is-replaced.md)
- [A survivor that was removed and admitted again replays a result that a spare could confirm](readmitted-survivor-gets-no-second-opinion.md)
- [`instep recover` could take more than 20 s to answer after a lost ledger](recover-after-a-lost-ledger-is-slow.md)
- [`instep recover` passes over the reserve for a state that is only in memory](recover-passes-over-the-reserve.md)
- [`instep recover` made the reserve useless while a worker had the only other state](recover-voids-the-reserve.md)
- [A step that was done again thawed a second layer](refused-attempt-keeps-its-thaw.md)
- [A member loaded its state again for a check that it had already passed](reload-for-a-check-that-was-done.md)
- [A member that had just been removed saved no reserve](removed-member-saves-no-reserve.md)
- [A spare's wrong replay was saved although a lost survivor's hash contradicted it](replay-that-was-not-reported.md)
- [The last host left with the only state, although new hosts were there to take a copy](reserve-ends-the-stay.md)
- [A reserve did not count after 128 takeovers](reserve-from-a-forgotten-term.md)
- [A lone host's reserve was lost with the ledger, or never saved](reserve-lost-with-the-ledger.md)
- [A reserve was of no use once the job had dropped its hash](reserve-whose-hash-was-dropped.md)
- [One `resize` undid another that had named only the other limit](resize-undoes-another.md)
- [A restart hides the error for a GAN that doesn't freeze](restart-hides-the-error-for-a-gan.md)
- [Members that return after the sole survivor is lost drop their right states](returning-members-drop-their-state.md)
- [Samplers with different arguments were accepted](samplers-differ.md)
- [Data of an earlier version could have been misread](saved-format-3.md)
- [A scheduler that was made after `join` was not saved, and got no error](scheduler-made-after-join.md)
- [A scheduler whose wrapper saved only a part of it was resumed wrongly](scheduler-saved-in-part.md)
- [The search for averages crashed other threads](search-crashes-another-thread.md)
- [A job that had skipped nearly every step finished when it was run again](second-run-excuses-skipped-steps.md)
- [A dict or a list in two places of the state was not restored as one, or not as two](shared-dicts-and-lists.md)
- [A load parted a list that an optimizer's entry held in two places](shared-list-in-an-optimizers-entry.md)
- [A coordinator crawled if the name of etcd was slow to look up](slow-lookup-of-etcd.md)
- [A message that took over 1.5 s to arrive was taken for silence](slow-message-taken-for-silence.md)
- [A store whose syncs take 5.5 s committed nothing](slow-syncs-in-a-store.md)
- [A repair waits for ever if one member flushes after the membership has changed](snapshot-waits-for-a-step-that-waits-for-a-flush.md)
- [A second snapshot of a step had a later step's cursor](snapshot-with-a-later-cursor.md)
- [A spare that was left alone dropped the only state, because it had not hashed it lately](spare-drops-an-unchecked-state.md)
- [A spare that was left as the only member saved no reserve](spare-left-as-the-only-member.md)
- [A spare that is one step behind leaves without saving the only state](spare-one-step-behind-saves-nothing.md)
- [A spare saved no reserve, since the job had not kept the hash of its state](spare-whose-hash-was-not-kept.md)
- [A worker with another `global_batch` took a job over during an evaluation](stale-batch-during-an-evaluation.md)
- [A counter that `apply` kept beside the state gave a wrong model](state-hidden-in-apply.md)
- [`instep status` gave the samples of a step that was not yet committed](status-samples-of-an-uncommitted-step.md)
- [`instep status` vouched for a store in which a learner had found damage](status-vouches-for-a-damaged-store.md)
- [`instep store` failed although a finished job on one machine had moved](store-command-misses-the-exit.md)
- [`instep store --accept-data-loss` returned before the new store had a snapshot](store-command-returns-too-early.md)
- [`instep store` vouched for a store that had just been lost](store-command-trusts-an-old-listing.md)
- [Paused members dropped the only state if the store came back from an outage without its objects](store-returns-empty-during-a-pause.md)
- [Members that could never get the last step held up the only one that had it](stranded-members-hold-up-the-repair.md)
- [A drifted survivor was believed although the other hosts came back before its state was committed](survivor-believed-although-the-hosts-return.md)
- [A tensor that a step had made lost its class, and a late parametrization made a job unloadable](tensor-subclasses-and-parametrizations.md)
- [A restart undid a thaw between two loops, if the program skips finished epochs](thaw-between-loops-is-undone.md)
- [Tied or disputed members drop their states although the saved data is lost](tied-members-drop-their-states.md)
- [`instep timeline` fails after a takeover](timeline-after-a-takeover.md)
- [A job below `--min-workers` doesn't name the command that ends its wait](too-few-workers-and-no-command.md)
- [Three wrong PyTorch loops look like sound ones](torch-loops-that-look-sound.md)
- [A sample that crashed every worker was never named](unreadable-sample.md)
- [A wake-up was taken for bytes](wake-up-taken-for-bytes.md)
- [An optimizer from Accelerate skipped committed steps](wrapped-optimizer-skips-steps.md)
- [A drill destroyed etcd's quorum](drill-destroys-etcds-quorum.md)
- [A host was removed when its delegate was lost just after its own link had healed](healed-link-and-a-lost-delegate.md)
- [The leader changed whenever all hosts were lost, and a second standby deposed the first](leader-changes-when-all-hosts-are-lost.md)
- [In the first step of 4,096 workers the leader had no time for anything else](first-step-of-thousands-takes-the-leaders-core.md)
- [A host that replaced its link to the leader was removed as gone](replaced-link-taken-for-an-exit.md)
- [An agent kept a descriptor for every worker that had ever attached](agent-keeps-attached-workers.md)
- [An agent's memory grew by 9 MiB an hour](agent-keeps-freed-memory.md)
- [A resumed stream of JSON read the used part of its open shard again](json-stream-is-read-again.md)
- [What Lightning's hooks around a batch logged was one worker's](lightning-hooks-log-one-worker.md)
- [A stopped job stayed stopped when it was started again](late-pulse-keeps-a-stop.md)
- [A notice killed a healthy worker in a long step](notice-kills-a-healthy-worker.md)
- [Without a log, a joiner asked too late for a lost shard](joiner-behind-short-steps.md)
- [`instep store` succeeded before a first store had the kept steps](first-store-lacks-kept-steps.md)
- [`instep store` succeeded although a kept step had stayed behind](move-leaves-a-kept-step-behind.md)
- [The open seeds of the long sweeps](open-seeds-of-the-long-sweeps.md)
- [`instep recover` gave up the only history of which anything was left](recover-drops-the-only-history.md)
- [An only copy stayed on a host that had had its notice](only-copy-on-a-host-with-a-notice.md)
- [A learner never got a state while a spare on its host followed the job](second-learner-never-asks.md)
- [A step got its receipt in a new store that lacked the earlier steps](rivals-step-crosses-a-move.md)
- [`instep init` was refused for ever because of a store that the coordinator didn't have](init-judged-by-another-store.md)
- [`instep recover` waited for starting hosts after they had had ten seconds](recover-waits-twice-for-hosts.md)
- [A learner dropped a replay that nothing had contradicted](replay-dropped-before-its-hash.md)
- [The job hung on the step that admitted a host which can fetch no copy](newcomer-that-fetches-no-copy.md)
- [A new job whose state is no container counted as one of 0.2.0](bare-state-counts-as-released.md)
- [A program that ran anew left its loader behind, or did not find its script](program-that-runs-anew.md)
- [An average that holds the model was refused if that had BatchNorm](average-that-holds-the-model.md)
- [A repeated hook that set a buffer to `None` raised a `TypeError`](hook-sets-a-buffer-to-none.md)
