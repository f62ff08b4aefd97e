# Two leaders, or two jobs, in a store that has lost records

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
in the middle of one. So each record of the last term is read, and this term's are read until one is ours. A running job makes one more
request every 2 s, off the step's path. A damaged record may be anybody's, and stays.

Reading every record would close the last case, in which another job's leader fills exactly the numbers that the store has lost of
this term. It would cost a request for each commit, and no sweep has shown that case. A deletion that is on its way while the store is
emptied and given another job can't be stopped either.

## An agreed step after `instep recover` has chosen a history
The other history's leader had deleted our snapshot, which it no longer needed. `recover` kept our side with one agreed step, and members
that wait in `commit` can't save a snapshot, so that step got a receipt although the store could not rebuild it. Agreed steps are now
given up in that case, as they are when the store itself is given up.

## Two live leaders, and a lost fence
This one is not fixed. A rival on a copy of the ledger fences the store, and the hosts tell their workers that the step which they had voted
for is refused. The store loses that fence, and the first leader commits the step in its place.

| who | can't tell this from |
| --- | --- |
| the rival and the hosts | a standby's takeover, in which the step must be refused. A copy of the ledger has the same claims. |
| the first leader | a step whose hosts are slow, or have died after saving it. Its ledger and its store answer as they always do. |
| the next leader | a step that `status` or `export` has reported as committed, which it must keep |

A round trip to the hosts before each commit would narrow the case to hosts that are cut off. It would not end it, since a leader with a
store must go on without dead hosts, and it would slow every step. Answering "unknown" in place of "refused" would end a worker at every
takeover. The state stays right: the workers replay the step. The pair is now among [the limits](../docs/promises.md#where-the-job-goes-on).
The oracle doesn't excuse it, and no sweep has shown it.
