# A schedule by epochs that a Lightning job gained began at epoch 0

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** A cosine schedule that was added after 8 of 12 epochs gave the last one 50 times the right rate, with or without `--adopt-settings`.
- **Cause.** Such a scheduler is kept in `extra_state`, which may gain parts. So it was no setting, and an adoption took its own count, which was 0.
- **Fix.** The number of such schedulers is a setting, which is read from the names in the job's state, and so is known for older jobs too. The trainer's notes have their intervals and frequencies. An adoption asks the trainer in which steps each was due, and repeats those in order. It can now also remove one, or change its interval.
- **Test.** Scenario 7312 in tests/attacks, and tests/test_lightning_schedules.py.
- **Cost.** A job of 0.3.0 takes the intervals from its first resume. A schedule that it has gained late stays behind until an adoption.
