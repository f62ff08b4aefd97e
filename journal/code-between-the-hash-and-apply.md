# The program's code between a step's closing hash and its `apply`

Status: current.

## The problem
A worker hashes its state as it ends a step, and applies the step once that is agreed. A change in between became a part of the result, and no replay could give that ([6904 to 6906](bugs/6904-change-while-a-step-is-awaited.md)).
Four kinds of the program's code ran there: `on_commit`, signal handlers, other threads, and the loop itself after it had caught an error of `advance`.

## The rule
**If the program's code has run since the closing hash, the worker compares its whole state again before `apply`** (`Worker::poll_finish`). The step is agreed by then, so it stays in the log, and the worker leaves with a `UsageError` before it has a result.
A share would not do, since a member whose share lacks the change would apply the step. Every member has a hash or a watch of its whole state already.

The rest of the design keeps that comparison out of a usual step.

| the code | how the worker knows | what it does |
| --- | --- | --- |
| `on_commit` | It calls it. | It hands receipts out just before the closing hash, and after `apply`. In between it does so only once the wait has lasted 0.5 s, and 0.5 s more for each 500 MiB of state. |
| the loop, after an error | The call has returned. | It compares. |
| a signal handler | Python writes to a socket of the worker's, by `signal.set_wakeup_fd`, for as long as the call lasts. The numbers are passed on to the program's own file. | It compares. A handler that is still pending runs first. The processes of a group tell their head through shared memory. |
| another thread | It knows only that one exists. | It compares all of a state of up to 32 MiB, and the plain values and shapes of a larger one. |

## The options
These were reasoned about, and not built.

| option | verdict |
| --- | --- |
| Compare again in every step. | One more hash of 15 GB is too dear. |
| Hand receipts out only after `apply`. | A worker that waits for minutes would sit on its receipts, and each would come a wait later. |
| Keep the watch on during the wait. | It needs privileges, and covers no PyTorch job. |
| Count each check for Ctrl-C as the program's code. | Every wait of over 100 ms would cost a hash. It also misses a handler that is pending when `apply` begins. |
| Compare if the program has any handler. | A `DataLoader` installs one. |
| Wrap the handlers. | `signal.signal` removes native handlers that are chained to Python's, and the program would see other objects. |

## What it costs
- A callback now runs before the closing hash, where it used to run in the wait. So the other members wait for it in this step, and not in the next.
- A receipt that comes during the wait is handed out after `apply`, or after the time in the table.
- Each step makes a few more system calls for the signals.
- A program with threads has its state looked up once more in each step, and hashed again if that is small. So has one whose timer sends a signal in each wait, at any size.

[A change while `apply` itself runs](bugs/change-while-apply-runs.md) is still missed.
