# Two leaders, or two jobs, in a store that has lost records

Status: current.

A fence works because the next record's number is taken. A store that loses its newest records frees numbers again, so two leaders
can both put records without ever meeting. The full sweep found five ways in which that did harm ([the seeds](sweeps.md#the-full-sweep)).
Each needs a store that has lost records and a second run, and each has a script in `crates/sim/tests/scripts` that fails without its fix.

## A rival below the newest record
The fleet's leader knows record 11, the store has only 7, and a stray run fences at 8. The fleet's fence at 12 is then the newest
record, and nothing reads 8. Both leaders began with epoch 200.

| option | result |
| --- | --- |
| List the store again after a pause | It shortens the race and doesn't end it. |
| Read a record that appears below our fence | It was built first, and missed the next seed: an ordinary put that was late hid the rival in the same way. |
| Skip epochs whenever a listing has a gap | Gaps are normal, and two leaders that skip alike meet again. |
| **Read the record before the newest, if the ledger lacks the newest** | Chosen. A fence also doesn't count if a record has appeared below it, so its leader looks again and finds the rival. |

A takeover whose ledger has the newest record reads nothing more. Any other makes one more request.

## A fence that is repeated after hosts have told of later steps
A fence that got SlowDown was put again seconds later, although the hosts had meanwhile reported steps that it lacked. It landed where
the store had lost a successor's fence. A leader now drops its fence when it hears of such a step, and starts over with a new term.

## Epochs after a damaged record
Epochs skipped one block for each damaged record. A fence that had skipped and was then lost, below a damaged record, was not counted.
They now skip one block for each number after the newest record that can be read.

## Deleting another job's records
A job that is created in an emptied store has the numbers from 1, and the first job's running leader goes on with its own. A listing may
show one unbroken run. The first fix read only the oldest record before deleting a run, and 100,000 seeds later another job's record lay
in the middle of one. The second read each record of the last term, and this term's until one was ours, which still missed another job's
leader that fills exactly the numbers that the store has lost of this term. Every record is now read before it is deleted, four at a time. That
costs one small request for each commit, off the step's path. A damaged record may be anybody's, and stays.

A directory [reads each record again](bugs/deletion-follows-a-new-mount.md) as it deletes it. In a bucket one case is left: a deletion that is on its way while the store is emptied and given another job. Only the job's identity in a record's name
would close it. We did not do that, since a fence works because every leader, of whatever job, competes for the same name. The
new job loses an old record by it, or its fence, or its newest record, which its ledger and its hosts repair as they do any that the store has lost.

## A fence that is damaged
Hosts check their store by reading the term's fence, so the leader used to overwrite a fence that it found damaged. That was the only
unconditional put of a record. In seed 118011596 the leader was paused between its read and its put. The store lost the record meanwhile,
another job was created there, and the put replaced that job's fence. A rival of the same job could have lost its fence in the same way.

| option | result |
| --- | --- |
| Read the record again just before the put | It shortens the race and doesn't end it. |
| Put only if the object's ETag is unchanged | A directory can't do that, and every other store would need a second kind of conditional put. |
| **Begin another term, which puts a new fence** | Chosen. It costs one takeover, and the request that overwrites a record is gone. |

## An agreed step after `instep recover` has chosen a history
The other history's leader had deleted our snapshot, which it no longer needed. `recover` kept our side with one agreed step, and members
that wait in `commit` can't save a snapshot, so that step got a receipt although the store could not rebuild it. Agreed steps are now
given up in that case, as they are when the store itself is given up.

## Two live leaders, and a lost fence
Every host votes for a step. One hears that it is agreed, saves it, and dies. The others hear nothing, and follow a rival on a copy of the
ledger, which fences the store. They tell their workers that the step is refused. The store loses that fence, and the first leader
commits the step in its place. When the hosts came back to it, the job went on, and their workers replayed the attempt that they had been refused.

We first listed this as a limit, since neither leader can tell. An independent review called that partly a choice, and was right. We had
asked only what the *leaders* know while they are apart. The hosts still had the fence, and recovery threw that evidence away: a fence with
no step of its own counted as the work of a leader that had merely not heard of later steps.

| option | result |
| --- | --- |
| Ask the hosts after each put | It costs a round trip for every commit, and a leader with a store must still go on without hosts that don't answer. |
| A new leader completes a step that its hosts have voted for | The first leader may have aborted it, and told a host that is away. The same fault then commits a refused attempt the other way round. |
| Say "unknown" unless every member's host has promised | It is never wrong, but it ends healthy workers whenever a host dies with the leader at the end of a step. Nor does it save promise 2, since the rival computes that step again. |
| Hosts remember the attempts that they refused | Exact, but lost at a restart, or else one more thing to keep on the disk. |
| **A fence that a host has followed is a history of its own** | Chosen. The lineage on the host's disk already says which steps that fence dropped. |

So a host refuses a leader that has gone on with a step which its fence dropped, and a starting leader that hears of such a host stops
with two histories (`CommitRecord::may_have_refused_step_of`). `instep recover` keeps the step, since `status` may have reported it. The rule
doesn't ask whether a worker really was refused, so it may stop a job that could have gone on. That takes a lost fence *and* a second or restored
ledger, and the command then costs no step.

The evidence must be on the disk before the refusal, or a power cut would erase it. So a worker whose host had voted is told only once the
fence is synced, or the disk has failed. That is one small write in a takeover, at any size of the state, and nothing in a commit.

What remains is in [the limits](../docs/promises.md#where-the-job-goes-on). While the refusing hosts are away, the first leader and its own
hosts see exactly what they would if those had died after voting, and then the step must be committed. The oracle doesn't excuse even that, and no sweep has shown
it. It excuses only a step that an operator has kept. The scripts are in `refusals.rs`. The abstract model of the fence has neither hosts nor a store that loses records,
so it doesn't cover this.
