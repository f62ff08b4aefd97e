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
