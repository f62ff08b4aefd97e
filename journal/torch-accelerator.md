# A state on an accelerator

Status: current.

[gpu-step.md](gpu-step.md) has since replaced the transfers, the hash on CUDA and the copy of a snapshot.
This was built without a GPU, and [has since run on one](#on-a-gpu). Every number before that section is a count on the simulated device of `tests/fake_accelerator.py`, or arithmetic.

**The problem.** The runtime read the state as NumPy arrays, twice in each step. On an accelerator each reading was a blocking copy of every tensor. With AdamW the state is three times the gradients, so a worker moved
eight times its gradients in a step: 42 GB for a model of 1.3B parameters. It also waited for the device once or more for each tensor.

## How it is tested
The simulated device is a real PyTorch backend whose operations run the CPU's kernels. It counts the bytes that cross and the times that the loop waits. It also fails as a GPU does: host code that reads
a tensor's address crashes, operands must be on one device, and a copy that doesn't block has not happened until its stream is synchronized. It can't show a race between streams, the cost of a kernel, or anything about pinned memory.

## What was changed
| change | times the gradients, a step among 64 workers | how it is known |
| --- | --- | --- |
| before | 8 | counted earlier, on a CPU |
| The state stays on its device, and a hash or a snapshot fetches only its own ranges (`mirror.rs`) | 2.32 | counted |
| The guard's window is copied and compared on the device | 2.26 | counted |
| the floor: the gradients out, and the results in | 2 | |

The counts are from `benchmarks/adapter/device_bytes.py --layers 3 --steps 24`, with 12.6 MB of gradients. They are means over the workers, and include snapshots. The worst worker had 2.36 and 2.34.
By arithmetic, 0.19 of the rest is the worker's share of the state, which is hashed twice.

**Few workers must each hash much.** A lone worker hashes its whole state twice, so fetching ranges gains it nothing. Beyond 32 MiB the hash is therefore computed on the device, and 64 bytes of each block of 256 KiB cross.
A test holds one worker below 2.3 in this way.

| hash on the device | verdict |
| --- | --- |
| A new digest that suits a GPU | Every saved hash would change, and a job could not have workers of both kinds. |
| XXH3 itself, in PyTorch's 64-bit integers, for many blocks at once (chosen) | It gives the CPU's value on any device. By arithmetic it passes over the bytes about 15 times, which is some 0.1 s for 15.8 GB on an H200. |
| XXH3 as one Triton kernel | Not built. It would read the bytes once, but nothing here could have run it. |

**Gradients** are copied once on the device, so the loop may change its own. A thread then moves them to shared memory in buckets of 32 MiB, on a stream of its own, while the backward pass goes on.
**Results** go through pinned buckets, and are tested for NaN on the host during that copy. **Checksums of gradients, buffers and the guard's samples** are each fetched together.
The loop waits 25 times in a step of the benchmark. A test holds a model of 168 tensors below 48.

**Registering the shared memory** with CUDA would spare the driver's own copy. It was behind `INSTEP_TORCH_REGISTER_MEMORY=1`, and off: the simulated device can't run it, and a wrong registration fails every step.

## What we expected of a GPU
- Whether a job gives plain PyTorch's model through a kill, a join and a resume, above all with a side stream, `torch.compile` and a loss scaler.
- The step of a 1.3B model over plain PyTorch's. The aim is 1.3. By arithmetic, a step of four sequences will miss it: that computes for about 0.2 s, while 5.26 GB of results take 0.1 s over PCIe 5,
  and the two hashes 0.2 s. Neither overlaps with anything. Results are uploaded only once the step is agreed, and not as their rounds finish.

## On a GPU
The machine had one H200, 16 cores and 128 GiB, with PyTorch 2.11 for CUDA 13. Each figure is of one run. The defaults ran on b5858eb8, and registered memory on 91ffad0d, so that comparison also spans other changes.

**The results are right.** Ten loops each ran with two workers through a kill, a join and a resume, beside plain PyTorch. They cover AdamW, its fused form, a loss scaler, micro-batches, `torch.compile`, a tensor as the learning rate,
a side stream, batch normalization, Lookahead and an LSTM. With both settings, nine ended without any difference, and Lookahead with one of 3.5e-07 at most.

**The step is nine times plain PyTorch's, where the aim is 1.3.** One worker trained a 1.3B model shaped like OPT, on four sequences of 2,048 tokens. The job's folder was in memory.

| | a step's median after the first, s | forward and backward, s | `advance`, s | a step with a snapshot, s |
| --- | --- | --- | --- | --- |
| plain PyTorch | 0.167 | | | |
| instep | 1.64, and 1.52 at best | 0.57 to 0.90 | 0.76 to 1.84 | 14.2 and 14.5, in ten steps |
| with registered memory, under a sampling profiler | 1.23, and 1.15 at best | 0.30 to 0.38 | 0.83 to 2.76 | 14.4, in eight steps |

The profile of the loop's thread shows what stands in the way in the quickest of the last row's steps.
- The backward pass takes 0.25 to 0.31 s, with the gradients' copies beside it.
- The results take 0.26 s in `fill`, which copies them into pinned buckets on the host. We had expected only the bus's 0.1 s; registered memory does carry 54 GB/s each way.
- The next three lines are all in the state's hash, with 0.22 to 0.24 s together. Only the five largest were printed, so about 0.4 s is not accounted for.
- At a snapshot, 13 s pass inside the native `advance`. A lone worker must copy the whole state of 15.8 GB then, and hash all of it in each step. In a fleet each has a share of both, but no fleet of GPUs has run.

Only registering the memory was tried. Uploading results straight from it, as their rounds finish, and a hash in one kernel are the next things to try.

The worker of the last row was killed in step 9. It was a member again after 80 s, and its next two losses were within 0.0002 of plain PyTorch's. During the last snapshot it was killed by SIGKILL, probably for lack of memory:
the job's folder shared those 128 GiB, and the disk's budget does not know that a file system is in memory.
