# Checking from outside

**The problem.** The drill's checker was written beside the runtime. A second one had to know every bit of a result of
512 workers without adding 2 GiB a step, and to know who was in a step for which nobody lived to get a receipt.

| question | set aside, on reasoning | chosen |
| --- | --- | --- |
| Was the sum right? | comparing members with each other: all may be wrong alike | a fixed pattern times 256 small numbers a try. The checker adds those, and multiplies once |
| Who was in it? | the receipt's list: that is the runtime's word, and a blackout can leave none | a roll call, summed like any tensor and replayed with the log |
| Is a joiner's state right? | survivors hash 12 MiB every step | the checker keeps the state itself, so only the joiner has to hash |

Checking 1,206 steps of 512 workers took about two minutes on one core.

## A failure that was the test's
The first campaign (`9490cae`, 1,213 faults) reported one problem: a worker raised `Unreachable`, "lost the link to this
host's agent", 20 ms before the log line of a fault that killed half the hosts. The fault sent SIGKILL to one process
after another, and on a machine with a load over 100 the worker ran in between. The error was the right answer.

Excusing that error would also have excused an agent that crashed. So the checker still fails on any error, and the
fault now stops all of a machine's processes before it kills them. Seeds, limits and the workload stayed as they were.

## A wrong guess
The first plan for real machines had one job, with a store. It passed 14 blackouts, which says little about hosts'
syncs, since the store had every step and never lost power. The second job has no store.
