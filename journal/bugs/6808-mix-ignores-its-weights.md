# A mix's weights were ignored under a trainer or a shuffle

Status: fixed.

- **Found by** an independent review of the data.
- **How it showed.** Books had a weight of 0 before position 800, but were 360 of the first 640 samples under `limit_train_batches` (6808), and 449 under a shuffle around the mix (6809).
- **Cause.** Each cut epoch began at a multiple of the mix's length. And the job took a mix to deal the step's samples, wherever it was read.
- **Fix.** A trainer reads a mix at consecutive positions. A mix whose weights change is refused if a step reads it elsewhere than at its samples.
- **Test.** Scenarios 6808 and 6809 in tests/attacks.
- **Cost.** A job that 0.3.0 began with cut epochs or a shuffle keeps its order, since it must go on with the same items. The changelog says so.
