# Exporting in bounded memory

Status: current.

**The problem.** `instep export` read the whole snapshot into memory and then wrote it. The real job's state would need 16 GB on an operator's machine, even for `--weights`, which keeps a third of it.

**The design.** The export reads the state's header, lays the file out, and writes each slice at its place as it arrives, eight at a time. It fetches only the slices that the file needs.
Mapping a temporary copy of the state would have been less code, and was rejected since it needs twice the disk.

Measured on a state of 2 GiB, a third of it the model, from a directory store on a tmpfs to the same tmpfs. Old and new ran in turns, three times each. The machine was heavily loaded, so wall times are left out.

| export | peak memory, MiB | read, MiB | CPU, s |
| --- | --- | --- | --- |
| before, `--all` | 2,366 to 2,508 | 2,049 | 3.39 to 3.49 |
| streaming, `--all` | 178 to 210 | 2,065 | 2.00 to 2.06 |
| before, `--weights` | 2,380 to 2,428 | 2,049 | 2.48 to 2.67 |
| streaming, `--weights` | 178 to 194 | 716 | 0.81 to 0.85 |

**What failed.** Streaming alone peaked at 528 MiB, although only 128 MiB are in flight, since each blocking thread's malloc arena kept its slices. One arena gave 194 MiB for 2.16 s of CPU, against 1.96 s.
Mapping each slice afresh gave 146 MiB for 2.83 s, and was rejected. Those are single runs.

**What is left.** With `--dir`, opening a directory checksums every piece in it first, so that export read 6,162 MiB. Reads are checked again anyway, so a scan of the headers alone would do.
[forks.md](forks.md) has the figures for 15.8 GB.
