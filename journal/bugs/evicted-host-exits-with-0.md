# An evicted host exited as if its job had finished

Status: fixed.

**Found by** an independent tester, as a lead.

**How it showed.** After `instep evict`, a host exited with 0, even if its disk had the job's last copy. Kubernetes replaces no pod of the recipe's Job once one has exited so. That part is from its rules, and no pod was run.

**Cause.** The launcher told only a notice from the job's end.

**Fix.** An evicted host with one of the last copies exits with 1, as after a notice. The recipe for Kubernetes gives the new `--exit-code-on-eviction 75`.

**Not chosen.** An eviction could have counted as a notice. But `--exit-code-on-notice` is promised only for notices, and the supervisors that use it would at once restart the host on the machine that it was to leave.

**Test.** The two tests of an evicted host's exit in tests/test_operations.py.

**Cost.** A supervisor now sees a failure when a host with `--join` is evicted with one of the last copies. Other evicted hosts still exit with 0, unless the new flag is given.
