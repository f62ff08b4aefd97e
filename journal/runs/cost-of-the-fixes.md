# What the fixes after 0.2.0 cost the main job

We ran `instep drill workloads/lumenfold-s3.toml --set duration_s=120` in turns on one idle machine of 32 cores. Every run passed its checker, and none removed a healthy worker.

| commit | goodput | median step | wait for stragglers | commit lag |
| --- | --- | --- | --- | --- |
| 2a8d7e20 | 0.923, 0.923, 0.921 | 322 ms | 12 ms | 0.63 s |
| 479bffba | 0.668, 0.673, 0.671 | 445 ms | 120 ms | 0.75 to 0.78 s |

## The likely cause
Since 0b300d02, a worker without an adapter scans the averaged gradients for values that are not finite before it calls `apply`. That takes 0.6 ms for 4 MiB.
The stand-in starts its clock only inside `apply`, so 512 workers on 32 cores now queue for a core before their clocks start.

Short runs on two cores of a heavily loaded machine gave these waits for stragglers, in ms. The full size was not run without the scan, so a second cause is not ruled out.

| workers | 479bffba | without the scan | 2a8d7e20 |
| --- | --- | --- | --- |
| 32 | 27, 25 | 13, 10 | 14, 14 |
| 48 | 56, 57 | 16, 43 | 14, 23 |
| 80, one after another | 252 | 132 | 27 |

The stand-in could skip the scan, as the PyTorch adapter does without a scaler. We did not do that, since it would change the benchmark and not the product.

## The fix
The hosts already test each sum as they finish it. Their votes now say whether any was not finite, and the agreed step records that as its `UndoRule`. Workers and replays scan only such a step.
That test had to be widened: it looked at a sum before it was rounded, and so missed one that is finite in float32 and too great for float16.

In turns again, 2a8d7e20 gave 0.916, 0.923 and 0.921, and 8ed8ecee, which has the fix, gave 0.923, 0.923 and 0.921. Every run passed its checker. No test fails if the scan comes back.

## With a whole hash by every member
In turns again, 2a8d7e20 gave 0.898, 0.923 and 0.926, and d9f3b526 gave 0.888, 0.888 and 0.886. The hypervisor took 11% of the first run, and at most 3% of the others. Every run passed its checker.
The likely cause is [the whole hash](../bugs/drift-taken-for-a-change.md), which had been measured at 7%. It was not run apart from the other changes, such as [the slower polling](../bugs/polling-starves-a-starved-machine.md).

## With the later fixes
In turns again, 2a8d7e20 gave 0.918, 0.923 and 0.921, and befb7d21 gave 0.841, 0.863 and 0.838. Every run passed its checker.
The median step took 340 to 350 ms in place of 322 ms, a commit 30 to 38 ms in place of 10 to 11 ms, and the delivery 53 to 60 ms in place of 3 ms. The further loss was not traced.

In turns once more, 2a8d7e20 gave 0.915, 0.918 and 0.921, and 4b36ed2e gave 0.838, 0.836 and 0.851, with the same times. The hypervisor took at most 2.2%, and every run passed its checker.

## On new seeds, against the release of 594fb2cb
We built 594fb2cb and e2c23521 with `make build tools`, and ran them in turns on a quiet machine with 32 cores (AMD EPYC), without a warm-up. Both had the same three seeds, on which nothing had been tuned.
The command was `PATH=$PWD/.tools/bin:$PATH .venv/bin/instep drill workloads/lumenfold-s3.toml --duration 120 --seed SEED --quiet --out out/d`. Every run passed its checker, and none removed a healthy worker.

| commit | seed | goodput | step: median, 99%, ms | commit lag: median, 99%, worst, ms | median stall at a loss, ms | epochs | the runtime's cores | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 594fb2cb | 4101 | 0.886 | 332, 514 | 650, 1,042, 1,415 | 154 | 20 | 6.09 | 1.4% |
| 594fb2cb | 4102 | 0.863 | 342, 484 | 660, 1,033, 1,350 | 106 | 18 | 6.48 | 0.1% |
| 594fb2cb | 4103 | 0.864 | 339, 543 | 658, 1,075, 1,204 | 127 | 19 | 6.45 | 0.1% |
| e2c23521 | 4101 | 0.866 | 341, 486 | 660, 1,086, 1,339 | 118 | 20 | 6.47 | 0.1% |
| e2c23521 | 4102 | 0.876 | 336, 470 | 656, 1,045, 1,315 | 84 | 19 | 6.47 | 0.1% |
| e2c23521 | 4103 | 0.871 | 338, 497 | 658, 1,031, 1,450 | 132 | 19 | 6.56 | 0.1% |

The median goodput was 0.864 for 594fb2cb and 0.871 for e2c23521. The latter lies inside the former's range, so these runs show neither a gain nor a loss. The worst run was 594fb2cb's 0.863, and the worst of e2c23521 was 0.866.
Both commits got more than the 0.84 of 4b36ed2e above. That commit was not run again, and the seeds and the machine were not held equal, so the rise cannot be credited to the code.
