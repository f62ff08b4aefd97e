# Each PyTorch joiner stalled the job for 16 steps

Status: fixed.

**How it showed.** An independent review ran a small Llama with 300 ms of compute, and added a host every 12 s. The job kept a third of its calm pace.

**Cause.** [The search for an unsaved average](average-outside-the-state.md) listed all of the process's objects twice after each of a process's first 16 steps, for 0.6 s a step, and every member waited. All
members did the same after every 32nd step.

| option | verdict |
| --- | --- |
| Search only in the job's first steps | A process that makes an average late would be found up to 32 steps later, or never under churn. |
| Search in a thread | The listing holds the interpreter's lock throughout. |
| List only the young generations | A collection may have promoted the tensor already. |
| List everything once, before joining, and then `gc.freeze` it (chosen) | Later listings have only the new objects. The old finds are kept by weak references. |

Frozen garbage would never be freed, so a callback unfreezes everything just before each full collection. The next search is then a full one again.

**The finds.** 42 programs, with six forms of average that begin at several steps, were refused at the very same steps before and after the change.

**The pace.** The same job keeps 0.96 of its calm pace: 329 ms a step in calm, and 342 ms under churn (one run, on a busy machine). A search now takes about 20 ms with 400 tensors.

**A wrong first version.** The list of objects had found itself, and that cycle kept every replaced tensor alive, so an average that each step replaces was missed. The existing tests caught it.

**Tests.** `test_no_step_lists_the_objects_that_the_process_had_before_join` and the two after it, in `tests/test_torch_averages.py`.

**On a quiet machine.** A tiny Llama slept 300 ms in each step, while a host joined every 12 s and the oldest newcomer left with a notice. Three runs of each commit took turns on 32 cores.

| | 759261fb | 0bbc8aad |
| --- | --- | --- |
| a calm step, s | 0.324, 0.324, 0.325 | 0.320, 0.323, 0.336 |
| a step under churn, s | 0.492, 0.487, 0.505 | 0.331, 0.332, 0.334 |
| share of the calm pace | 0.66, 0.67, 0.64 | 0.97, 0.97, 1.00 |

## It came back with the survey of all parameters
A later profile found 100 to 124 ms in each of a joiner's first 16 steps, on a loaded machine, and a goodput of 0.76 where 0.80 was possible. The listing was no longer the cost. Sorting its tensors into trained, saved and others was, once for each watched parameter and again for the survey.

| option | verdict |
| --- | --- |
| A joiner skips its searches while older members are left. | Those no longer survey, so an average of a small part that began late would never be found. |
| Search while the step waits for its verdict. | The step's gradients are alive then, and a joiner is often the last to vote. Not built. |
| **Sort once for all parameters, and only if the tensors' memory has changed.** | Chosen. Every step still lists and samples, so each average is refused in the same step as before. |

These are medians of processor time in steps 2 to 16, in ms, on a busy machine. The first model has 400 parameters and a spare tensor for each, like the stand-in. The second is a Llama with 291.

| each added to the rows above | first | second |
| --- | --- | --- |
| before | 37 to 41 | 18 to 34 |
| One sorting by identity and shape, for all | 23 | 11 |
| No sorting while a native hash of all addresses and shapes stays the same, and the listing is grouped natively | 9.3 to 9.6 | 11 to 12 |
| The check for CUDA graphs gives its copies a shape that no parameter has | not measured | 4.9 to 5.7 |

The third row did nothing for the Llama, because instep itself made three tensors of a norm's shape in each step. A program that does so keeps the second row's cost. The rest is the listing (3 ms), the walk for NumPy arrays (2 ms), and the first model's samples (4 ms). No fleet's goodput was measured again.
