# The journal

Each page has one decision: the problem, the options with their numbers, and what failed. [bugs/](bugs/README.md) has a page for each bug.
scripts/journal_index.py writes this page from the title and the status at the top of each page.

## Decisions that stand
- [Passes: a survivor keeps its work under a fixed batch](additive-passes.md)
- [What names an attempt, and what opens one](attempts.md)
- [Taking the audit off the step's path](audit-off-the-path.md)
- [The window, and budgets of memory and disk](budgets.md)
- [Joining without stalling anyone](catching-up.md)
- [A program that is started again with other settings](changed-settings.md)
- [The checker and the stand-in](checker.md)
- [Closing the state](closed-state.md)
- [Stores on three clouds, and what their services really do](clouds.md)
- [The program's code between a step's closing hash and its `apply`](code-between-the-hash-and-apply.md)
- [Committing steps by snapshot when the log can't keep up](commits-by-snapshot.md)
- [Nothing is released until its replacement is as safe](copies.md)
- [The program states its data, and the job saves that plan](data-plan.md)
- [A notice is one deadline, unless the worker may have the last copy](deadline-of-a-notice.md)
- [Deadlines and verdicts](deadlines-and-verdicts.md)
- [Delegates](delegates.md)
- [Lines that stand still](detours.md)
- [The differential test](differential.md)
- [DiLoCo](diloco.md)
- [A host's disk: what a synced write costs](disk.md)
- [A member that is left alone leaves its steps in the log](drift-of-a-lone-member.md)
- [Making a drill's faults real](drill-faults.md)
- [Drills of a user's own program](drills-of-a-program.md)
- [Releasing a step before the ledger has it](early-release.md)
- [What "finished" means](end-of-a-loop.md)
- [Sharing an evaluation out](evaluation.md)
- [A module's extra state has one rule](extra-state-has-one-rule.md)
- [Asking before removing](failure-detector.md)
- [A worker that never finishes its first step](first-step.md)
- [A loss under a fixed global batch](fixed-batch.md)
- [`flush` waits for the hash of the whole state](flush.md)
- [Forks, and starting from a checkpoint](forks.md)
- [Format 5, and the migration from format 4](format.md)
- [Fuzzing, hostile tests and the soak](fuzzing.md)
- [The last gaps in the checks of a program](gaps-in-the-checks.md)
- [Workers that keep giving a step up, and what `timeout` counts](giving-a-step-up.md)
- [The step on a GPU](gpu-step.md)
- [A grid of stable slots](grid.md)
- [The main job's goodput in groups](group-goodput.md)
- [The runtime's side of a worker with several processes](group-runtime.md)
- [Proving the token, and TLS without certificates](handshake.md)
- [The loop of the hash](hash.md)
- [Herds: many hosts that need the state at once](herds.md)
- [Histories that no design can tell apart](indistinguishable-histories.md)
- [Joiners from the members' memory](joiners-from-memory.md)
- [Keeping a step on request](keep-on-request.md)
- [No worker drops what may be the only copy](keeping-the-only-copy.md)
- [Keeping exactly every Nth step](kept-steps.md)
- [Lanes: the all-reduce of large steps](lanes.md)
- [Where a large step's time goes](large-step-profile.md)
- [Steps of a gigabyte](large-steps.md)
- [When a host with one of the last copies may exit](last-copies.md)
- [The ledger: one round trip, and a member that goes silent](ledger.md)
- [The log of the loss](log-of-the-loss.md)
- [No commit waits for a listing of the kept steps](long-listings.md)
- [The manual](manual.md)
- [Whom a mismatch hurts](mismatch.md)
- [Mixing data sets](mixing-data.md)
- [Model checking, and an independent review](model-checking.md)
- [Keeping bfloat16 narrow between hosts](narrow-sums.md)
- [What the leader is told, and how it proves a mismatch](negotiation.md)
- [Gradients that are not finite](non-finite.md)
- [Watching the job without slowing it](observability.md)
- [One authority for what is committed](one-authority.md)
- [One map of the pieces, and one list of the wanted ones](one-view-of-the-pieces.md)
- [Steps go on while a kept step is saved](overtaking-a-kept-step.md)
- [Fewer passes over a step's bytes](passes.md)
- [Whom to wait for](patience.md)
- [Measuring the peers fairly](peers.md)
- [Shared memory that a GPU has pinned](pinned-memory.md)
- [An AdamW with the same bits on every machine](portable-adamw.md)
- [The Python front](python-front.md)
- [The quorum rule for a job without a store](quorum-rule.md)
- [Every object is read back by the host that put it](reading-back.md)
- [The real size on two hosts](real-size.md)
- [`instep recover`, and the seeds that lost a step](recover.md)
- [Saying why a joiner was refused](refused-joiners.md)
- [Restarting failed workers](restarts.md)
- [Only progress holds data](retention.md)
- [Rolling out a version of the program](rollouts.md)
- [What decides the rounding of `apply`](rounding.md)
- [How rounds are cut](rounds.md)
- [The rules in detail](rules-in-detail.md)
- [`--save-every`: snapshots at an interval, and no log](save-every.md)
- [Saving behind the next step](saving-behind.md)
- [Running under a scheduler](schedulers.md)
- [Scripted scenarios](scripted-scenarios.md)
- [Scripts from DDP](scripts-from-ddp.md)
- [The layouts of shards](shard-layouts.md)
- [Sharded and streamed data](sharded-data.md)
- [Sharded and replicated models in a group](sharded-models.md)
- [Two leaders, or two jobs, in a store that has lost records](shared-store.md)
- [Shares by speed](shares.md)
- [The simulator, and what it found](simulator.md)
- [Copying a snapshot's slices](snapshot-copy.md)
- [Proving a snapshot, and saving one while hosts are lost](snapshot-proof.md)
- [A standing plan of rounds](standing-plan.md)
- [Checking a replay against a hash of the whole state](state-hash.md)
- [Only a command lifts a stop](stop-and-resume.md)
- [Changing the store](store-change.md)
- [The store: its layout, conditional puts, and listings](store.md)
- [Exporting in bounded memory](streaming-export.md)
- [The structure of the coordinator](structure.md)
- [Summing fast, with bits that ignore timing](summation.md)
- [Summing each stripe as soon as it is on the host](summing-ahead.md)
- [The time of a takeover](takeover-time.md)
- [How long the tests take](test-time.md)
- [Tests that ask for no pace](tests-without-a-pace.md)
- [The main job's last milliseconds](the-last-milliseconds.md)
- [A host with a thin line](thin-lines.md)
- [A thousand hosts](thousand-hosts.md)
- [Token files in a bucket](token-files.md)
- [A state on an accelerator](torch-accelerator.md)
- [The PyTorch adapter](torch-adapter.md)
- [The closed state in the PyTorch adapter](torch-closed-state.md)
- [PyTorch jobs of format 4](torch-format-4.md)
- [The adapter's hot path](torch-hot-path.md)
- [Trade-offs, measured](trade-offs.md)
- [A small contract for the trainers, in place of imitated ranks](trainers-contract.md)
- [A trainer asks its sampler once for each epoch](trainers-samplers.md)
- [Trainer, Lightning, Accelerate and JAX](trainers.md)
- [Transfers](transfers.md)
- [Two builds that can't work together](two-builds.md)
- [Verifying the store before the last hosts exit](verifying-the-store.md)
- [Who has a vote](votes.md)
- [Limits that adapt, and their caps](waits-that-feed-themselves.md)
- [Wake-ups, the last round, and what else a step waits for](wake-ups.md)
- [Watching the state in place of hashing it](watching-the-state.md)
- [A weight for each member, without a wait](weights.md)
- [When a healthy survivor may reload](when-d7-yields.md)
- [Where the time goes](where-the-time-goes.md)
- [A wide step on noisy machines](wide-step.md)
- [The window outlives its leader](window.md)

## Decisions that were replaced
- [The data's order is a part of the job](data-order.md)

## Reviews and records
- [The baseline](baseline.md)
- [Open findings](open-findings.md)
- [What a second review of recovery broke](operators-mistakes.md)
- [Checking from outside](outside-check.md)
- [Planted bugs](planted-bugs.md)
- [An independent review of the saved data](review-saved-data.md)
- [An independent review of the user's loop and the end of a job](review-users-loop.md)
- [Long sweeps](sweeps.md)

## Runs and their figures
- [Sweeps of 06a89498, and a test run under load](runs/after-06a89498.md)
- [What the fixes after 0.2.0 cost the main job](runs/cost-of-the-fixes.md)
- [What the fixes between 17b4704 and 759261fb changed and cost](runs/costs-of-the-fixes.md)
- [The figures of 0.3.0](runs/figures-0.3.0.md)
- [The figures of issue 36, and of going back](runs/figures-bytes.md)
- [The figures for goodput, and what stands in the way](runs/figures-goodput.md)
- [The figures for PyTorch and the trainers](runs/figures-pytorch.md)
- [The figures of wide fleets](runs/figures-width.md)
- [The main job with the watch](runs/goodput-with-the-watch.md)
- [Hostile input, fuzzing and the soak, up to 759261fb](runs/hardening.md)
- [Long sweeps of the new design](runs/long-sweeps.md)
- [The main job after the first fixes of 0.3.0's bugs](runs/main-job-after-the-fixes-of-0.3.0.md)
- [Measurements up to 759261fb](runs/performance.md)
- [Runs of the check of the promises, after 759261fb](runs/promises.md)
- [An independent review of additive jobs](runs/review-additive.md)
- [A review of stops, kept steps, rollouts, drills and the log of the loss](runs/review-of-steering.md)
- [The soak](runs/soak.md)
- [Sweeps of 0.3.0](runs/sweeps-of-0.3.0.md)
- [An independent test of 0.3.0, where its features meet](runs/tested-0.3.0.md)
- [An independent test of delegates and early release](runs/tested-delegates-and-early-release.md)
- [An independent review of joins from memory, commits by snapshot and zones](runs/tested-joins-snapshots-and-zones.md)
- [An independent test of kept steps](runs/tested-kept-steps.md)
- [An independent test of lanes](runs/tested-lanes.md)
- [The manual, followed by a new user](runs/tested-manual.md)
- [An independent test of the migration from 759261fb](runs/tested-migration.md)
- [An independent test of steps that overtake a kept step](runs/tested-overtaken-steps.md)
- [An independent test of the work on speed, groups and `--save-every`](runs/tested-speed-work.md)
- [Tries at breaking the fixes for wrong models](runs/tested-wrong-models.md)
- [Runs of the checks up to 759261fb](runs/verification.md)

## Second readings of replaced tests
- [Second readings of the tests that were replaced after 0.2.0](readings/after-0.2.0.md)
- [Second readings: members that return to a believed survivor](readings/believed.md)
- [Second readings: the closed state](readings/closed-state.md)
- [Second readings after b5858eb8](readings/closing.md)
- [Second readings: the wait for a second host](readings/copies.md)
- [Second readings: a store that is emptied of its data too](readings/emptied-store.md)
- [The last second readings](readings/final.md)
- [Second readings](readings/first-round.md)
- [Second readings of the tests that changed with the fixes of 0.3.0](readings/fixes-of-0.3.0.md)
- [Second readings: tests that failed now and then, and two smaller changes](readings/flakes.md)
- [Second readings: groups, sharding, relays and last copies](readings/growth.md)
- [Second reading: a notice during a takeover, and the end of a job in its store](readings/handover.md)
- [Second readings: the hash after `apply`](readings/hashes.md)
- [Second readings of the tests replaced with the fixes for last copies, the store and the closed state](readings/last-copies.md)
- [Second readings: a shorter timeout, three more replaced tests, and three tightenings](readings/last.md)
- [Second readings: the limits of the promises](readings/limits.md)
- [Second reading: the tests of links between hosts](readings/links.md)
- [Second reading: the end of a loop](readings/loop.md)
- [Second readings: a wait for records whose loss the store's log shows](readings/lost-records.md)
- [Second readings: the tests that the new paths have replaced](readings/new-paths.md)
- [Second readings: tests that were rearranged inside two fixes, and hosts that fall silent one by one](readings/rearranged.md)
- [Second reading: the tests that changed for 0.3.0](readings/release-0.3.0.md)
- [Second readings: copies of the reserve under a starting leader](readings/reserve-copies.md)
- [Second readings: what the reviews themselves changed](readings/reviews.md)
- [Second readings: tests of pace, and tests that a rule has replaced](readings/rules-and-paces.md)
- [Second readings: the launcher, the commands and the end of a job](readings/shells.md)
- [Second reading: stops, kept steps, groups and sweeps](readings/steering-and-speed.md)
- [Second readings: the store and the disks](readings/storage.md)
- [Second readings: a second worker's hash in place of a survivor's replay](readings/survivor.md)
- [Second readings: the changes since 05eda2c](readings/sweeps.md)
- [Second readings: three replaced tests and the judge, since be907a1](readings/takeovers.md)
- [Second readings: the fixes to the Python package](readings/testers-clients.md)
- [Second readings: the scripts of a sole survivor, the oracle's rule for spares, and a drill](readings/testers-core.md)
- [Second readings: the handover, a spare's last step, and returning members](readings/testers-handover.md)
- [Second readings: hosts that leave with the only copy](readings/testers-leaving.md)
- [Second readings: giving a store up, and a finished job's snapshot](readings/testers-store.md)
- [Second readings: a time that steers an optimizer](readings/times.md)
- [Second readings: the trainers' contract](readings/trainers-contract.md)
- [Second readings: a result that only one member has hashed](readings/unconfirmed.md)
- [Second reading: the simulator's oracle and unlogged steps](readings/unlogged-steps.md)
