# The differential test

Status: current.

## The problem
Most wrong models of 2a8d7e20 came from two features that had each been tested alone. [The differential test](../verification/differential/README.md) looks for more by machine.

## The design
| question | options | choice |
| --- | --- | --- |
| Which programs? | A front has about twenty factors, far too many for all combinations. | `covertable` covers a front's 1,800 to 2,500 pairs with 55 to 67 cases. Each run counts the pairs again by itself. |
| How do workers start? | A new interpreter took 7 s of CPU to load PyTorch and make an optimizer, and 13 s to load a trainer. | They are forked with the libraries loaded, and use `--attach`. 217 cases took 5 min 44 s on six cores. The launcher's restarts are therefore not tested. |
| What is a loop compared with? | A fixed order of batches can't follow `batch=` or DiLoCo through a resize. | Each batch submits a tag, and the reference trains on the batches that the updates have counted. Positions and passes are checked apart from that. |

Several first guesses about the reference were wrong:
- Persistent loader processes never see a change of the data set, also under the stock trainers. That pair is excluded.
- With `start_step`, positions don't begin at 0.
- A `OneCycleLR` is held one step after its end, which is as far as PyTorch steps it.
- With accumulation, stock Lightning logs a step's last batch, and instep logs all of its batches. The code means to, but the manual did not say so. It now does, and the reference adds the batches up.

## What it finds on 2a8d7e20
Of the 218 cases of seed 1, 124 differed: 12 of 57 loops, all 61 of DiLoCo, 23 of 50 on the Trainer, and 28 of 50 on Lightning. That version had no blackout and fewer losses. Not every one of them was traced.

Each case below was reduced or chosen by hand. On 2a8d7e20 it shows the symptom that the bug's scenario describes, and on 8b604dc4 it passes, except for 1357. The last column says whether seed 1 showed that symptom too, since one bug often hides another.

| bug | case | symptom | in seed 1 |
| --- | --- | --- | --- |
| 1003 | `trainer,1,event=settings` | "weight was set after a submission" | yes |
| 1305 | `diloco,1,scaler=yes` | The scaler is refused. | yes |
| 1314 | `loop,1,event=settings,optimizer=tensor_rate,schedule=cosine` | Other losses after the adoption. | yes |
| 1315 | `loop,1,event=settings,schedule=on_apply` | Other losses after the adoption. | yes |
| 1353 | `loop,1,loops=second_sampler` | Five items come twice in a pass. | yes |
| 1357 | `trainer,3,sizes=split,loss=class_weights` | Other weights. | yes |
| 1358 | `lightning,1,event=kill,workers=1,evaluation=epoch,checkpoints=steps` | A file is named `val=0.00`. | yes |
| 1406 | `lightning,1,callback=numpy` | "Weights only load failed" | yes |
| 1407 | `trainer,1,callback=window` | A window of 3 has 16 entries. | yes |
| 1408 | `lightning,1,event=loss,moment=first_step,freezing=by_epoch` | "did not change requires_grad again" | on the Trainer |
| 1412 | `lightning,1,event=fork,checkpoints=newest` | The old job's files change. | yes |
| 1801 | `trainer,5,event=restart,data=own_generator` | Other items after the restart. | yes |
| 1802 | `trainer,1,items=by_epoch` | Step 5 has the last epoch's items. | yes |
| 1805 | `trainer,1,workers=3,processes=fresh,sizes=split,items=augmented` | 128 items get 115 draws. | yes |
| 1001 | `loop,1,event=settings,weight=tokens` | "weight was set after a submission" | no |
| 1303 | `diloco,1,event=restart,freezing=on_apply` | Other weights. | no |
| 1310 | `diloco,1,freezing=in_step` | Other weights. | no |
| 1312 | `loop,1,event=settings,optimizer=adamw,start=checkpoint` | "another model than the job" | no |
| 1313 | `loop,1,event=settings,schedule=cosine,start=weights` | Other losses after the adoption. | no |
| 1354 | `diloco,1,weight=zero` | Other weights. | no |
| 1355 | `diloco,1,schedule=one_cycle,until=rounded` | "Tried to step 47 times" | no |

That release refuses any DiLoCo program whose `on_apply` can reach the inner optimizer, which hid the rest of that front. The choice `local=optimizer` was added to get past it. One try at 1309 did not show it.

## Runs on later code
| commit | seed | cases | pairs | differences |
| --- | --- | --- | --- | --- |
| f91a1aae | 2 | 246 | 8,541 | Six split batches on the Trainer ([2901](bugs/2901-split-batch-behind-ddp.md), the rest of 1357), and three of [2902](bugs/2902-sampler-runs-an-epoch-ahead.md). |
| 8b604dc4 | 3 | 242 | 8,683 | Nine with the choices of those two, and one of [2903](bugs/2903-kill-loses-an-epochs-log.md). |

Both used those commits' Python with the binaries of 3bd73c1c. Choices were added between the runs, so only seed 3 draws the same cases today.

## Runs after the trainers' contract
| commit | seed | cases | pairs | differences |
| --- | --- | --- | --- | --- |
| e2c23521 | 178294 | 241 | 8,683 | One, of the first kind below. |
| 8c3314b1 | 813712 | 257 | 9,491 | Four, of the second kind. |
| 0bd50e02 | 850191 | 260 | 9,491 | None. |

Every case of the three runs was run to its verdict, with the binaries of e2c23521. The last two also drew the event `new_sizes`, a compiled optimizer step, and Lightning's `on_apply`. On 594fb2cb, `loop,1,compiled_step=yes` runs the step compiled, and `loop,1,event=new_sizes,sizes=micro_batch,data=shards` gets `StateMismatch`.

All five differences were mistakes of the test, and each case is the same once that is mended.

| cases | symptom | cause | what changed |
| --- | --- | --- | --- |
| `trainer,1759` | A fork has `checkpoint-12` too. | The best checkpoint was from before the fork. So it took one of two places in the stock run's folder, and none in the fork's. | The stock run's folder begins anew at that step. |
| `diloco,6394`, `1894`, `4517` and `1524` | Other weights with a compiled inner optimizer. | An inner optimizer does run compiled, which the manual now says. Without instep, three compiled steps of AdamW differ by 1e-6, and those of the handwritten optimizer by 0.02, since its count stays 0. | With those two, only the outer optimizer is compiled. |

No case met [the joiner after an early stop](bugs/joiner-after-an-early-stop.md), which needs a very late one.

## Runs for 0.3.0
| commit | seed | cases | pairs | differences |
| --- | --- | --- | --- | --- |
| 9dd0c590 | 473025 | 378 | 13,577 | None. |
| bdb9b062 | 279126 | 376 | 13,577 | None. |

They include the front `groups` and additive loops. Each case ran once, on an overloaded machine with AVX-512.
