# With slow listings, `--keep-last 0` freed nothing

Status: fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** With listings of 1 s and commits by snapshot, twenty dropped steps stayed in the bucket for 800 steps.

**Cause.** The first fix for scenario 1512 compared a listing with the snapshot that was committed when it ended. That one was always newer than the listing.

**Fix.** A listing during which a snapshot was committed is not held against that snapshot.

**Test.** Scenario 2201.

**Cost.** None. No release had this bug.
