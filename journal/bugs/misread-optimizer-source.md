# The adapter misread an optimizer's source

Status: fixed. No source is read any more. `tests/test_torch_look_alikes.py` has each of these optimizers, with and without its declaration.
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** An independent review of that fix compared resumed workers with a plain loop. These optimizers gave a wrong model, or a state with another hash:

| what the optimizer does | cause | fix |
| --- | --- | --- |
| It keeps momenta or the last norm in a global dict, by index, and is resumed after step 1. | A new entry was taken for a cache's until it changed. | `_writes.py` reads whether entries are updated, through local variables and arguments too. |
| A global counter decides when `save_norm` is called, or a tensor is passed to `apply_error_feedback`. | The names look like those of reports. The counter had been saved before the first fix. | What such a function of the program assigns or writes depends on its calls. |
| It records a global counter, or the mean of a global list, in its own attributes. | They steer nothing, but the attributes are hashed. | What those depend on is saved too. |
| It updates a long history, a large table or a large array. | They were taken for data. | They are watched if the source updates them. |
| It counts in a decorator's closure, a function's attribute or a global list of objects. | `_reach.py` skipped wrappers and containers. | It follows them. |
| It has no source. | Nothing was taken to steer. | Every name that the bytecode loads steers, unless it is only added to. |
| Its file is edited between the import and `join`. | Functions were found by their line. | The best match of that name is read. |
| Another optimizer keeps a time under the name of its counter. | Reported times were blanked in every optimizer. | They are blanked only in their own, its wrappers and what it wraps. |

These sound programs were refused, or their workers had different states:

| what the program does | fix |
| --- | --- |
| The step uses a global scratch tensor, which is partly uninitialised or which the loop uses too. | An array that is overwritten before each read is not state. |
| The step feeds a global meter with an attribute `sum` or `values`, and calls a method of that name on something else. | A call of a built-in function, or of a method that tensors, lists or dicts have, reads no such attribute. |
| One rank collects norms for `add_histogram`, a plot or a queue. | More names count as reports. |
| One rank imports a module that has a variable with a counter's name. | Another file counts only if it names the counter as an attribute or imports it. |

**Test.** `tests/test_torch_look_alikes.py`, where the case for each row fails without the fix. One case that is left is expected to fail.

**Cost.** A large container that the step updates is walked in every step. Without a source, statistics that the step reads are state, so the loop must leave them alone.
Reports are still known by their names. Statistics that go to a call with another name, such as `callback(norms)`, are state too.
So is a statistic that has the name of a value that steers.

**Review.** An independent review ran Muon, SOAP, Shampoo, Lion, Sophia, Prodigy, a schedule-free optimizer, LAMB, RAdam and Lookahead, in short forms of their usual sources, and the Adafactor of `transformers`.
None was misread, but [three were refused for other reasons](common-optimizers-are-refused.md).
