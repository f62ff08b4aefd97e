# Restarting failed workers

Status: current.

## The problem
A worker that failed was restarted at once, three times in the life of its host. An independent review showed both
halves to be wrong. A worker that fails in its first step used up its restarts as fast as it could start, and each of
its tries aborted an attempt of the whole job. And in a run of weeks, the fourth unrelated crash lost that worker for
good.

## What was chosen
The first restart is immediate, since most failures are one-offs. Later ones wait 1 s, 2 s and so on, up to 30 s
(`crates/agent/src/restarts.rs`). The question was what should reset the count. The options were judged by reasoning.

| a worker is healthy once it | |
| --- | --- |
| has been alive for a while, as in systemd and Kubernetes | no: one that waits 600 s for its timeout, or fails after minutes of start-up, is restarted for ever |
| has taken part in one committed step | no: one that runs out of memory in its second step is restarted for ever, with no delay |
| has applied steps for a while | no: a learner replays steps without ever running its own forward pass |
| **has taken part in committed steps for 30 s, and in ten at least** | chosen. The ten keep two steps with a long wait between from counting |

The 30 s are short on purpose. A worker that fails once a minute costs the job one aborted attempt a minute, and is still
worth having.

## What the delay could have broken
- A host exits when its last worker has. It now also counts the restarts that are waiting.
- When a job ends, the other hosts leave with its state. A worker that was restarted 30 s later would find nothing to
  load, and wait for its timeout. So the end of the job cuts every delay short.
- A preemption notice cancels waiting restarts, and the host exits with 1, as it does for a failure after the notice.
