# The least `--disk` sometimes refuses a write on a busy machine

Status: open. The job goes on, and nothing is lost.

- **Found by** tests/test_least_disk.py, once in a run of all tests with half of the cores busy, and then in 1 of 80 runs, sixteen at a time.
- **How it showed.** One of three hosts could not write a snapshot, since its directory had reached `--disk`. The first of those jobs finished in 6 s all the same.
- **Cause.** It was not traced. That disk has room for three snapshots only with less than 10 MB of the log, so the host must still have had two older ones. Its deletions may have been late, or the leader may have gone by an old heartbeat's room. [An earlier cause](least-disk-holds-two-old-snapshots.md) is fixed.
- **Test.** That test is unchanged. No test fails on every machine.
