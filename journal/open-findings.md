# Open findings

Status: record.

The bugs that are open are ranked in [the README](../README.md#known-issues), and [bugs/](bugs/README.md) has a file for each bug, fixed or not.
This page has the smaller findings that are still open, worst first, by what they can cost a user. None is known to lose a committed step by itself, or to give a wrong answer.
The entries were last compared with the code just after `9b1c4605`, mostly by reading. A † marks one that rests on an earlier run, which was not repeated.

## Risks to data
Each of these leaves less slack, so that a further fault costs more.
- A witness whose disk is late is left out for 30 s if the others survive as many lost disks. "Fewer than half of the hosts" then means half of the others.
- In a bucket, another job's commit record can be deleted if the store is emptied and given to that job [while the deletion is on its way](shared-store.md#deleting-another-jobs-records). That job's ledger and hosts repair it.
- At 15.8 GB, only one host without a store [has run](../journal/runs/performance.md#the-real-size-on-one-machine). The other figures for that size in this journal are arithmetic, or the simulator's.
- Nothing was run against Amazon's S3. Uploads over TLS were tried once by hand, against a local server, and no test covers them.

## Waits and lost time

### Waits that need an operator
- No room is reserved for a snapshot in a bucket, whose quota can't be read. If what is needed fills it, the job waits for an operator.
  `Room` in `retention/room.rs` takes a free size from any source, so a budget could feed it.
- A full store keeps an earlier term's objects of the inherited steps, even a whole snapshot, until those steps are written again, which takes room.
  With 600 to 800 bytes free of 15,000, a script stood still for its 60 s, where before `91351af` it had gone on. † The wait is safe and names its cause, but the promises don't mention these objects.
- An earlier term's unfinished snapshot stays in a full store while any witness of the new fence is away, since it can't be told from one that a lost record names. `status` names the command that deletes it.
- While a running leader waits for a second host with a step in `commit`, `instep store` waits too, although a store would do in that host's place. It names `instep recover`, which ends the wait.
- Whether the hosts can write to a new store is found out only after the change. The job then waits and says so, and `instep store` takes it back, [in some cases only by two commands](bugs/move-out-of-the-hosts-reach.md).
- A new store that is full, or has no room for the copy, keeps steps waiting until the command's `--timeout`.
- If the store's listing or its newest record only gives errors, `instep recover` ends only at its `--timeout`.

### Waits that end by themselves
- Between two stores, all bytes pass through the leader while steps wait, and a new leader or a new command begins the copy again.
  S3 could copy on the server. The limit on bytes in flight and the time at the real size are not measured.
- Spares that have the state wait until the last snapshot of members that have left has all of its copies (seed 111913086: 20 s at 16 GB). They could go on at once. †
- An admitted learner that has not hashed the newest result waits for the members to save that hash, usually half a second, and reloads after 10 s.
  If they have all just left their loops there will be none, and the job stands still for those 10 s (seed 112435874). †
- A worker shows no progress while it copies its state. The leader waits 10 s, two steps and the time of a hash for it, and twice as long after each failure.
- With a store, a snapshot in progress is given up and taken again if all holders of one slice are lost before it is put. That costs time, and [no committed data](copies.md#a-slice-that-loses-its-holders).
- An outage of the store of more than 10 s costs the snapshot in progress, and one of more than 15 s may cost an export its hold.
- While a job takes steps, one learner that can't download causes a snapshot every 2 s.
- Snapshots are not put off while a learner reads from the hosts' disks. What that costs a join of a large state has not been measured.
- Looking the log up in the store takes one more round trip before each commit. It doubled the median commit lag of the main job, to 0.63 s ([performance.md](../journal/runs/performance.md)). †
- Each batch of new hashes rewrites and broadcasts the whole entry of a [contest](bugs/contest-missed-by-a-new-leader.md). If 511 removed members return one by one before two have hashed the whole state, that is about 3 GB by arithmetic. No script covers what that delays.
- In PyTorch, each gradient's checksum is compared by itself, which on an accelerator would synchronise once for each tensor.

### Transfers
- Through an HTTP proxy (`HTTPS_PROXY`, `aws_proxy_url`), or with certificate checks off, an upload's progress can't be seen.
  It gets 10 s, and twice as long after each stall, and the leader may give it to a second host meanwhile. It also counts against a worker's `timeout` ([K20](bugs/k20-progress-that-is-not-seen.md)).
- A host's read of its own disk shows no progress until it ends. A large piece gets 10 s, and twice as long after each stall.
- A put that fits in the socket's buffers, about half a megabyte, shows no progress either. On a thin line it is sent twice
  until the usual delay has been learnt. So is a small write to a slow directory.
- A download keeps its slices only while its process lives, and a piece that fails is read again from its start.
- A put that is given up, or given to another host, runs to its end on the first host. A step of one part has no others to be compared with,
  so it waits for a slow host whose bytes keep moving.

### Memory and room that are held too long
- With few hosts, each keeps nearly the whole state in memory a second time until the store has all of the snapshot.
- A full disk drops only its own held pieces, and the leader goes on holding on the others.
- What an expired lease has held is released only by the next snapshot: within a minute in a running job, and never in an idle one. It is
  within the bound, and a full store drops it at once.
- An `export --dir` that is paused keeps its snapshots' files until it is killed. One that is killed while it writes leaves a folder `.instep-export-*` beside its output.
- A job on one machine may exit before the store has deleted what its last snapshot replaced: 339 MiB were left for a state of 200 MiB. †
- A `store` command that is given up leaves what it has copied in the new store.
- Commit records are deleted only after a listing, so their number is the rate of commits times the time of a listing. Those of the term before
  last stay, if the last term was too short to delete them. So does a damaged one, since it may be another job's.

## Refusals and confusing messages

### PyTorch
Those that can give a wrong model in silence are among the known issues.
- An optimizer that insists on a closure although its `step` has a default for it fails in `apply`, after the step is agreed.
- Clipping in the loop is an error only from the first step in which it changes something, which may be late in a job. No wrong step is agreed.
- An encoder that only some batches reach needs `shared_losses=True` if it has its own optimizer, since it looks like a GAN's generator. The error may come late in a job.
- Thawing after `advance`, as some GANs do, is refused although it would be right if it happened in every step ([why](review-users-loop.md#a-second-review-of-the-adapter)).
- A `state_dict` whose keys are parameters is refused at `join`. Attributes with such keys are saved.
- Under DiLoCo, a part of `extra_state` that holds the model is refused. `ema_pytorch` needs `include_online_model=False` there.
- A hand-written scheduler that the loop steps is refused only once it changes a rate.
- An optimizer that keeps a generator from which the loop also draws gets `UsageError`, unless that is a default generator of PyTorch or NumPy.
- Dividing gradients in the loop by a number other than that of the step's backward passes or samples, such as its tokens, needs `local_edits=True`. So does a mask.

### Commands and messages
- An export with read-only credentials and no `--join` holds nothing, so the job may delete what it reads. It says so if it then fails.
- While a leader waits for a quorum of hosts, `status` lists no hosts, although they are connected. Its standbys take over from it in turn, after 4 s at first and up to four minutes.
  Nothing is lost, but terms are used up, and the log says that the ledger has another leader. The turns are how a standby that reaches the missing hosts gets the office.
  To claim it only then, a standby would have to know what the leader waits for, and the ledger doesn't say.
- When the hosts of a finished job return, `status` can advise `instep recover` for about a millisecond, if another host had failed to fetch their last snapshot meanwhile.
- While a snapshot's puts fail, `status` says so only once it has been given up, which takes 10 s.
- A deletion that meets SlowDown makes the leader warn that "the store grows", although the deletion is tried again later.
- A worker that has left by `break` with a borrowed state prints "loading it anew", although it loads nothing and exits.

## Unverified leads
Independent testers reported these. Nobody has confirmed or traced them, and none has a test that is expected to fail. Several could prove to be a wrong model or lost data.
- If six of eight hosts go silent, the other two commit nothing for 40 s, even after a notice.
- `instep store OLD --dry-run` once said that nothing would be given up, although no data could be reached. A move between two stores that goes through the disks may have the fault of [4101](../tests/attacks/4101_hosts_take_the_state_away_in_a_move.py).
- `Trainer.evaluate()` before `train()` probably has the fault of 4149. A script that seeds only at its top may meet the refusal that came with the fix of 3701.
- `instep timeline` once failed after 5 s while only standbys answered. A requeued Slurm job whose store is broken for good seems to requeue itself for ever.
- An `instep stop` during `instep store --none` can make that move time out.
- A cut of three hosts from three once removed five members. A thin link once cost 11.5 s without a receipt.
- Under DiLoCo, a compiled evaluation of a layer that constrains its own weights may be refused.
- A Lightning job with a sparse buffer in `local=` and an `on_train_batch_end` callback once did not end in 40 s.
- `LearningRateMonitor` lost two rows under faults, and a Trainer's fork that runs from another directory loses a relative best checkpoint.
- TRL's GRPO may keep generations outside the state.
- While kept steps filled a slow new store, hosts stayed for 78 s after a notice.
- Silent damage in the store may be forgotten at a takeover.
- In two runs on one machine, SIGTERM left no last snapshot of a program that uses `aside`. The log had every step.
- `instep stop` warns that no worker is left while workers are still starting.
- In `workloads/grey.toml` on a starved machine, the leader changed 18 times, although no fault was aimed at a coordinator.
- The script `nor_does_it_if_its_loop_ends_just_as_the_survivor_is_removed` [panics in its set-up](readings/testers-core.md) at timing 19, which `make test` doesn't play.

They did not attack a hanging write of the file of hashes, `instep evict` under `--attach`, NFS, `torch.compile`, or a real power loss under a `file://` store.

## Gaps in the oracle and the tests

### Where a bug could pass
- The oracle excuses a fork if any takeover on one side could not know of the other, even if that one committed nothing and a later one had evidence ([second readings](readings/takeovers.md#two-later-changes)).
- After an excused fork, deletions are judged only for the history that was last in use, and a second job's takeovers are not judged.
- When `instep recover` gives up steps that could not be replayed, the oracle demands those before the first that any worker applied wrongly.
  It doesn't demand that the limit is the furthest that any replay reached.
- The oracle allows `OutcomeUnknown` at any time, and doesn't ask whether that worker's host was away.
- No sweep makes a member drift among fewer than three or together with another fault, takes a disk's label away, or gives a dry run before `--accept-data-loss`. Only scripts do.
- The simulator's thin lines carry puts and the downloads of saved pieces, but not the copying between hosts or the all-reduce.
  It models neither hedging on a host nor the limit on requests in flight, and no test has a real disk that is slow.
- The campaign's `damage_store` always waits for a new snapshot first. It needs to only if data is damaged and a blackout follows. So it never damages a snapshot that no host's disk has while members run on.
- The attack `flush_while_borrowed` passes on `d5c2965` too, so it has not been shown able to fail. †
- Every script passes without the saved hash in `Worker::waits_at`, since a worker in a `flush` is now sent no steps. Every script also passes if a learner is admitted to save a step
  while an earlier one waits in `commit` (the condition on `pending` in `Admission::add_writer`). Each rule needs a script, or may no longer be needed.
- None of the drills of `make planted` has been run since commit records.
- The planted bug `joiner-behind-bare` fails every seed as a hang, and no longer shows a wrong state. Its missing hashes probably keep every snapshot from being proved. †
- `old-chunk`, `too-few-witnesses` and `receipt-by-step-number` fail only a few of 1,000 seeds, so a change that gives the seeds other runs may let `make planted` miss them. †
- `other-job-adopted` and `no-seniority` are caught by their scripts' own assertions. No script shows that the oracle would catch them.
- No planted bug reaches the excuses of `fc0f3d0`, `12c1227` and `a3994b7`, or tells `8a19bf4` from the form before it ([first-round.md](readings/first-round.md#the-changes-after-d5c2965)). †

### Tests that depend on their timing
`make test` plays a script with four timings as a rule, always the same ones. These fail at later timings of `INSTEP_SIM_TIMINGS`, so a change to the simulator's delays may make them fail there too.
All three were traced, and none shows a fault of the runtime. [sweeps.md](sweeps.md#on-be907a1) lists more.

| script (its first words) | timing | what happens |
| --- | --- | --- |
| `among_three_members_no_healthy_host` | 4 | Long after the cut, one of the simulator's random slow steps takes a second, and that healthy member is removed as a straggler. The script doesn't set `steady`. |
| `slow_down_is_answered` | 15 | The store refuses 81 requests in 8 s, where the script allows 79. |
| `recover_answers_within_20_s` | 97 | The command gives the right answer after 19.9 s, of which the ten tries of the unreadable object take about seven. The oracle's 20 s end while the next fence is being checked. |

- A worker of `test_mismatch.py` was once found asleep, without its parent, four minutes after it had started. The run had been interrupted meanwhile. †
- `test_a_lone_members_drift_stops_the_job_when_a_joiner_comes_and_recover_undoes_it` failed once on an overloaded machine, and its logs were lost. It then passed 160 times.
- After some hundreds of jobs in one process, `join` failed with "can't map shared memory". Each job seems to leave about 320 MiB of address space, perhaps what `Mapping::drop` keeps.
- A process of a group that alone repeats a failed `init_process_group` may [never meet the others](bugs/7805-group-did-not-meet-after-a-group-of-one.md).
- The campaigns don't check for free space before they begin. Four jobs of `safeguards` once failed to start on a full disk.

### False alarms
- The oracle doesn't know two things that follow from a reserve, and objects to them in scripts: `instep recover` may go on from one whose agreed steps a term in between has dropped,
  and a job that has just been given a store may go on from one that is only on a disk. No sweep has shown either.
  An independent review reproduced them in 18 and 5 scripts, as "not the job's state" and "reported unsaved". With only those two rules lifted, all ran on, and the oracle confirmed every state and sample.
  The first is the exception that [the promises](../docs/promises.md#steps-that-are-agreed-and-not-yet-committed) state. In the second the steps are on the disk that has the job's only snapshot.
- Nor does it know that a member which has drifted and is then removed hashes its state only at the newest step, as any learner does. It says that the drift has passed its window. In all 8 such scripts no wrong step followed.
- The oracle allows 20 s to resume, and more only for new copies of a snapshot that the job says it waits for. Other honest work on 13 to 16 GB can take longer,
  such as `recover` reading the store ([seed 111105013](sweeps.md#rare-kinds-of-run)).
- Its bound on a snapshot's age, 2,048 steps, is too tight for steps of 1 ms with a slow store ([seed 810001783](sweeps.md#on-8ef3f401)).
- It follows one job at a time. If an empty ledger creates a second job and is then restored to before that, while a host's
  disk has the first, the oracle takes a necessary wait for a hang. On `ae775bd`: `--faults SwapDisk,AcceptLoss,KillMachine,NewFleet,LedgerBack --trace 2291`. †
- A store may release a snapshot's log for two later snapshots that no disk has named. If all their records are then lost, the oracle may take the wait for a hang.
- The campaigns' checker knows that steps were given up only if some worker had applied one. A learner that starts over for another reason is reported, even where `docs/api.md` allows it.

## Structure
These come from reading, and no failure is known to follow from them.
- The coordinator's rules have more than doubled since the rules of saved data began: from 7,894 lines to over 17,000, their unit tests included.
  `coordinator/leader.rs` (about 800 lines) also holds the end of a job and the healing of drifts.
- The rule for a witness without a record is three conditions in `recovery/checks.rs`, outside the table in `quorum.rs`, and `crates/model` doesn't cover it. It belongs in both.
  Two of them, `has_later_pieces` and `check_pieces_are_known`, compare the same piece with two bounds.
- `copies.rs` and `snapshots/recopying.rs` define whether a host stays in three ways. `Protection` should answer that.
- `Worker::poll_released` and the wait for a commit each spell out which `Verify` is due.
- `awaits_last_snapshot` can walk every roster more than once in one tick.
