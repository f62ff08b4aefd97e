# A tensor that a step had made lost its class, and a late parametrization made a job unloadable

Status: fixed.

**How it showed.** An optimizer made its moments in the first step, as a subclass of `torch.Tensor` or with an attribute. They
came back as plain tensors, and the resumed job differed in silence. A job whose `on_apply` registered or removed a parametrization
finished, and no worker could load it again. A tensor without memory of its own got a bare `RuntimeError`.
Who found it was not recorded.

**Cause.** A tensor's node did not name its class, and nothing compared the model's names with those at `join`.

**Fix.** A tensor in a new place is saved with the name of its class (`Classes.describe_tensor`). It is refused if no other worker
could find that class, or if it has public attributes. The adapter compares the model's names after each `on_apply`.

**Test.** `tests/test_torch_subclasses.py`, which fails without the fix.

**Cost.** With `on_apply`, each step lists the model's tensors once more.

**What held.** Weight norm in both forms, spectral norm, `orthogonal`, a hand-written parametrization, pruning, and parameters of
subclasses were all resumed exactly, if the model had them at `join`.

**Review.** An independent review ran a late tensor of a subclass, parameters with attributes, and buffers that `on_apply` replaces, through a kill
and a late joiner. They held. An optimizer that puts a mere flag on a new tensor is refused, although it may be sound. That stays, since nothing shows
whether a later step needs the attribute, and the old bug was a wrong model.
