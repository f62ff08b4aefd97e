# A trainer asks its sampler once for each epoch

Status: current.

## The problem
The trainers needed an epoch's length and a fingerprint of the order before they joined, and drew the first epoch for both. That ignored [what the first hooks set](bugs/2312-first-epoch-is-drawn-before-its-hooks.md).
A copy of the sampler then drew a preview, and [whatever it shared ran an epoch ahead](bugs/2904-preview-draws-from-a-shared-generator.md). [An endless sampler](bugs/4151-endless-sampler-is-drawn-to-its-end.md) was drawn to its end, twice.

## The rule
The length is `len(loader)`. The sampler is asked when an epoch's first batch is fetched, which is after its first hooks.
The first 2^20 indices are drawn at once, so an ordinary epoch doesn't depend on when a worker fetches. Later ones come in pieces of 4,096, with the global generators as the last piece left them.

## What is compared
The options were judged by reasoning.

| option | verdict |
| --- | --- |
| The fingerprint of the first epoch, drawn lazily | A later process draws that epoch after another epoch's hooks, so a curriculum would be refused at every resume. |
| Nothing but the length | A sampler that is seeded by rank would repeat items in silence. |
| **A digest of the present epoch** | Chosen. Members name it in a tensor, and the state has it for joiners and resumes. It also covers the later epochs, which no check did before. |

A job of 594fb2cb has only the fingerprint of its preview, which can't be drawn again. So a sampler whose first epoch has another fingerprint is refused, until `--adopt-settings` says that its hooks are the cause.

## Jobs of 0.2.0
Two habits of that version gave other orders, and the loader used to imitate them. Both are now refused, since the state shows that they may apply.

| habit | the error names |
| --- | --- |
| It took only the length of a sampler over `Shards`. | `sampler=data.in_order(n)` |
| Lightning opened the loader once, so with loader processes a sampler with state ran an epoch ahead. | `next(iter(loader))` |

## Cost
- A sampler whose `len` counts a batch more than it gives is refused in its first epoch. Before, its epochs were as short as the first.
- A sampler whose weights are computed from the model at an epoch's start is refused after a restart inside that epoch, where it used to repeat and miss items. So is one whose generator is used up differently under each epoch's hooks, since a new process draws the missed epochs without them.
  Mending such a sampler gives yet another order, so the job could never have gone on. `--adopt-settings` therefore takes the new order for the rest of that epoch.
