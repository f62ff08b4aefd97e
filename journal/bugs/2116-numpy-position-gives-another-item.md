# A NumPy position gives another item

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With `window`, `data[np.int64(p)]` is not `data[p]`. After a kill, 124 of 1,024 items were trained twice, and 124 never.
- **Cause.** `Shards.locate` (python/instep/data/_shards.py) lets the type of the position into the `repr` that seeds `_order`.
- **Fix.** The position is made a Python integer first. A job that began under 0.2.0 keeps that version's order for each type, and gets a warning. [1812](1812-packing-loses-short-files.md) says how a worker knows.
- **What failed.** The first fix applied to every job, and so changed the order within the windows that a saved job had begun.
- **What is left.** Such a job still has the bug if it mixes the types. Nothing records which type has read a window.
- **Test.** Scenario 2116, and the job `numpy-positions` in `tests/test_released_features.py`, which also has the expected failure.
