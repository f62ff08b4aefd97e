"""Runs every kind of test in one pool, longest first, as many at once as their recorded use of the machine allows.

`suites.py` says what there is to run, `batches.py` turns pytest's tests into tasks, and `admission.py` decides when
and on which cores a task starts. `runner.py` runs the tasks, `meter.py` measures them, and `usage.py` keeps the
figures. `plugin.py` is the part inside pytest. journal/test-time.md has the reasons.
"""
