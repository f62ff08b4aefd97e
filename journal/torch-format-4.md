# PyTorch jobs of format 4

Status: current.

**The problem.** A load must read back byte for byte, and each replayed step must give its old hash. Format 4 saved an optimizer's `state_dict`, and entries that it had inferred from the source.

| option | verdict |
| --- | --- |
| Keep the old layout for stock optimizers | Two ways to save would stay for good, and hand-written optimizers would still need a reader. |
| Return the loaded tree until the first new step | It opens every snapshot, and can replay no log. |
| Keep the inference for old jobs | It would replay everything, and keep 3,000 lines that the closed state was meant to remove. |
| A frozen reader and writer without the inference (chosen) | `_format_4/`. The upgraded program's `extra_state` says which variables were state. |

The first new step carries an [amendment](torch-closed-state.md), at which every worker changes the layout.

**The evidence.** 759261fb saved three jobs for each of 288 programs: the hand-written optimizers of the tests, and the survey's libraries. One was stopped cleanly, one was killed after a snapshot, and one was killed with only
its first snapshot. For 287 programs all three went on, through another kill, to the bits of an unbroken run. The last reads a global through a `functools.partial`, which 759261fb never saved.

**Times.** The old version hashed a formula in place of each time. The first writer only repeated the placeholders that the snapshot had, and so could not replay a step that stores a time for the first time.
The clocks are therefore still marked while such a step is replayed, and at no other time.

**What is left.** The old version decided from the source which variables steer an optimizer, and which names hold times. If the upgraded program declares them otherwise, the hashes differ. The worker then gets
an error which says so, and that a clean stop on the old version leaves nothing to replay.
