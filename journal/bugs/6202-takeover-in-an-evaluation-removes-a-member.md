# A takeover during an evaluation removes a healthy member

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** With shares of over 60 s, a worker was dealt a share that another was computing, and was then removed as late.
- **Cause.** The new leader ignores a result with the old leader's ticket, and takes its repetition for a share of no time.
- **Fix.** None has been tried. Count a share's time from when it was first dealt, and never call a member late that computes a dealt share.
- **Test.** Scenario 6202, which is expected to fail.
- **Cost.** None yet.
