# The Python front

A step has about 400 submissions, 400 lookups in `apply`, and one walk over a state of about 1,200 arrays. At three
steps a second with some 16 ms to spare, a few microseconds on each of those is a visible share of goodput.

Figures are medians over 200 steps with four-element tensors, Python 3.11, on a shared and heavily loaded machine.

| for each array | NumPy | PyTorch |
| --- | --- | --- |
| `step.submit`, with a dummy in place of the worker library | 0.57 µs | 2.35 µs |
| `step.submit`, with the real one (load average over 100) | 1.11 µs | 3.83 µs |
| `update[name]`, dummy / real | 0.17 / 0.28 µs | the same |
| walking the state in Rust, including a list of names built for the measurement | 0.39 µs | 2.22 µs |
| a bare walk in Python with `json.dumps`, before any pointer is read (best of five) | 1.04 µs | not tried |

## NumPy's C interface, not the buffer protocol
The plan was the buffer protocol. It has no code for bfloat16: `memoryview` of such an array raises "cannot include
dtype 'E' in a buffer". The C interface reads any type and can make views as well. PyTorch and DLPack tensors become
NumPy views in Python first, which is the 2 µs more above, and keeps PyTorch out of the native module.

## Updates are always NumPy
A worker that replays a step submitted nothing, so "the kind that was submitted" does not exist there, and `apply` must
see the same thing both times. bfloat16 is `ml_dtypes.bfloat16`. Raw `uint16` would turn `w -= update["w"]` into a silent
wrong answer, and widening to float32 costs a copy. `ml_dtypes` is imported at the first bfloat16.

## Results that outlive `apply`
`state["m"] = update["g"]` is natural to write, and would leave the state pointing into memory that the next step
reuses. Copying at every lookup is safe but doubles the bytes touched. Raising whenever a view is still referenced
would also punish a traceback or a harmless global. So a view that is still referenced when `apply` returns is moved
onto a copy of its own. Slices of it can't be moved; one that is found in the state is an error that names it.

## Restoring in place
Users hold references into their state, so containers and arrays are refilled where they fit. The trap is two entries
that start as one array (`{"m": zeros, "v": zeros}`) and are rebound by `apply`: refilling both would give both the
second's bytes. An array is therefore written once, and a second entry keeps it only if the bytes are equal, which
also leaves tied weights tied.

A first version put a hash of the starting model in the saved tree, to tell a state that has grown from another model.
The worker library does that for every language, so it was taken out again.

## `all_gather` waits
Uneven lengths need an exchange before the tensor's shape is known. Putting the second half off until `wait` would let
the call return at once, but a member that waits for something else first would then hold up those that wait for the
gather, and be reported as a cycle. Waiting in the call is easier to predict.

## One wheel, two native files
maturin builds a module or a binary. A console script that calls into the module would cost an interpreter's start for
each of the thousands of processes in a drill, so a small build backend compiles the command and hands it to maturin as
data. `make build` skips wheels: one cargo call and two copies.

## What the first real-process tests found
A worker that was removed for being late was admitted again 11 ms later, at the very next commit, while it was still
stuck in its old step: it was level with the job, and that was all that a candidate had to be. One slow step cost four
epochs and two stalls. A removed worker is now no candidate until it says that it is back in its loop.
