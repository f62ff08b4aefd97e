# Under `--save-every`, a joiner kept memory that it no longer needed

Status: fixed.

**How it showed.** Both runs of [the real size](../real-size.md) with `--save-every` on 9dd0c590 were stopped by the benchmark's guard on the machine's memory. The joiner's heap of results had 37 GB in one and 52 GB in the other,
where a member's has 16, and once it stayed so after the admission. Both are within the hosts' `--memory` of 84 GB, so no bound was broken. But two such hosts don't fit on one machine unless they give memory back.

**How we traced it.** At 3% of the size, on an overloaded machine, we sampled which ranges of the joiner's heap had memory, and whether its sweeper was busy, 20 times a second. Sizes below are in steps, and the state is three.
A member has 3.1. The two figures above are 7 and 10: the six steps that a learner may keep with the open one, and the same with the image of the state.

| cause | in the traces |
| --- | --- |
| The heap kept the free pages of up to nine steps, or as many as `--memory` leaves, which is seven here. That is what a log's backlog needs. Without a log only a joiner has so many, and it never uses them again. | 5 to 6 steps stayed for good. |
| One thread gives memory back and moves it to huge pages, and it did so in order of arrival. The image's return waited for the moves of the image and of every step. | The image stayed for 13 s after its load, which was past the admission, in both traces. |
| A move takes memory for each page that it passes, and went on after its image was dropped. A starting host begins to fetch the saved snapshot, and drops it on learning that there is no log. | A whole image was filled with zeros, and once the next image had to lie beside it. |

**Fix.** While steps are unlogged, the heap keeps the pages of four steps. The sweeper gives memory back before any move, moves 32 MiB at a time, and drops the move of an image that is gone (`worker/src/heap/sweeper.rs`).
It is still the only thread that punches holes or allows pinning, so [no pinned page is given back](../pinned-memory.md). In the same trace the image then went as its load ended, and the heap had four steps 0.3 s after the admission.
The three changes were not measured one by one.

**Wrong guesses.** We first suspected the worker of holding its image, and then the rule that keeps an image for a herd's followers. We also took the image of zeros for a real download.

| not built | against |
| --- | --- |
| Keep as much as the last steps have used | It needs a period, and a log's backlog comes only with each snapshot. |
| Give free pages back whenever the limit falls | The limit follows the last step's size, so a job whose steps differ would pay for new pages again and again. |
| A second thread for the moves | A move could then fill a hole that has just been punched. |

**What is left.** While it loads, a joiner still has the image and every step since. That is what it needs, and `--memory` bounds it.

**Tests.** `without_a_log_the_memory_of_a_joiners_backlog_is_given_back` in `crates/worker/src/heap.rs`, and the two in `heap/sweeper.rs`.
