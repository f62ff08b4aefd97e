# A recovered fork forgets inherited skips

Status: fixed.

**Found by** an independent review of the fix of 4011.

**How it showed.** A fork of a fork lost every snapshot, and `instep recover` took it back to the beginning. It then trained on the samples that the first fork had skipped.

**Cause.** Such a job takes its skips from its record's origin, which had only those of the last command.

**Fix.** `instep fork` adds the old job's skips to the origin. A repeated command compares both with those added, so it still recognizes a fork that 0.2.0 made. Such a fork's origin stays as it is.

**Test.** Scenario 4102 in tests/attacks.

**Cost.** None.
