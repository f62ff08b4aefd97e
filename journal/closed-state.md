# Closing the state

Status: current.

**Decision.** `apply` may change only the state, what `join` is given in `local=[...]`, and an entry under the key `update.step`. Any other change to what it can reach
is a `UsageError` in that step, which names the object and both remedies. This page is about the core package, whose check the PyTorch adapter uses too.

## The problem
A worker that has loaded a snapshot must go on exactly like one that has taken every step. That fails if `apply` keeps anything beside the state: a counter, a cache, or its own name for an entry.
759261fb guessed which objects were constants and which followed the state, from bytecode, reference counts and samples. Each fix of a guess made another program wrong.
The entries on [shared containers](bugs/shared-dicts-and-lists.md), [constants](bugs/constant-array-in-several-places.md) and [first values](bugs/first-value-changed-in-place.md) ended with one argument:
two programs look alike, and only one is sound. An independent review then found 118 of 500 random programs wrong after a resume, and [a hidden counter](bugs/state-hidden-in-apply.md) that had the only right worker outvoted.

## The designs
The first five were tried or reasoned out by that review.

| design | result |
| --- | --- |
| Rehearse a restart in the first steps. | It misses state that matters only later, and can't name a cause. A fork can't use CUDA, and a fresh process needs another 15.8 GB. |
| Pickle all that `apply` reaches. | Ranks, loggers and data become state, and a snapshot could run code. |
| Loads always replace an entry. | That strands `w = state["w"]`. |
| Loads always write in place. | That overwrites constants. |
| Refuse other changes, by walking everything around each step. | Right: no wrong result in the 500 programs. With 400 tensors it added 17 ms to a step, and 157 ms with an average in `on_apply`. It is commit e1a55916. |
| **Refuse other changes, and keep the walk's result.** | Chosen. About 1 ms with that average. |

## How it works
| file | job |
| --- | --- |
| `_nodes.py`, `_variables.py`, `_reach.py` | The graph of what `apply` reaches through attributes, items, closures and the globals that its code names. It stops at the state, at `local`, at a library's globals, and at files, loggers and queues. |
| `crates/python/src/watch.rs` | Says which nodes no longer refer to the same objects. Only those are read again: before `apply` to excuse the loop, and after it to judge. |
| `_contents.py` | Checksums of arrays, and the states of generators and iterators. |
| `_moves.py`, `_aliases.py` | What enters and leaves the state. An outside object may not enter. A first value that leaves may stay in use only as a constant. |
| `_changes.py`, `_proof.py` | A change in an object with a `state_dict` is saved if undoing it for a moment changes what that returns. Each is proved once. |
| `_ties.py` | Since no outside object is in the state, all workers have the same ties, and all are recorded. |

Reading the whole state costs 20 to 60 ms for 400 tensors. Such a survey is made at `join`, after a load, in steps 1, 2, 4 and so on, and when a comparison calls for it.

## What each change gained
The model is a Llama of 44 layers and 399 tiny tensors, with AdamW. The figures are medians of 30 steps, in CPU time of the check alone, on Python 3.11.
The machine had two to four times as many busy threads as cores, so runs differed by up to a factor of two.

| | an `AveragedModel` in `on_apply` | also a frozen model in reach |
| --- | --- | --- |
| Keep the graph, and compare every dict's items in Rust | 3.1 ms | 7.5 ms |
| Compare a dict's version first (PEP 509). A pass over 7,200 nodes fell from 0.58 to 0.05 ms with warm caches | 2.1 ms | 2.8 to 4.3 ms |
| Read NumPy's global generator from its memory, since its `state` took 0.05 ms warm and far more cold. Read most tensors only if PyTorch has counted a write | 1.3 ms | 1.4 to 1.9 ms |

Python 3.13 has no usable version in a dict, so there the second gain is lost, which was about 1 ms here. The native walk keeps working on the stable interface.

Proving 400 copied arrays one at a time would take 400 calls of `state_dict`, each of which copies the state. Undoing them in halves, by the bits of their indices, takes 18.

