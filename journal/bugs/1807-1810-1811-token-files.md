# Token files were misread

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** A header was trained as tokens, a second array was dropped, a file in Fortran order was copied for each block, and a refusal gave a false reason.
- **Cause.** `_map_tokens` checked neither the size nor other marks than that of NumPy, and reshaped every array.
- **Fix.** A header of llm.c and a second array are refused. Fortran order is read in place. The refusal says that the name is the cause.
- **Test.** Scenarios 1807, 1810 and 1811 in tests/attacks.
- **Cost.** Such files must be converted. Headers of other tools are not detected.
