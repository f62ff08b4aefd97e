# Keeping a step on request

Status: current.

**The problem.** To evaluate the present model, a user had to wait for a multiple of `--keep-every`, or restart the coordinators with another value.

| option | verdict |
| --- | --- |
| Keep the newest snapshot | It may be many minutes old, and under `--save-every` a whole interval. |
| A new kind of snapshot, with its own entry in the ledger | It would repeat all that [kept steps](kept-steps.md) do about lost hosts, takeovers and joiners. |
| Add the step to those that the job wants to keep (chosen) | The commit record has a set of requested steps, and every other rule is unchanged. |

The leader chooses the step after the newest agreed one, since an entry that passes the newest may already be on its way. The set reaches the store with the next record.
If the leader is lost before that, the command's next question makes the new one choose again. So nothing waits for the request to be saved, and the number is printed only at the end.

A requested step counts towards `--keep-last`. A step that never expired would need a command to delete it, and a bound of its own on the record's size.
