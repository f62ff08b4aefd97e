# PyTorch jobs of format 4

**The problem.** A load must read back byte for byte, and each replayed step must give its old hash. Format 4 saved an optimizer's `state_dict`, and entries that it had inferred from the source.

| option | verdict |
| --- | --- |
| Keep the old layout for stock optimizers | Two ways to save would stay for good, and hand-written optimizers would still need a reader. |
| Return the loaded tree until the first new step | It opens every snapshot, and can replay no log. |
| Keep the inference for old jobs | It would replay everything, and keep 3,000 lines that the closed state was meant to remove. |
| A frozen reader and writer without the inference (chosen) | `_format_4/`. The upgraded program's `extra_state` says which variables were state. |

The first new step carries an [amendment](torch-closed-state.md), at which every worker changes the layout.

**What is left.** The old version hashed a formula in place of each time, which only the marked clocks can work out. The writer repeats the placeholders that the snapshot has. So the log of an optimizer that keeps
times replays only if the snapshot already has each of them. Otherwise the worker gets an error which says to stop the job cleanly on the old version, and the job is as it was.
