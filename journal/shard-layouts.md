# The layouts of shards

Status: current.

## The problem
A state records how its plain arrays share memory, by their addresses and strides. A shard's depend on the number of processes, K, and nothing that is hashed may. So 0.3.0 recorded nothing for shards, and a load [turned views into copies](bugs/6301-views-of-shards-become-copies.md) and [mixed meshes up](bugs/6307-moments-on-another-mesh.md).

## The options
| option | outcome |
| --- | --- |
| Refuse all sharing among shards. | Tied weights and `model.state_dict()` are sharing, so it would refuse common programs. Not built. |
| Keep whatever sharing the loading worker has. | A joiner lacks the views that a step has made. Not built. |
| Describe the local parts, as for plain arrays. | Two slices of columns overlap in a process with two rows, and not in one with a single row. A process without rows has no addresses at all. Not built. |
| Let process 0 describe them, and tell the others. | It adds an exchange to every reading of the state, and still depends on K. Not built. |
| Describe the whole tensor's strides, and tell sharing by the first row. | Chosen. |

## The design
The outermost node of a state with `DTensor`s has the key `shards`, with three lists: the meshes other than the first, the strides that are not those of C order, and the blocks of memory that several shards share.

- **Sharing.** Two shards share a block if their first rows overlap. A part without rows is placed by its storage and its offset in that. A load computes this process's strides from the whole tensor's, and hands the blocks to the code that restores plain arrays. A parameter keeps its memory before any view does, since FSDP refers to it.
- **Refusals.** A plain view of a shard, and a view whose rows are not the same rows, have no form that holds for every K.
- **Meshes** are numbered in the order of the parameters' names, so a program may rename them.
- **Jobs of 0.3.0** have no record in their hashes. Their first new step has a tensor that begins the record, in a replay too. It lists the views that the members have, and a worker that has copies there makes them views again.

## Wrong guesses
At first that tensor was empty. But a worker that has replayed the steps of 0.3.0 has the views that they made, and its snapshot of the last such step records none. So the new steps after that snapshot could not be replayed (scenario 7605).

The first version left out the strides of any tensor that PyTorch calls contiguous. But an optimizer's attributes save the stride of an axis of length one, so the check after a load refused a slice of one column. Any stride that is not exactly that of C order is now recorded.

## The cost
The record is made again only when a tensor lies elsewhere. For 873 shards and 291 counts, as an 8B Llama has under AdamW, that takes 24 ms, and finding that nothing has moved takes 0.8 ms (one run, in CPU time). A state without `DTensor`s pays nothing.
