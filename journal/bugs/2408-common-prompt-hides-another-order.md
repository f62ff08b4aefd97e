# A common prompt hides another order

Status: fixed.

- **Found by** an independent review of the changes to samplers, data, DiLoCo and removals.
- **How it showed.** Two hosts had their files in different orders, and every row began with the same 40 tokens. Both were admitted, and 32 of 160 rows were never trained.
- **Cause.** `_portable` (python/instep/data/_content.py) looks only at the length and the first 32 elements of a list.
- **Fix.** Texts and lists of tokens are hashed whole. Columns of times, and those with over 16 MB in the sampled rows, are left out.
- **Test.** Scenario 2408.
