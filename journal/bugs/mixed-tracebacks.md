# The tracebacks of two workers were mixed until neither could be read

Status: fixed.

**How it showed.** Scenario 303 failed in 30 of 168 runs, with 24 copies at once. Both workers rightly got a `UsageError` at the same moment, but their tracebacks were mixed
character by character on the stderr that they share, so the log had no line with the error.
Who found it was not recorded.

**Cause.** Python writes a traceback in dozens of pieces, and with `PYTHONUNBUFFERED` each is a system call.

**Fix.** `instep.join` installs a `sys.excepthook` that lets Python word the traceback and writes it at once (`python/instep/_process/tracebacks.py`). A hook of the program's own is left alone.
The lines of the `instep` command and of the stand-in now take one write too. Those of the library and of the servers already did, and so do Python's warnings.
Passing the workers' output through the agent was not tried, since it would change their terminal, their buffering and what happens when nobody reads.

**Test.** `tests/test_whole_errors.py` makes stderr a socket that keeps the bounds between writes. All its cases but that of a program's own hook fail without the fix.

**Cost.** From Python 3.13 on, a traceback on a terminal has no colours. An error before `join`, in another thread or in an `atexit` function is still written in pieces,
and a pipe that is full may split a write of more than 4 kB.
