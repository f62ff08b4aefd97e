# Reading back halves the rate of a store with one limit

Status: open.

- **Found by** the drill of a slow store.
- **How it showed.** Puts and gets shared a limit of 1.5 MB/s. The job slowed to a log of 0.67 MB/s, and stayed with snapshots, where 0.3.0 returned to the log. No step was lost.
- **Cause.** Every object is [read back](../reading-back.md), so such a store saves at half its rate.
- **Fix.** None has been tried. A store's own checksum could spare the read, but shows only what it has received.
- **Test.** tests/test_drill.py expects the failure at 1.5 MB/s, and passes at 3 MB/s.
- **Cost.** None yet.
