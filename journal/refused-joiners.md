# Saying why a joiner was refused

Status: current.

**The problem.** A host whose `LambdaLR` had another horizon died of "drift". No message named the schedule, and the host was gone from `instep status` before anybody looked.

## The reason reaches the leader
Most refusals are raised in Python, where the agent can't see them. A message on the worker's socket would come too late, since an error closes the job before it is known to be uncaught.
So the process writes its last error into the status page as it exits, the launcher reads it, and the roster carries it. A roster is repeated to each new leader, and a single message would be lost in a takeover.
The leader remembers the last 16 hosts for an hour, in memory. A ledger entry for each would let a crashing host write to the ledger without end.

## The schedule is named
| option | verdict |
| --- | --- |
| Refuse a `LambdaLR` that gives another rate than the job has | A restart with another function takes effect today, and the transformer example relies on that. |
| Save the numbers in the function's closure and globals | That is a guess at what the function reads, and it changes every job's state. |
| Once the worker is given up, call its function with the count that it last loaded (chosen) | It changes nothing for a sound worker. If the rates are equal there, as at step 0, the error still names the function as a suspect. |

## A broken device is not a broken sample
A worker that is restarted gets the same samples if the job has waited for it. So three exits name the samples only if they came from several hosts, or from several workers of a job's only host. Otherwise they name the host.
A job of one worker can't tell, and names both causes.
