# DiLoCo missed a loop's average, and master weights in NumPy

Status: fixed.

- **Found by** an independent review of DiLoCo.
- **How it showed.** An average of the weights that the loop kept began again at a restart, without an error. An inner optimizer with master weights in NumPy undid each of the job's steps.
- **Cause.** The search for averages compared tensors only with the outer copy of the model. The search for master weights saw only tensors.
- **Fix.** Each local step now runs the first search on the worker's own model, so such an average is refused as in a plain loop. The second treats a NumPy array as a tensor on the same memory.
- **Cost.** A local step pays what a plain one does for that search. It was not measured.
- **Test.** tests/test_diloco_local_steps.py.
