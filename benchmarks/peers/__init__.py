"""instep beside other runtimes, on the same workload files. README.md says how to run it."""
