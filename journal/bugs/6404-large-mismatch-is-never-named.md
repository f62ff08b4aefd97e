# A very large mismatch is never named

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** No worker had an error after 60 s and 161 epochs.
- **Cause.** The program's names decide the size of a frame, which is then refused.
- **Fix.** None has been tried. Bound the frame.
- **Test.** Scenario 6404, which is expected to fail.
- **Cost.** None yet.
