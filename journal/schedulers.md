# Running under a scheduler

Status: current.

**The problem.** instep assumed that one supervisor sends SIGTERM to one process. Schedulers signal every process, warn with other signals, run the same script again, and read exit codes. Clouds send no signal at all until it is too late.
Only the chosen options were built. The others were rejected by reasoning, unless a run is named.

## A signal to every process
| option | verdict |
| --- | --- |
| Give workers their own process group. | Slurm and systemd signal a cgroup or a process tree, so it would help only with `killpg`. |
| Start workers with SIGTERM ignored. | PyTorch's loader installs a handler of its own, and `Pool.terminate` would hang. It is right for SIGUSR1, SIGUSR2 and SIGHUP, which no library uses to end its children. |
| Swallow any error after a notice. | The step is still aborted, and real errors are hidden. |
| Set a `worker_init_fn` in `Sampler.steps`. | It misses every other loader, and the death of an idle evaluation loader raises an error too. |
| **Children obey SIGTERM only from their own program.** | The handler reads the sender's pid. Forked children inherit it, and `instep.torch` wraps the private function in which a loader sets its handlers. |

A child that `multiprocessing` spawns imports the program, and so installs the handler when it imports instep. The fork server, which is Python's default from 3.14 on, is told to import it, and its children inherit the handler.
Other commands, such as `curl`, still end. Only an ignored or blocked signal survives `exec`, and either would make the program's own `terminate()` hang.

As pid 1, the command forks and the parent only reaps and forwards. Reaping in the launcher would race with its own waits, and would not help `instep init`, which has no handlers.

## Exit codes
A Kubernetes Job replaces no pod once one has exited with 0, so a preemption must have another code. A notice during the work after the last step gives 0. One between two loops does not, although the job counts as finished then,
since the second loop was cut short. A failure after the notice gets the preemption's code, since the notice may have caused it.

## A worker that hangs
The table is in `host/hang.rs`. Killing whoever is idle for its `timeout` would kill a lone worker with the only state, and all members during a long evaluation. Killing only non-members would leave a job with
`--min-workers` equal to its size stuck for ever. So a member is killed once another member has joined since it hung, which shows that somebody waits for it and could load the saved state.

The first rule asked for half of the members. With two of three hung, that could never be met. One joiner proves as much about the saved state as many do.

A job in which **every** member hangs still waits for an operator. Nobody waits for anybody then, so it looks exactly like an evaluation inside the loop. The same holds if the hung members are a majority and reach `--min-workers`
by themselves, since a joiner is then admitted only at a step boundary.

| option | verdict |
| --- | --- |
| Kill all at their `timeout`, if every step is committed. | No step is lost, but a program that evaluates for longer than that works today. It would skip each evaluation in silence, or fail after `--restarts` tries. |
| Kill only those that use no processor time. | A hung GPU call spins, and a loop that waits for data, a remote evaluation or a debugger does not. It is wrong both ways. |

### After a notice
Such a worker was killed only at its `timeout`, 600 s by default, so its host outstayed the 25 s. Now it is killed 20 s after the notice, if it has not moved for 10 s and three steps' time. That is no failure, so the exit code is the preemption's.
With a store that has every agreed step, even the last member is killed, since its machine is about to go. Without one, only a worker that the job has gone on without is.
A plain deadline for all was rejected: it would abort a healthy step of a minute under a notice of two. The price is that long work inside a step is now cut short by a notice, unless it is in `job.aside()`.
That price was [too high](bugs/notice-kills-a-healthy-worker.md). A member is now killed for a notice only if it [shows no sign of work](bugs/hung-member-outstays-a-notice.md).

## A sample that crashes its reader
Each crash uses up one of `--restarts`, and that stays. No sample may be skipped in silence, so the job can't get past this one, and the run must end with its name. Restarts that didn't count would only repeat the crash for ever.

## Notices
Polling once a second is the same for all three providers, and needs no long-lived connection. A failing service is never a notice, or one outage would empty the fleet. Azure shows every machine of a scale set all of its events,
so they are filtered by name, and none is acknowledged, since that would shorten the notice. All three were tested only against mocks.

## Creating the job from a script
`instep init || true` hides every real refusal. A marker file can disagree with the store. `--if-missing` lets the leader decide, and needs a store. The first version answered only from the ledger, and the run on Slurm found the fault:
after a requeue the ledger is empty, and recovery refuses a second job by itself.

## Metrics
- **Scalars** go from rank 0 to the leader in one small message a step, and only if the step has any. Sampling them would miss a loss spike. The agent could have read them instead, but its control thread touches no tensors.
- **Causes of removals** are a type that is set where the decision is made. Parsing the epoch's reason would break with each rewording, and that text is cut off when many hosts go. The causes are not saved, so each coordinator counts its own.

## The wheel
maturin checks only the extension, and the wheel also holds the command, which was linked against the build machine's glibc. zig links both against 2.28 without a container, and `auditwheel` checks the whole wheel.

## Slurm's scratch directories
Each requeue left the hosts' directories on every node. Removing them whenever a host exits could delete the only pieces that can repair a store. So the script removes them only if `instep status` says that the store is whole.
After a preemption's SIGTERM it can start no step, so those stay until a later start ends on the same node.
