# The sanity check had no rank zero

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Lightning validation that broadcasts a score from rank 0, or writes into a folder that rank 0 makes, failed in the sanity check at every start. 0.2.0 ran both.
- **Cause.** The fix of 3911 gives every worker the rank 1 there.
- **Fix.** A check that fails so is run again as rank 0, except in `on_validation_end`, where callbacks save. If that fails too, it has rank 0 throughout. Undoing 3911 would have let every restart overwrite a best model, and leaving a failed check out would have left its outputs to the first real validation.
- **A failed attempt.** 65dce3f2 gave rank 0 to every hook but `on_validation_end`. An independent review showed that this lost best models again (4221), still failed in that hook (4222), and left rank 0 without its checkpoint (4229).
- **Cost.** Such a check runs two or three times, with a warning, and a save in a hook that then has rank 0 overwrites a better model, as in 0.2.0. The modes of the layers are put back between the tries, and the program's other state is not.
- **Test.** Scenarios 4144, 4221, 4222 and 4229 in tests/attacks, and tests/test_lightning_before_fit.py.
