# A Trainer's worker aborted as it exited

**Status:** open, and not traced.

- **Found by** one run of scenario 1407 on a loaded machine.
- **How it showed.** The job finished after an early stop. The worker then printed "terminate called without an active exception" and died of SIGABRT, so the run failed. No step was lost.
- **Likely cause.** Python ends a background thread that is inside C++ code when the interpreter exits. Which thread it was is not known.
- **Fix and test.** There are none.
