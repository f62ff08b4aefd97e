# What names an attempt, and what opens one

Status: current.

## The problem
Promises 1 and 5 fail if anything from one try at a step is taken for part of another. The starting design named an
attempt by (term, epoch, step, attempt number) and had the leader send a message to open each. Working through a ledger
that comes back old showed two holes in that, before any code was written. Terms and epochs can then be used twice, so
the four numbers are not unique. And an attempt that is voided by a message, as after a mismatch, leaves no trace, so a
later leader that finds its shards can't tell that workers were told "refused".

## Options
| option | for | against |
| --- | --- | --- |
| Four numbers, opened and voided by messages | no ledger write for a retry | the holes above; assignments and member lists must be sent and kept in step |
| The same with a random nonce | unique | the second hole stays |
| **Every void is a ledger entry, and the attempt is named by that entry's index and hash** | unique, since the hash covers the chain and a term's nonce; nothing to send but entries | a retry costs an append (1.8 ms on etcd); every agent folds the whole record |

We chose the third, on reasoning. The leader streams entries, agents fold them with the same `Record::apply`, and members,
samples, audit duties and verdicts are all functions of the record. A takeover or a reconnection is one message, the
record. It also gave the cold start its evidence for free: an agent that outlives the ledger remembers all of it.

## Carrying without a race
The design settled "looking against carrying" with an atomic word that worker and agent fight over. We made the worker
the only one who decides. It reads its messages in order, between its own calls; on a new opening it either stores the
new attempt's hash over the old one in shared memory, which is the carry, or refuses its step. The agent reads a queue
only while that word names the open attempt. The price is that a paused worker can't be carried until it wakes, and it
could not have finished the step anyway.

One race is left, and it is not the worker's: a sum that is running when the attempt is voided may read tensors that a
refused worker has begun to overwrite, and a peer that hasn't heard yet could hand out the result. So the agent changes
its own word before it tells any worker, and a sum is sent only if that word still stands after the last read.

## The catalogue
Numbers handed out by the leader need agreement, go stale, and must be collected. We use the 64-bit hash of the encoded
signature instead. A worker writes the signature (about 50 bytes) beside each submission, and the agent decodes only
those that it hasn't seen; the leader asks one host, once, what a new key stands for. Anyone may forget any key at any
time, which is what bounds the catalogue when names change every step. The full signatures end every round's buffer and
are under the digest that hosts vote on, so a collision can't commit. The price is 8 bytes a tensor in a report instead
of a bit: 3.2 KB a host a step. See [negotiation.md](negotiation.md) for what that costs.
