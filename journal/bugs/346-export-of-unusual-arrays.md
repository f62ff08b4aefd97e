# 346: complex64 and float8 were exported as uint8, and the key `__metadata__` spoiled the file

Status: fixed.

**How it showed.** `instep export` exited with 0. A reader got bytes in place of numbers, or could not open the file.
An independent review of `17b4704` found it.

**Cause.** The library's table of types lacked those that safetensors has added. An array's name could be the one that
the format reserves.

**Fix.** complex64 and five 8-bit floats are saved under their own types. An array named `__metadata__` gets a `'`, like
any other whose name is taken. The export warns of the arrays that it still has to write as bytes, such as complex128.

**Test.** `tests/test_exact_restore.py::test_an_export_has_each_arrays_own_type_or_says_that_it_lacks_it`, which fails
without the fix. Scenario 346 passes.

**Cost.** The saved form of such arrays has changed.

**Review.** An independent review exported a conjugated tensor, a complex scalar, `float8_e5m2fnuz`, and both
`__metadata__` and `__metadata__'`, and read them with safetensors. All were right. A big-endian array was written as
bytes, with the warning.