## What went wrong on the way
The fuzzer in `tests/test_state_fuzz.py` loads every step of each accepted program, into a new worker and into one that has taken a step. It found:
- **A reused address.** The watch on the state keeps no array alive, or an `apply` that replaces its arrays would need twice the memory. A view of a constant then got the address of the array that it replaced.
  The watch now also compares where an array's elements lie.
- **A tie onto a first container.** The load gave that container a new view in place of its first array. The first fix went by the array's identity, and broke entries that begin as one array. It now goes by the path.
- **An entry replaced by a view of itself** was no longer known as a first value.

After those fixes, 12,000 programs gave no wrong result: 6,392 were exact, and 5,606 were refused before any load. Two, of one seed, were refused only after a load.
They assign an outside variable the array that it has already, by way of a second entry, which a load makes a view.

Reading a generator's `f_locals` changed what the generator refers to, so a loop that advanced a `DataLoader` was refused. The walk now asks the garbage collector.

An error from `apply` first left a mark in the ledger, like a change by the loop, and the mended program needed `--mended`. Every replay shows such a mistake again, so there is no mark any more.

## Jobs that 759261fb saved
Their hashes cover the old record of ties. The tree's outermost node now has `"layout": 5`. A snapshot without it is loaded with the old record, and the frozen rules of `_format4.py` carry that through the old log.
Every worker changes to the new record in the first step that format 4 did not take. With the records that 759261fb itself made for 3,016 programs, all 1,633 that are still accepted replayed byte for byte.
`tests/test_released_ties.py` keeps some of them.

The old hashes also name each constant of the program that a step has stored, where the upgraded program stores a copy. A program that has always stored copies looks the same, and only the hashes can tell.
So if a replay of format 4 fails, the worker's next load replays with one stand-in for all copies of each constant (`_format4_constants.py`). That is a guess, but the saved hashes check it, and it ends with the old log.
The other way was to accept the unchanged program in those steps. Its user would then have had to store the constant up to one step, and a copy after that.

That failed for a log whose steps stored both a constant and copies of it, changed a stored object through its own name, or stored a class's constant. A killed job of 759261fb with all three showed it.
No mended program can replay such a log, since it computes other values. So the unchanged program does:

- A step of format 4 that breaks the rule is only noted. The saved hashes judge it.
- Constants get their old names from the frozen rules in `_format4_names.py`.
- A third load puts each constant back into the places that the snapshot names, as 759261fb did. Each load first undoes what a failed replay has done to the constants.
- Such a worker takes no new step. It leaves the job, which saves a snapshot, and then raises the error. The mended program starts from that snapshot.

Letting it take the first new step was set aside: the job's snapshot would race with the refusal, and neither program could replay a log that has steps of both.
All 29 programs among the kept records that are now refused replay byte for byte. Still open: an array of over 256 MiB that a failed replay has changed is not put right, and a view of a constant that is put back no longer shares its memory.
Such a job stays as 759261fb left it, and opens after `instep stop` under that version.

## Limits
These break the contract where no check can see it. Plain PyTorch resumes them wrongly too, and the hashes remain the backstop.
- A false `local=`, or an entry under a step's number that a later step reads. A dict with over 256 such entries is no longer watched.
- State in a library's globals, in a native object, in a file, or in a container or a new variable whose name is computed and looked up in `globals()`.
- A variable that the loop sets and `apply` reads.
- A `state_dict` that saves a value only in part, or a `load_state_dict` that replaces a container for which the program has another name.
- An `apply` that depends on the order of a plain dict in the state.

These are found late, in the next step whose number is a power of two, if that step makes the change too:
- A write to a few elements of outside arrays beyond the first 1 MiB. Beyond 256 MiB, and on an accelerator, only samples are ever compared.
- A write through `.data` to an outside tensor that is on an accelerator, or beyond the first 32 arrays.

Nothing here has run on an accelerator.
