# 513: The initial state of a failed first run replaced that of the mended program

Status: refused.

**How it showed.** A first run died in its first forward pass. The user mended the script, changed the learning rate or the pretrained weights, and ran the same command
again. The job trained from the old weights with the old rate, and exited with 0. An independent review of `17b4704` found it.

**Cause.** The first run had saved the snapshot of step 0, and the job was resumed from it as from any other.

**Fix on one machine.** A starting `instep run` without a coordinator drops that snapshot, by the same fence as `instep recover` uses, and says so. It does that only if the job was created by such
a run, no record in sight has a step, and the job has not finished. The record must be in the store, or else both in the ledger and on the host's disk. A job that finishes with `until=0`,
as one does to put pretrained weights into a store, saves the hash of its result in one more commit record, and a record that has one is never dropped.

**Fix on a fleet.** The first worker may be the only one that had the pretrained weights, so its state is never dropped. Instead a host reports every end of a worker before step 1 that is no
preemption: a failure, an exit with 0, Ctrl-C, `instep stop` or `evict`, and under `--attach` any end without a notice. That is saved like [a changed state](501-restart-hides-a-usage-error.md) after step 0.
Step 1 then needs a member on a host that was there before, whose first worker has the saved state as its own, or that has `--mended 0`. Under `--attach`, having been there counts only until the host's last worker has gone.
Without such a host, `join` raises `StateMismatch`, and says how to go on and how to begin anew (`host/workers/first_try.rs`).

**Test.** `tests/test_first_try.py`, `tests/test_first_try_on_a_fleet.py` and scenario 513. The tests for Ctrl-C, an exit with 0 and `--attach` fail without the fix.
So does `test_a_first_try_that_is_ended_like_a_preempted_one_is_not_trained_from`.

**Cost.** On one machine the initial state is saved again, and epoch numbers [skip far ahead](k29-k30-k32-takeovers.md). On a fleet, after such a report and the loss of all hosts of that time, an unchanged program with a random initial state needs
the flag too. Each later host hashes its own state once. A host that gets Ctrl-C before step 1 waits for the leader to record that, for 5 s at most.

**A first try that is ended by a signal.** Two histories look the same. In both, the only host saves its state, gets SIGTERM or SIGKILL before step 1, and is followed by a host whose worker has another initial state.

| A | B |
| --- | --- |
| The host was preempted. The state differs because it is random, or because only the first host had the weights. The job must go on by itself, from the saved state. | A user ended the host, as `scancel` and `kubectl delete` do, and changed the weights. The job must not go on from the saved state. |

Comparing the two programs doesn't tell them apart. The hosts of a sound job may have different commands, and a user may mend a file that the program reads.
A Ctrl-C that no leader hears of in those 5 s is a kill as far as the job can know.

So both are refused. A costs one flag, only if every host is lost between the first snapshot and step 1, and only if the initial state is not seeded. B would cost a whole run with the wrong weights.
A host that comes after the snapshot loads it once a host of the first try has been heard since, which takes one heartbeat, and is then of that try itself. If none is heard for 3.5 s and its own state differs,
the leader records the end of the try as it does a failure (`coordinator/integrity/first_state.rs`). A host with a notice vouches for nobody, since it may be the one that the user has just cancelled.

**Attempts.** That rule was first tried and undone. Every other initial state was refused once the hosts of the first try were gone, however they had ended. The test of B then passed for both signals. But a sound job whose first host was preempted
stopped with an error, so both cases of `test_the_state_of_a_first_host_that_is_preempted_is_kept` failed, and so did the test of a worker that is killed once. A was then taken to matter more than B, which put going on
before a right answer. Beginning anew from the later host's state was not built, since in A it drops the only copy of the weights.

**Review.** An independent review tried `evict`, SIGINT to one of two hosts, SIGTERM to a host and to its whole process group, and `until=0` with and without a store, below `--min-workers` and under `--attach`.
It found that a worker which alone had had the notice, or had it before its host, counted as a failed try since it exits with 0. A sound job with a random initial state was then refused.
Such an exit is now a preemption (`test_so_is_that_of_one_whose_worker_alone_has_had_the_notice` and `test_also_if_that_worker_had_attached`, which fail without that).
A program that only joins and closes, to save its weights, still counts as a try that has exited; a loop with `until=0` doesn't.

A further review gave that notice to a worker in `aside`, to one that waited for its first step, and to one behind a shell script. Each counted as preempted, and one that then raised an error as a failed try.
