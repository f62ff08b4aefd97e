# A NumPy position gives another item

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** With `window`, `data[np.int64(p)]` is not `data[p]`. After a kill, 124 of 1,024 items were trained twice, and 124 never.
- **Cause.** `Shards.locate` (python/instep/data/_shards.py) lets the type of the position into the `repr` that seeds `_order`.
- **Fix.** The position is made a Python integer first. A job that began under 0.2.0 is refused if it passes NumPy integers, until `begins_at=` begins a new pass.
- **What failed.** The first fix applied to every job, and so changed the order within the windows that a saved job had begun. The second kept the old order for old jobs, which then still had the bug if they mixed the types.
- **Test.** Scenario 2116, and the job `numpy-positions` in `tests/test_released_features.py`.
