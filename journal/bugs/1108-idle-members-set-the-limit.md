# Members without samples set the limit for those with samples

Status: fixed.

**Found by** an independent review of the core.

**How it showed.** Workers that compiled for 8 s were removed from the first step, since two idle members were done at once.

**Cause.** Every member that waited counted as evidence of a step's time, in the first step and in later ones.

**Fix.** Only members with samples count. If none of them has finished, the idle ones take over as late as a spare would, after 60 s.

**Cost.** If every member with samples hangs, the idle ones take over after 60 s, and not after 1 to 5 s.

**Test.** Scenario 1108.
