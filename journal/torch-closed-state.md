# The closed state in the PyTorch adapter

Status: current.

**The problem.** The adapter guessed which of an optimizer's objects were state, by reading its source and marking clocks. Each fix of a guess made another program wrong, because a sound and an unsound program
looked alike. [closed-state.md](closed-state.md) has the rule that replaced the guessing. This entry has the adapter's part.

## Saving optimizers and schedulers
A survey resumes the optimizers, schedulers and averages of seven libraries from a snapshot and from a log, and compares each with a plain loop, bit for bit.

| option | exact, of 212 | verdict |
| --- | --- | --- |
| `state_dict` alone | 207 | It loses a wrapper's counter in silence. |
| `state_dict`, with inferred attributes and variables | 200 | The old design. |
| attributes, and a refusal for anything else (chosen) | 209 | Two more are refused, and are exact after a short change. |

Everything but the arrays is one JSON text for each owner. The job also saves an inventory of what its first worker had at `join`. Without it, a worker that had loaded a checkpoint of its own, or that joins
for a second time, would encode the same state in another way.

## Adding a part to a running job
A refusal may come late, so a corrected program must be able to go on.

| option | verdict |
| --- | --- |
| Save the new part from the first load on | The state would not read back as the snapshot, and the log's hashes would not match. |
| A flag in the next step, after which each worker saves its own value | A new average starts from each worker's own random weights, and a replay would have another value again. |
| One worker sends its value with the next step (chosen) | The step is tied to its epoch, and the log has the value once. |

The value comes from the member that has applied the most steps since its load, since the refused step has changed the part. If every worker stops cleanly between the replay of that step and the next one,
the part begins from its first value. The same amendment carries [new settings](changed-settings.md) and [the move from format 4](torch-format-4.md), so the protocol has no new rule.

## A module's attributes
Saving them was [tried three times](bugs/torch-loops-that-look-sound.md). Now a step may not read one that an earlier step has left, which takes a trap for reads.

| option | verdict |
| --- | --- |
| Take the attribute out of the module, and let the class raise | A `deepcopy` at the top of a step would lack it, and an assignment between two loops can't be seen. |
| Give the module a subclass for that time | Set aside, on reasoning: `torch.compile` guards on the class, and a copy would keep it. |
| A property on the class, removed once every trapped module has been set (chosen) | A loop that sets its attributes at the top of each step compiles once. |

A Llama with dynamic rotary embeddings keeps the length of its cache in such an attribute. So names that an installed package's own `forward` assigns are exempt. Exempting all of a library's modules
would have missed `layer.attention_dropout = 0.1`. Non-persistent buffers are compared by three sums with a tolerance, and not by a checksum, since another CPU may round a table of sines differently.

## Times
A lone worker can't notice that its optimizer stores a time, so the first step is taken twice. The prototype did so for every hand-written optimizer, which runs their hooks twice and missed whole seconds.
Now it is done only if the optimizer's code names a clock, and the two tries are a second apart.

## Statistics that an evaluation has moved
They can't be saved: a worker that is killed just after its evaluation leaves the same data as one that is killed just before. Carrying them into the next step was the old design, and a restart changed the model.
Dropping them would lose `update_bn` in silence. So they are refused. That costs programs like the DCGAN tutorial one line.

## Frozen parameters
None of 600 random programs that freeze and thaw gave a wrong result. One of them runs every epoch's loop and was refused all the same (seed 5011 of `tests/test_torch_freezing_fuzz.py`).
It sets a flag after `join`, reverses that in step 1, and is resumed inside its first loop. That process could not tell the line from one that is meant for its next step.

Each step now submits its loop's `until`, and the state has the flags with which that loop began. A process that resumes in a loop with the same `until` may set those flags again.

Seed 5011 itself stays refused, since its first run ends with `until=1` and its second goes on with `until=2`. A program with epochs of one step, which thaws before its second epoch and skips finished ones, makes exactly the
same calls in both runs. The first wants step 2 frozen and the second wants it thawed, so no design can accept both. The same holds for loops without an `until`. Setting the flag before `join` mends either.

## Costs
CPU time of a whole step for a Llama with 399 tiny tensors, in ms. Each is the median and the range of three runs on a very busy machine, so only large differences count.

| optimizer | 759261fb | now |
| --- | --- | --- |
| AdamW | 96 (94 to 117) | 88 (86 to 110) |
| Lion | 88 (80 to 92) | 80 (75 to 100) |
| Lion, with an average in `on_apply` | 150 (141 to 155) | 113 (103 to 113) |

The checks of what `apply` reaches, of modules' attributes, of flags and of averages took 2.2 to 3.7 ms together there, and the older guard took 5 to 11 ms. The aim of 2 ms for all of them is not met.
Keeping the model's `state_dict` saved 3 to 4 ms, or 8 with an average. The short form for an optimizer's entries saved Lion 3 ms.
