# The Python front

Status: current.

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
second's bytes. The first rule was that an address is written once, and a second entry keeps it only if the bytes are
equal. That left tied weights tied, and we took it to cover views. It did not. With a flat buffer and a view of its first
element, both have one address and different lengths, so the buffer was replaced by a copy and the views never changed
again. Every replica made the same mistake, so the hashes agreed, and the job finished with a wrong model.

| option | verdict |
| --- | --- |
| compare address ranges instead of addresses | Mends that case. Equal values still don't show whether two arrays were one, and a view that `apply` made is still lost. |
| refuse all sharing but identical arrays | Flat buffers with views are how fast optimizers are written. |
| save how the arrays overlap, and reproduce it | chosen |

Each group of overlapping arrays is saved as offsets and strides. If the worker's own arrays have that layout they are
refilled; if not, the views are made anew. The sharing counts in the hash of the model, so a joiner whose weights are not
tied is turned away rather than rewired behind its own references. An object's `load_state_dict` is out of our hands, so
every load is read back and compared with the snapshot. That also finds one that forgets a counter.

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

## A worker that has just woken has nothing in the cache
With 512 workers on 32 cores, calm steps took 333 to 336 ms with the Python stand-in and 322 ms with the Rust one. The
table above hid why: it is of a hot loop, and a real backward pass sleeps between a few submissions at a time. In a
profile of 32 workers the interpreter and the native module together took more CPU than NumPy did.

So `submit` of a plain array, its handle, and `update[name]` now run no Python, and an update's index of names is built
at the first lookup, no longer before `apply` is called. That last change moves work and saves little: it matters because
a commit wakes all of a host's workers together.

Runs one after another differed by more than the change did, on a machine with a load average of 60 to 100. So the
versions were mixed in one job of 48 workers. These are medians of the main thread's CPU for a worker-step, in ms, from four such runs:

| | before | after |
| --- | --- | --- |
| the backward pass: 400 submissions and the sleeps between | 4.22 to 4.53 | 3.71 to 3.86 |
| from calling `commit` to the start of `apply` | 0.22 to 0.25 | 0.19 to 0.21 |
| the stand-in's `apply` | 5.25 to 5.62 | 5.45 to 5.63 |
| the whole step | 10.6 to 11.2 | 10.1 to 10.5 |

What did not help, and was left out:
- **Other NumPy passes** over 12 MiB of state that is out of the cache. Against 3.89 ms as it is: aligned to cache lines
  3.80, one flat sum for the digest 3.75, sums along rows 4.10, a strided read first as a prefetch 4.26, blocks a quarter
  the size 4.24. NumPy can neither fuse passes nor prefetch, and the blocks already fit in the second-level cache.
- **Looking all tensors up at once**, to build the blocks with no Python for each tensor. `apply` went from 5.5 to 5.8
  and 6.2 ms, probably because each view has left the cache again by the time that its block comes.
- **Freeing views during `apply`** as soon as the user drops them saved 0.1 ms, and made two lookups of one name two objects.

The effect on goodput at 512 workers was not measured here: at 128 workers on 8 shared cores, other load swamped it.
