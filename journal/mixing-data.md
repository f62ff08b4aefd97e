# Mixing data sets

Status: current. [The job's plan](data-plan.md) has replaced the comparison of stages.

## The problem
Pretraining draws from several sets by weights, and changes those in the middle of a run. A hand-written mix repeats or skips items at such a change, and the job can't see that.

## From a position to an item
Set `i` gives its own positions 0, 1, 2 and so on, in the order of the job's positions. So its passes are those that it has alone. Within a stage, each set takes its rounded share of what the earlier sets leave.
That is whole-number arithmetic, costs one step for each set, and needs no table. The options were judged by reasoning.

| option | verdict |
| --- | --- |
| Draw the set by a hash of the position. | A set's own position is then a count over all earlier positions, which needs a table or a scan. |
| A table of the largest deficit, as Megatron-LM builds. | It grows with the job. |
| Sort each pass's draws by their micro-batch, so that a worker reads in order. | The order then depends on later weights, so changing those would repeat items. |
| Let each micro-batch's lane draw by itself. | Reads stay in order, but lanes reach the end of a pass at different times, so an item could come twice before another has come once. |
| **Rounded shares.** | Chosen. Its cost is that reads jump, which token files bear well, and streams badly. |

## What the job compares
A stage's identity is a digest of its sets and weights, and of all earlier stages. The job keeps it as the order of a data set with one item, whose count of passes is the position that it has reached. So no saved type changed.

The first design let the rules for other data sets judge a stage. They accept a new set if the program has also made the old one, and a program with new weights in the past has made both.

The second took the reached position from the reads. A loader reads some steps ahead, so a job that was stopped at `p` would have refused new weights at `p`. It is now taken from the step's samples.
This assumes that a mix is indexed by the job's positions, as the manual says.

Two members may differ in a stage that begins inside a step. The one that has it waits for the step's reports, as for any new set, and is refused if the other has dealt beyond its start.

With ten sets and twenty stages, a step of four samples took 2.1 ms of processor time, against 1.0 ms with one set (one run each, on a busy machine).

## Left
A stream in a mix makes each worker read the whole job's items of it. A retired set must still be opened, since its identity is part of the earlier stages'.
