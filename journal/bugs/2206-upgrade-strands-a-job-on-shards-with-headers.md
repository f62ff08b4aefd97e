# The upgrade strands a job on shards with headers

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** A stopped job of 0.2.0 on shards of llm.c is refused for the header, and gets `StateMismatch` once that is removed as the hint says. The scenario needs INSTEP_LAST_RELEASE.

**Cause.** `_map_tokens` (python/instep/data/_sources.py) refuses the file, and offers no way to keep the saved order.

**Fix.** Such a file is read as 0.2.0 read it, and the refusal waits for the job's first offer of a step. Only a job without steps is refused, and any other gets a warning. So a file that a program first opens in the middle of a job is refused once, and accepted if the job is run again.

**Test.** Scenario 2206 in tests/attacks.
