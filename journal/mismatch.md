# Whom a mismatch hurts

Status: current.

## The problem
A mismatch used to be raised on every member. The README's loop catches nothing, so one worker with an old script that
also submitted `"loss"` ended every healthy worker. All were restarted, the stale one did it again, and soon every host
had used up its restarts. An independent review found this from outside.

Our own tests missed it because every worker in them caught the error: the test programs, both stand-ins and the
simulator's loop. They showed that the error was right, and never ran the loop that the README tells people to write.

## The rule
The error is raised only on the ranks that it names. For the others the step is refused, and the error is their
`step.refusal`. The leader decides who is named, and each worker compares that with its own rank
(`worker/attempt.rs`). Being named now usually ends a process, so four questions became important.

### Who is named?
| option | verdict |
| --- | --- |
| whoever differs from the largest group, as before | One stale worker ties with one healthy worker, and a stale host with three workers ends a job of one. |
| newcomers, whenever there are any | This blames healthy joiners when one old member goes wrong in the step that admits them. |
| veterans count first, and then all members | Chosen. A veteran was a member of the last committed step. The audit of the state already weighs members so. |

A real tie remains: two veterans that differ, or two workers at a job's start. Nothing tells them apart, and both are
named. The price of the rule is that a lone veteran that goes wrong outvotes its joiners.

### How long may late members take?
A proved conflict waited 300 ms for members that were still computing. If only the culprit and one other member had
arrived by then, that was a tie, and the innocent one was named too. This was harmless while all got the error. In a
test with two of four members 1.2 s late, it named ranks 0 and 1 where only rank 1 was wrong. The leader now waits up to
2 s for as long as the late members could change who is named. It can't wait longer, since the error is promised in
bounded time; so a tie is still declared if all but two members are more than 2 s late.

### When does everyone get the error?
If the script lets rank 0 submit one tensor more, there is always another rank 0, and the job would lose its workers
one by one. If the job needs the culprit to reach `--min-workers`, the others would be refused for ever without an error.
So the third mismatch with no commit in between is raised on all.

Counting every mismatch would bring the old failure back: six joiners with six different extra tensors are named two
at a time, and the third pair would end the job. A mismatch therefore does not count if it names only newcomers,
veterans remain, and the job has enough members without the culprits. Such a series must end, because nobody joins a job
that can step until it commits. The count starts again after the error for all, so that workers that are restarted with a
corrected script don't all fail on the next stale one.

A second review found the count still too quick. At a job's start there are no veterans, and three stale workers that arrived 0.7 s apart were each named
in a mismatch of their own. The third was raised on all, again after every restart. A count only suggests that removal doesn't help, so the
error for all now needs evidence too (`coordinator/culprits.rs`):

| evidence | as when |
| --- | --- |
| a culprit had sided with most members on the same tensor, earlier in this step | there is always another rank 0 |
| without the culprits, and with the spares of other hosts, too few workers are left | `--min-workers` needs the stale host |

We considered not counting mismatches whose culprits are all on one host. That fails for two stale hosts, and ranks 0, 1 and 2 usually share a host.

### What if the stale host has had the job to itself?
The same review started a stale host while nine healthy workers were all in `job.aside()`. It took a step alone, became the only veteran, and
outvoted the nine until their hosts had used up their restarts.

| option | verdict |
| --- | --- |
| No step while all veterans are aside | `aside` promises that the job goes on, and the others may as well be paused. |
| Whoever has ever taken a step is a veteran | The nine come back one by one, and the first ties with the stale one. |
| The worker with the longest service decides | After an upgrade of the script, one old worker that wakes would end the whole fleet. |
| Remember the tensors that most hosts ever agreed on | Tensors may rightly change from step to step. |
| Workers that took steps before the veterans did outrank them, if those are all on one host | Chosen. One host has only agreed with itself, and one host is all that it can cost. |

Each host remembers the first and last epoch in which each of its workers took a step, and reports them with the submissions, so a takeover loses nothing
(`mismatch/seniority.rs`). The steps that the stale host took alone stay committed.

Sweeps found two faults in this rule.
- One returning worker outweighed the lone host however many other hosts agreed with it (seed 73969254 on `5ca7879`: one against four). So one stale worker could
  end several healthy hosts, which the rule was meant to prevent. When returning members challenge a lone host, the group on more hosts now leads, and those who came
  before decide only among equals. The price is that two stale hosts outvote the first healthy worker to return, as they would if both had taken a step.
- A member that exited after it had submitted was reported without its epochs, as if it had never taken a step. Any returning worker then came before it, and the
  wrong one was named (seed 92198673 on `fe7a2dc`). Its host now keeps those epochs for as long as it is a member.

### What about a culprit that is restarted for ever?
Each of its returns costs the job one attempt and two epochs, and each process has a new identity, so holding anything
against the worker is useless. A mismatch that names only newcomers is now held against their host, like a removal: from the
third on, its workers wait 1 s, 2 s and so on up to 64 s. With a shell loop that restarts the worker at once, the job had 74
mismatches in 40 s without this, and 8 with it. The launcher's own back-off can't replace it, since workers may be
started by something else.

## `step.abort()`
Going on without `commit` already ended an attempt, but the other members then carry their submissions and never see
the step again. `abort` promises that the step is offered to all, so it has its own cause in the ledger, and hosts
then forbid carrying. The PyTorch adapter used to provoke a mismatch to get this effect. That would now show in
`status` and count towards the three, so it calls `abort`.

## Can the checks fail?
The stand-ins catch only an error that names them. In the simulator one loop in three catches none. Both checkers
demand that the error is raised on exactly the named ranks, and on others only as the third of a step. With each of
these broken on purpose, 2,000 seeds were run:

| broken | seeds that failed |
| --- | --- |
| the error is raised on every member | 231 |
| it is not raised on the culprit | 265 |
| veterans count for no more than newcomers | 12 |
| the second in a row is raised on all | 74 |

## What is left
The count of three and `last_mismatch` are in the leader's memory, so a takeover clears them. Two cases in which nothing shows who is
stale are in [promises.md](../docs/promises.md#who-is-blamed).
