# The last gaps in the checks of a program

Status: current.

The manual listed nine ways in which a program, or a job of an earlier release, could go wrong unseen. Each is now ended by a rule, or has a proof that no design could see it. The options that were not chosen were judged by reasoning.

## The rank
The watch for a read of `RANK` began with `import instep`, and only forked children shared what it saw. The first question was whether the launcher could stop misleading programs at all.

| option | verdict |
| --- | --- |
| Leave `RANK` unset until `import instep`. | `os.environ.get("RANK", 0)` and a shell's `$((7 + RANK))` still give 0 in silence. A process group that is made first would fail. |
| Give it a value that is no number until then. | Lightning converts it as it is imported, so the order of imports would decide whether a program runs. |
| Give each launch its own number until then. | Seeds would differ, but `if rank == 0: save()` would never save, which is worse. A worker of several processes needs true ranks anyway. |
| Refuse every loop that ignores its samples. | It refuses benchmarks and examples that follow the released manual. |
| **Watch from the interpreter's start.** | Chosen. A `.pth` file imports the watch, as coverage tools do, and only if `INSTEP_LAUNCH` is set. |

The watch is a module beside the package, since importing the package would load NumPy before the program has set its number of threads. The first interpreter of a launch keeps the finding in a memory file, which its descendants open.

**A shell's read is a limit.** Take `python train.py --seed $((7 + RANK))`, which is a mistake, and `python train.py --seed 7` for a benchmark that ignores its samples. With `RANK` at 0 or unset, both start the same process, and no launcher learns which variables a shell has expanded. The third row rules out any other value.

## New data sets
[They now enter with their first step](data-order.md#how-members-agree), by a further tensor when the report has no room.

**Copies are a limit.** Program A copies a set before its loop, evaluates on the copy, and trains on its own arrays. Program B trains on the copy. Both make the same reads and submit gradients. A may change its held-out set, and B may not.

## A checkpoint that is left out
A trainer notes a checkpoint as its best before the file is published. If no hash ever confirmed it, no later checkpoint that was worse got saved, and the job could end without a best one.

| option | verdict |
| --- | --- |
| Before each decision, forget every best whose file is missing. | A callback may move or upload files on purpose. The score of the checkpoint that it displaced is gone by then. |
| Hold the callback's decision back until the state is confirmed. | `on_save` and early stopping read it in the same hook. |
| **The next step carries the choice, with the books as they were before it.** | Chosen. After that step one member looks whether the file is there, and all go back if it is not. |

The step is saved, so a successor or a restarted job decides alike. The member that looks first takes away the drafts of that step, so a writer that was paused before its rename can't publish afterwards and delete the restored best.
The checkpoint itself stays missing, since its state is not known to have been the job's.

## Compiled code before PyTorch 2.6
Those versions have no stance that turns compiled functions off. Replacing their private `set_eval_frame` would be code only for old programs, which no test here could run. So `join` refuses them.

## Jobs of earlier releases
A trainer's sampler could be compared after all, since 594fb2cb saved a fingerprint of its first epoch. A difference was taken on trust, because a hook may explain it. Now it is refused, and `--adopt-settings` is the program's way to say so.

The rest was never saved.

| the job that is resumed rightly | the one that is not, with the same records |
| --- | --- |
| It had `Shards(global_batch=16)` under `join(global_batch=8)`, and now has 16 in both. | It had 8 in both, and now has 16 in both. |
| Its sampler is unchanged. | Its new sampler gives the same first 4,096 items, and others later. |
| Under DiLoCo in 0.2.0, its loop stopped using a parameter in some step. | Its loop froze that parameter in that step, and goes on using it. Both sent zeros. |

Asking the user would add nothing in the first two rows, since the arguments are the answer already. In the third, `frozen=` is the answer. Demanding it of every such job would stop them all for a loop that 0.2.0 itself resumed thawed.

## Variables, `local=` and `records=`
A hook that adds each batch's tokens to a variable is right if it feeds this process's meter, and wrong if it is meant as the job's total. The calls are the same, and the difference lies only in what a person makes of the number.

To see whether an update depends on a named entry, a check could run `apply` again with other values there. For any values that it tries, `if count == n: rate /= 10` with a large `n` acts like an independent `apply`. And nothing tells a NaN that came from a record from one that an overflow made: [a watch for that stopped sound jobs](bugs/2602-cleared-record-is-taken-for-ruin.md).
