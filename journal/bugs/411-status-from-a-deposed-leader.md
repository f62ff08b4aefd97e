# 411: `status` and `export` believed a deposed leader

Status: fixed.

**How it showed.** A leader that was cut off from etcd went on answering. The status was then often of an old step, and
exports failed. An independent review of `17b4704` found it.

**Cause.** A command took the first answer of any coordinator that called itself the leader.

**Fix.** A command hears all addresses, and speaks only to the leader with the highest term. It believes no leader whose
term is below one that a standby knows of.

**Test.** `tests/test_wrong_addresses.py::test_a_leader_that_cannot_know_that_it_was_deposed_is_not_believed`, which
fails without the fix. Scenario 411 passes.

**Cost.** A silent address delays a command by 1.5 s.

**Review.** An independent review read the change, and found no fault. It ran no further case.

A second review gave `status` one name for both coordinators, and it showed the deposed one. That is [fixed](one-name-and-a-deposed-leader.md).
