# A schedule can't lose a phase

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** `--adopt-settings` refuses a shorter `SequentialLR`.
- **Cause.** A load demands every object of the job unless a class has changed.
- **Fix.** None has been tried. Make the number of inner schedulers a setting.
- **Test.** Scenario 6705, which is expected to fail.
- **Cost.** None yet.
