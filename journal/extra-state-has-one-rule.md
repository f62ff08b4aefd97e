# A module's extra state has one rule

Status: current.

What `get_extra_state` returns was treated in three ways. A plain module got a copy at each load, so the program's own name for the object no longer reached the model. A module with a compiled block kept its equal objects.
And with such a block or under DiLoCo, the loop could set the numbers, because 0.2.0 had not noticed. That took swapping the job's values in for every read, and gave two wrong models (4133 and 4244).

Now **only `on_apply` changes it, and every load keeps the objects that are equal** (python/instep/torch/_state/references.py). The swapping is deleted. A loop that sets such a number in each step sets an attribute that is not saved instead, which keeps the job's hashes.

## What failed
A prototype called `set_extra_state` only if the value differed. But a snapshot's arrays are restored in place before that call, so they always look equal, and what the module derives from them would be stale. So the call is always made, and equal objects are put back afterwards.
They are put back in the module's layers too, since it may have handed the loaded object on.

## An object with two saved values
0.2.0 with a compiled block, and 594fb2cb without one, could save a dict once as the module's and once in `extra_state=`, with different values (4126). Nothing says which the forward pass should read.
The load is refused if it takes such an object from the module, whichever version saved it. An argument that chose one value would have to keep the other in the state until the next step, for the hashes. Giving the module its own copy does that with no code.

The same program, killed under those versions before its first snapshot, fails its replay by a hash instead, and has the same remedy.

## What DiLoCo had frozen
0.2.0 saved no `requires_grad` under DiLoCo, and sent zeros for a frozen parameter, so a freeze left no trace. A thaw was guessed from what the last step had trained.
Now a job without saved flags asks for `frozen=` if it shows a thaw, or has an `on_apply` whose steps were not all replayed. `unsaved_flags` stays, to carry a replay's flags and that answer into the next step.

| option | why not |
| --- | --- |
| Ask only if `on_apply`'s bytecode names `requires_grad`. | It misses a `partial`, and a helper in another module. The price of asking is one argument, once. |
| Ask every DiLoCo job of 0.2.0. | It would stop all of them, for a loop that freezes in one step and never again. Such a loop still resumes with the parameter thawed, as it did under 0.2.0. |
