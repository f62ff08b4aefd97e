# A spare that can't be reached fills a member's memory

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** A member held twice its `--memory`.
- **Cause.** A queue for a spare counts a slice, and keeps its whole region alive.
- **Fix.** None has been tried. Queue a step and a shard's number, and look the bytes up when they are written.
- **Test.** Scenario 6401, which is expected to fail.
- **Cost.** None yet.
