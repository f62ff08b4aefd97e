# Steps that drew from Python's or NumPy's global generator could not be replayed

**Status:** fixed where the program's own code shows the draw.

**How it showed.** An independent tester of the clients suspected it, and the test below confirmed it. With one worker, or the same seed on all, an optimizer or `on_apply` called `random.uniform` or `np.random.normal`.
The steps were committed, and after a kill their replay gave another hash. docs/pytorch.md asks for a deterministic `on_apply`, and promised seeds only for PyTorch's generators.

**Cause.** Those generators are no part of the state.

**Fix.** They are seeded from the job and the step during `apply`, and put back afterwards, if the code that the optimizer, its hooks, a scheduler or `on_apply` can reach calls them by a global name.
Doing so for every program would give a thread that loads data the same numbers on every worker. A program whose code seeds them there is left alone.

**Test.** `test_steps_that_draw_from_a_global_generator_can_be_replayed` in `tests/test_torch_programs.py` fails without the fix.

**Cost.** In such a program, no other thread may draw from these generators. If it saved their state in `extra_state`, it now gets other numbers, so its older log can't be replayed.

**Left.** A draw inside another library than the optimizer's, or after an import inside a function, is not seen. It breaks the rule that `on_apply` is deterministic, and is an error when hashes are compared.
