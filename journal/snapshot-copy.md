# Copying a snapshot's slices

Status: current.

## The problem
A worker copied its slices on one thread, at about 1 GB/s, and its next `apply` waited for the last. Of two hosts each copies the whole state, which is 16 s at the real size.

A test program showed that the time goes into the pages, and not into the copy. These are seconds of CPU time for 512 MiB of shared memory, on a loaded virtual machine, one run each.

| how the pages are got | writing: one thread; four | mapping them again, as the agent does | freeing them |
| --- | --- | --- | --- |
| `pwrite`, as before | 0.31; 0.42 | 0.12 | 0.23 |
| page faults | 0.57; 0.68 | 0.16 | 0.34 |
| `MADV_POPULATE_WRITE` | 0.50; 0.59 | 0.13 | 0.35 |
| huge pages, by `MADV_COLLAPSE` | 0.97; 0.09 | 0.01 | 0.002 |
| they are there already | 0.05; 0.09 | | |

## The design
- Up to eight threads copy, and the slices are still reported in order (`worker/slices.rs`).
- A slice of 8 MiB or more gets huge pages, both in the worker and in a learner's download.
- **A snapshot's pages stay for the next one** (`agent/lent_slices.rs`). When the agent passes the next order on, it knows whether any slice is still in use, and that it will never ask for another of them.
  Only then does it hand the room back. Otherwise the worker takes new room, and the old is freed as before. Every reader still checks a slice's checksum.

So a host now holds its share of the state all the time, and not only during a snapshot. `--memory` always had room for that, and the peak is the same. A host that downloads a state frees those pages first.

## What each change gains
Samples at 499 Hz in a run of 67 steps of 128 MiB, with two hosts of two workers and a state of 384 MiB. One run each, on a loaded machine. The number of snapshots depends on the pace, and was not the same.

| | the workers' copying | the agents' writing of slices | together |
| --- | --- | --- | --- |
| 9261a096 | 3,168 | 5,587 | 8,755 |
| threads and huge pages, e8e1bd64 | 8,952 | 3,450 | 12,402 |
| and pages that stay, 11fd3edc | 2,328, of which 1,506 zero new pages | 2,720 | 5,048 |

**Huge pages alone lost,** although we had expected them to be seven times as cheap. We had believed the table's 0.09 and not its 0.97. Four fifths of the copying was the kernel zeroing new pages.
The likely reason is that this virtual machine gives free huge pages back to its host, so that only one which has just been freed is cheap. Pages that stay avoid the question.
[The figures](runs/figures-bytes.md) have the times on a quiet machine, for both changes together.

## Not built
| idea | against |
| --- | --- |
| A forked child holds the state, copy on write | `apply` writes every page, so it would pay a fault for each. A process with CUDA can't fork. |
| With a store, only the host that puts a slice copies it | It halves the copying among two hosts, but the loss of any host would then cost the snapshot. |
| The worker counts the slices that have come back | It can't know whether the agent has yet to read a report of its own. |
