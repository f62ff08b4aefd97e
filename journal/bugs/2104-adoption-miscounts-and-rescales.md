# An adoption miscounted a schedule, or kept the wrong factor

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A longer schedule took the rate back to its peak under a warm-up that hands over, and to 0 with `start_step` (2104). A constant rate became
  0 after a decay by hand (2111). Halving the rate undid a plateau's cuts (2112).
- **Cause.** The count was taken from `last_epoch` or from the job's step, whatever the scheduler. A rate was scaled although nothing would set it again. A
  schedule that is run again has none of a plateau's cuts.
- **Fix.** Only PyTorch's own schedulers are trusted with the count, and any other has taken the steps since `start_step`. A rate is scaled only if it is not
  zero and the program runs code of its own in a step. With a plateau, the new schedule goes on from the job's rate.
- **Cost.** A program that drops its schedule by hand but keeps an `on_apply` keeps that schedule's last factor, as the manual says.
- **Test.** Scenarios 2104, 2111 and 2112.
