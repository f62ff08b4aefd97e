# DiLoCo

Status: current.

## The problem
Three steps a second at the real size need 250 Gbit/s on each host, and cheap machines have 10 to 50. No all-reduce can mend that, so fewer bytes must be sent.

## The design
This part was written after the code. The options that were not chosen were rejected by reasoning.

| what the job's state is | verdict |
| --- | --- |
| The model and its optimizer | Local steps change them outside `apply`, and differently on each worker. |
| Those, with the inner moments averaged in each of the job's steps | Three times the traffic, and another algorithm than the published one. |
| **An outer copy of the weights, and the outer optimizer** | Chosen. How far the weights moved is an ordinary gradient of that copy, so the protocol has no new rule. It costs a second copy of the model, and a joiner's moments start afresh. |

A survivor keeps its samples when its share grows, so after a loss it only takes further local steps with the lost ones. Each local step excuses its worker for ten times its length, so progress is what is judged.
`tests/test_diloco.py` compares a run through a kill, a join and a `kill -9` of all with a plain loop that does the same arithmetic, to 1e-9.

An independent review found two silent mistakes. A loop that still called `optimizer.step()` or `scheduler.step()` took each twice, and now gets an error. A schedule from a checkpoint was run forward again from step 0, and now counts from `start_step`.

## The loss
`benchmarks/trainers/thin_links.py` trains a Llama of 0.25 million parameters on Python's reference manual, byte by byte: four workers, 16 rows each, 1,000 steps. The loss is on 512 held-out rows, and is the same in every run of one setting.

| local steps | outer rate; Nesterov momentum | final loss |
| --- | --- | --- |
| plain averaging | | 1.184 |
| 50 | 0.7; 0.9, as published | 1.384 |
| 100 | 0.7; 0.9 | 1.352 |
| 100 | 1; 0.001, which about averages the weights | 1.318 |
| 50 | 0.8; 0.5 | 1.290 |
| **100** | **0.8; 0.5** | 1.299 |

**DiLoCo is worse for each sample here:** plain averaging has its final loss after about 55% of the samples. The published momentum is the worst of these, probably since ten or twenty outer steps are too few for it.
The setting was chosen on the same held-out rows, among these five, and plain averaging was not tuned. So small a run says little about a large one.

## Goodput
The aim was 0.9 on links where plain averaging gets under 0.2. These runs are from **a machine with a load of 55 to 175 on 32 cores,** with `--mbit 12 --compute-ms 200`. That pads each step's compute by sleeping, so that the load makes it less uneven.

| | goodput | seconds |
| --- | --- | --- |
| plain averaging, three runs side by side | 0.184, 0.181, 0.181 | 1,816, 1,821, 1,792 |
| 100 local steps, at loads of about 145, 150 and 80 | 0.834, 0.898, 0.923 | 352, 272, 223 |

One run of three met the aim, and the median just missed it. The slower two computed for longer than the padding, so their workers waited for each other. Another try at the third run failed at its start, on a stale build.
The links allow 0.95. Plain averaging used them for only 60% of its time, and with exactly 200 ms of compute it could reach 0.15. The store is not capped, which favours plain averaging. The final loss was 1.18 with plain averaging, and 1.30 with DiLoCo, which needed nearly twice the samples for the same loss, in a fifth to a third of the time.

![Held-out loss by samples and by time, with DiLoCo's quickest run](runs/diloco.png)

## What failed
- **The first benchmark capped by address on one loopback.** Since connections carry both directions, it charged the four hosts 3.0, 2.0, 1.0 and 0 GB, which made plain averaging twice as slow as it should be. Each host now has its own link.
- **Without the padding,** that benchmark gave DiLoCo 0.75, 0.81 and 0.87 at 60 Mbit/s, and plain averaging 0.27, at loads of 65 to 100.
- **The one try on a quiet machine** ran past its time limit before it had printed anything. [A later one](runs/figures-pytorch.md) had 0.93 in each of three runs.
