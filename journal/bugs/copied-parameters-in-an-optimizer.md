# An optimizer's deep copies of the parameters were not saved

Status: fixed.

**How it showed.** An independent tester of the clients found it. A hand-written Lookahead kept its slow weights as `copy.deepcopy(params)`. A resumed job went on from the first slow weights, without an error.

**Cause.** Such a copy is a `Parameter`, and the adapter took every `Parameter` for one of the model's. It saved only a reference to it.

**Fix.** A plain `Parameter` that belongs neither to the model nor to another part of the state is saved like a tensor. One that is a key of a dict stays a reference.

**Test.** `test_an_optimizers_deep_copies_of_the_parameters_are_saved` in `tests/test_torch_programs.py` fails without the fix.

**Cost.** The state of such an optimizer has more in it, so a job that it began before this fix can't be resumed. That of any other is unchanged.
