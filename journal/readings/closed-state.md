# Second readings: the closed state

An independent review, by a model that wrote none of the code, read the tests that were replaced when the state was closed. It then tried to break the fixes for wrong models.
The findings are as of c26dd04f, and later commits may have fixed them.

## The replaced tests
The review read the diff of every existing test in these commits, and the helpers that the replacements use. It did not run them.
**No commit loosens a limit, a tolerance or a timeout, or changes a seed.** Three do more than upgrade programs, since they replace real processes by runs in the test's own.

| commit | verdict |
| --- | --- |
| c2a26738 | Accepted. It adds `local=`, or stores under `update.step`, and every assertion stays. |
| 60b7e2a5 | Accepted. It passes `shared_losses=True`, which turns the checks for a GAN off, where the changelog says `False`. `test_torch_optimizers.py` covers `False`. |
| 98fd0772 | Accepted. `FreezingOnlyOnce` now freezes in every step, as the upgrade demands, so its name is out of date. The commit also changes two files of the package. |
| 6fa05e4a | Accepted, with the first two reservations. Each sound program is loaded from every step instead of one, and each unsound one must be refused with its step and its name. |
| b558f0cc | Accepted, with all four reservations. Expected failures become exact resumes or refusals, but for one. The commit also changes three files of the package. |

### Reservations
1. **The workload has changed, although the message of 6fa05e4a denies it.** Most of its cases ran in real workers, many with two workers and a kill. They now run with no job. That is stricter
   about bytes, and blind to what differs between processes. Three cases of restoring, five of ties and one of logging keep their real restarts.
2. **A resume in one process shares global variables, class attributes and the hash seed with the run before it,** so state that is lost there would not show. `Killed` also leaves through `with`, unlike SIGKILL.
   The tests of helpers, of look-alikes and of outside state, where that matters most, each keep a job of real processes.
3. **Two groups are resumed by one worker where there were two:** the test of a module's settings, and all cases but one in `test_torch_optimizer_objects.py`.
4. **One case is gone with no successor.** In `by_callback`, `on_apply` set a dropout rate. That is now refused, and the changelog doesn't say so. See finding 3.

### Deleted tests
| test | verdict |
| --- | --- |
| `test_torch_settings.py` | All five tests are in `test_torch_leftovers.py`, with the same expected values. Reservations 3 and 4 apply. |
| `test_so_is_a_numpy_array_in_a_local_variable` | It was an expected failure, and **its bug is not fixed.** docs/pytorch.md lists it as a limit, and no test records it any more. |
| `test_a_worker_that_cannot_undo_a_write_does_not_go_on` | Accepted. That program is now refused in step 1, and its upgrade must go back exactly. |
| three tests of thawing in `test_torch_programs.py` | Accepted. Each is now a case of another test. |
| the `borrows_state` cases | Accepted. The argument had no effect, and is gone. |
| `test_open_scenarios.py`, in 2dde0686 | Accepted. Its list was empty. |

### Tests that changed under other subjects
- **2a85642b** upgrades three more programs, and **1f47d45e** moves two optimizers from one test of refusal to another. Both are accepted, and should have begun with "Replace test:".
- **9eec0bf8 and a5477fc4** gave the example padded text, and took it out again when its fault test failed. The test has the released workload and tolerance again, and
  [the bug's file](../bugs/mean-over-tokens.md) reports that plain PyTorch differs from itself as much. But the example's weights now follow its samples, so its test can't see a fault in `step.weight`.

## Attempts to break the fixes
Programs with one worker were ended, killed with their host and resumed, each time in a new process, and compared with a plain loop. Those about samplers, weights and NaN had three workers and no kill.
Each ran once, on e2cbcc44's package or on c26dd04f, and on an overloaded machine.

| fix | what was tried | what held |
| --- | --- | --- |
| the closed state | 22 programs: bars, logs, four averages, schedulers, a hook, a trainer class, helpers, caches, evaluation and freezing, with each error's remedy on the same job | 18 ended exact. Findings 2 and 3 are two others. An average that the loop updates is refused, unless every run is as short as four steps. One that is added to `extra_state` loses its replayed update if the mended run takes no step, since it is saved only with the next. |
| | 300 random programs with aliases, and 120 that freeze layers, on fresh seeds | None was wrong. 141 and 24 were refused, and none of the 24 ran every loop. |
| upgrades | 11 programs that 759261fb had saved, each ended and killed | 21 of 22 ended exact. The other keeps a deque in a hook, which 759261fb resumes wrongly too. |
| Accelerate | five loops | The ported one was exact, and two were rightly refused. See findings 1 and 8. |
| samplers | a seed for each rank, with two samplers | The loader's sampler is compared. See finding 4. |
| `step.weight` | empty samples whose loss is NaN, fewer samples than workers, large weights in float16, a scaler, micro-batches, and a divided sum | All were within 3e-8 of one plain process, or 4e-5 in float16. |
| gradients that are not finite | with BatchNorm, from two of three workers, and in every other step with a scaler | The faulty workers were given up, and the model stayed finite. See finding 8. |
| settings | 21 changes. Each refused one was adopted, killed and resumed. | 16 were refused by name and then adopted. See findings 5 to 7. |
| export | GPT-2, a tied Llama in bfloat16, Mixtral, BERT, T5, a channels-last ResNet, and three wrapped Llamas | All nine loaded to the bit, with `from_pretrained` and `load_state_dict`. |

### Findings
1. **A wrong model in silence.** If Accelerate's `optimizer.zero_grad()` stays in the loop, and a step's micro-batches are no multiple of its accumulation, gradients are dropped. The hint names only `step()`.
2. **A remedy fails.** A job that was refused for `seq_len_cached` is refused again with `local=["seq_len_cached"]`, since the attributes that the job has recorded are not filtered by `local`.
3. **A remedy fails.** If `on_apply` changes a module's number, the hint names `extra_state`, which gets the same error.
4. **Wrong samples in silence.** Of two samplers that one step uses, only one is compared.
5. **A scheduler can't be added or dropped,** even with `--adopt-settings`, and the error has no hint.
6. **Some settings are not compared.** A new decay of an average in `extra_state` is ignored. A new length of a schedule from transformers, or a new `clip_grad_norm`, is accepted after a clean end, and reported as a drift after a kill.
7. **A worker that is refused for its settings is restarted three times,** and the leader's log then suspects its samples.
8. If `on_apply` steps a scheduler from `accelerator.prepare` whose inner one is in `extra_state`, the log can't be replayed. A job of 100 steps that skips its last 96 on every worker is "finished".
