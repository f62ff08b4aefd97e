# A README or an index is read as tokens

Status: refused.

- **Found by** an independent review of `instep.data`.
- **How it showed.** `from_tokens("corpus/*", 2048, dtype="uint16")` trained on the bytes of a README, or of Megatron's `.idx` files, in silence. So did a list from `iterdir()`.
- **Cause.** A raw file has no header, and only a list of known endings was refused.
- **Rule.** A file that is not empty is read as tokens if it has NumPy's header, if its name ends in `.bin`, or if the program has chosen the ending. It has not if a pattern that ends in a wildcard found the file, or if the files have several endings. `as_is=True` lifts the rule, for jobs that have trained on such a file.
- **Other options.** A longer list of endings is never complete. Leaving such files out would drop shards in silence. Telling text from tokens by the bytes is a guess, and wrong for a model that reads bytes.
- **What is left.** A list that names a `README` and shards, all without an ending, is taken as the program's choice.
- **Tests.** `test_a_stray_file_is_not_read_as_tokens` and the next in tests/test_data.py.
