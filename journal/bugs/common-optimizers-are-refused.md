# Common forms of Muon, Shampoo and Sophia were refused

Status: fixed.

**How it showed.** An independent review ran optimizers as projects copy them, and compared the job with a plain loop.

| what the optimizer does | what happened | fix |
| --- | --- | --- |
| Muon keeps a buffer, and a list of views of it, in its group. | PyTorch's load copied the views, so `join` raised `StateMismatch`. | A group keeps its own tensors at any depth. |
| Shampoo keeps an object for each parameter in `optimizer.state`. | Step 1 was committed, and then every worker raised `UnsupportedType`. | Such objects are saved like those in the optimizer's attributes. |
| Sophia's `__setstate__` adds a default that `__init__` doesn't. | A worker that had loaded the state had one more key than the others. | A load adds no key to a group that neither the saved group nor the worker's had. |

**Test.** `tests/test_torch_common_optimizers.py`, whose two cases fail without the fixes.

**Cost.** Each load makes such objects anew, so a reference that the loop keeps to one goes stale.

**Review.** A second review ran 19 more optimizers with objects in their state or tensors in their groups. One whose object referred to its own entry, or to a list in it, was now accepted, and went on with a copy after a load. That gave a wrong model.
Each such entry now records the places that share a container, and a load shares them again. `SharingWithAnObject` in `tests/test_torch_optimizer_objects.py` fails without that.
A third found that the record left out places in a tuple or under a parameter as a key, which also gave a wrong model. `SharingInTuples` and `SharingUnderAParameter` fail without the fix.
The record itself has caused [a bug with constant lists](constant-in-an-optimizers-object.md).
