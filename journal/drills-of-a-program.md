# Drills of a user's own program

Status: current.

**The problem.** A drill ran only stand-ins. Someone who tried instep as a new user had to write scripts that killed hosts, and had no figure for what a preemption costs their own model, whose imports and loading take far longer than a stand-in's.

## Where the evidence comes from
| option | result |
| --- | --- |
| The leader's status, sampled | It holds 64 steps, and has neither results nor samples. It is also the runtime's own account, which judges nothing in a drill. |
| The stand-in's history format and checker | Most of the checker's rules rest on gradients and states that follow from one number. Each would have needed a case for their absence. |
| **Lines of JSON from the worker library, and a few rules of their own** | Chosen. The library writes them only under `INSTEP_DRILL`, so trainers, DiLoCo and groups are covered with no change. The rules yield the checker's `Timeline`, so stalls, removals and the page are the stand-in's code. |

The rules compare the hash of each step's results between workers, the epochs and members of receipts, the samples of all receipts, and the order of each worker's steps. They can't recompute a sum, or compare states except through the job's own hashes, and the report says so.

## Goodput against which pace
A stand-in's compute is known. For a program there were three candidates.
- One worker alone: it takes a second run, and on a shared machine a lone worker has all the cores.
- The time outside instep's calls: a hook that submits during the backward pass, or a `wait`, is inside the program's own calls, so that time can't be told apart.
- **The same fleet before the first fault.** Chosen. It is the median of at least ten steps, so a compilation doesn't count. It shows what churn costs. What instep costs a calm step is in the line `mean ms`.

The first drill of the transformer example, with 4 hosts on 8 cores of a busy machine, read 0.997 although each of four replacements took 10 s to start: three workers took no longer over a step than four. So the report also gives the share of the able time that was spent in steps, by each epoch's own median, which was 0.823 in that run.

A replacement counts as able from the moment that it is started, so the program's imports are lost goodput, as they are on a real fleet. PyTorch stand-ins leave their import out, since they score the runtime.

## Who starts the program
The drill attaches the workers, as it does stand-ins, and takes their environment from the launcher's own functions. Under a real `instep run` it could not add or hold back a single worker, and a crash would be hidden by a restart.
So a worker that ends by itself stops the drill. A fault reaches a worker's descendants too, since the command may be a script.

## The story of a long run
`tests/minio/test_long_run.py` rehearses a program beside its real job, and then takes that job through every command of the manual. Its first version failed by 0.017 in an evaluation.
That was the model, Pythia-14M: in float32, plain PyTorch's own loss moved by up to 0.04 within 21 steps when each batch was cut in two, and the job matched the cut batches to 1e-6 for as long. In float64 the job's 105 losses agreed with whole batches to 1e-6.
The test now uses DistilGPT2's first layer and its 4,096 commonest tokens, with most weights frozen. In float32, its 77 losses agreed to 1e-6. It took 70 s and 1.6 GB of disk on a busy machine.

## Limits
`slow` on one worker and `mismatch` need the program's help, and are left out. No drill of a program has run on a GPU.
