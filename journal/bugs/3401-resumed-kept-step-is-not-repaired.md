# A kept step whose snapshot was resumed is never repaired

Status: fixed.

**Found by** an independent review of the fix of [2502](2502-preemptions-during-a-kept-step.md).

**How it showed.** The store lost a slice of an earlier try. No host put it back, although all were running.

**Cause.** The manifest named only the holders of the last try, and the disks were told to discard their slices between two tries.

**Fix.** For such a part it names every disk that held one of its slices in the try that saved it, and the disks keep them.

**Cost.** Such a manifest names more hosts, so the commit record is larger.

**Test.** Scenario 3401 in tests/attacks.
