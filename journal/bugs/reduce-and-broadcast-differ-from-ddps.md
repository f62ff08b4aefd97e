# Lightning's `reduce` and `broadcast` differed from DDP's

Status: refused.

An independent review of the trainers suspected these. Their tests are in tests/test_lightning_collectives.py.

| how it showed | cause | fix |
| --- | --- | --- |
| A script that ignores the result of `reduce` kept its own value. | DDP reduces in place, and the strategy made a new tensor. | The result is written back, except into a parameter, a gradient or an expanded tensor. The job averages the gradients itself, by the workers' weights. |
| A worker that was lost during a `reduce` of over 16,384 numbers counted in only a part of the result. | Each piece was reduced by itself. | Only the members that are in all pieces count. After `fit` there are no pieces. |
| `broadcast(value, src=1)` gave rank 0's value. | `src` was ignored. | A worker whose `global_rank` is `src` gives it. If none has that rank, rank 0 still does, and a `None` is refused. |

**Cost.** A `reduce` holds all members' values at once, and looks at each parameter's address.

**Under [the trainers' contract](../trainers-contract.md),** these calls are refused, so that fix and what it left are gone.
