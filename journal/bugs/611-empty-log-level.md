# 611, second case: An empty or unknown `INSTEP_LOG` turned even errors off

Status: fixed.

**How it showed.** `instep run` with a failing worker exited with 1 and printed nothing. An independent review of `17b4704` found it.

**Cause.** A word that is no level is read as a module's name, and an empty filter matches nothing.

**Fix.** An empty value counts as unset, and `error` is put in front of any other.

**Test.** `tests/test_logs_and_privacy.py::test_errors_are_logged_whatever_the_level`, which fails without the fix. The case
`log_level` of scenario 611 passes.

**Cost.** None.

**Review.** An independent review tried `warning`, `INFO` with a space, and `=,,`, and errors were printed. Only `off` and `0`, which are levels,
silence them.
