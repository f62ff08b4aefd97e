# The upgrade strands a job on shards with headers

Status: refused.

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** A stopped job of 0.2.0 on shards of llm.c is refused for the header, and gets `StateMismatch` once that is removed as the hint says. The scenario needs INSTEP_LAST_RELEASE.

**Cause.** `_map_tokens` (python/instep/data/_sources.py) refuses the file, and offers no way to keep the saved order.

**Fix.** Such a file is refused in every job, and the error names `as_is=True`, which reads it as 0.2.0 did.

**What failed.** At first the refusal waited for the first offer of a step, and spared a job that had steps. So a file that a program first opened in the middle of a job was refused once, and misread when the job was run again.

**Test.** Scenario 2206 in tests/attacks.
