# Sharing an evaluation out

Status: current.

## The problem
An evaluation that was divided by rank got the slower worker removed as late. In `job.aside()` the job went on, so the workers evaluated different steps, and a resize lost or repeated a share.

This entry was written after the code. The options that were not chosen were rejected by reasoning.

| option | verdict |
| --- | --- |
| Make it a part of the next step, with a collective | Any loss refuses the step, so all shares are computed again. A joiner that has not reached the call is a mismatch. |
| Make it a step of its own | It would be in the log, and would shift the steps' numbers. |
| **The leader deals shares to whoever asks, and nothing is saved** | Chosen. It ends whoever is lost or has just joined. The table is in `coordinator/step/evaluations.rs`. |

A joiner has missed earlier calls, so counting calls can't tell which are the same. They are matched by the step and by the lines that they come from, or by `name=`.
The sums are added in the order of the items, so they don't depend on who computed a share, and only among [workers with one state](bugs/7003-drifted-member-enters-an-evaluation.md). They pass through the leader, so they are limited to a mebibyte.

The scripts are in `crates/sim/tests/scripts/evaluation.rs`, and `tests/test_shared_evaluation.py` kills a worker in its share.
