# conda's Python could not import instep

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** `import instep` raised `AttributeError`, and every worker's interpreter printed a traceback.
- **Cause.** conda-forge builds Python for an old C library, so it has no `os.memfd_create`.
- **Fix.** The package calls the native module, and the module that `instep_rank.pth` loads calls the C library through ctypes. The new suite then found that the sample of docs/migrating.md failed on Python 3.14, whose loaders import the script, so that has a guard now.
- **Test.** Scenario 6704, and tests/pythons on conda's 3.10 and 3.14. The scenario's stand-in deleted the function twice, since Python reads a `.pth` file of a virtual environment twice, so it could not pass and was replaced.
- **Cost.** Each of a worker's interpreters imports ctypes, which NumPy does anyway. CI installs two more Pythons. The tests' own fork server still needs `os.pidfd_open`, so the whole suite does not run on conda's Python.
