# An unreadable record passes for an older one

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** After read errors and the loss of the ledger, a confirmed step was computed again.

**Cause.** A slot that could not be read was left out, so the other slot's record counted as the newest.

**Fix.** A host exits with the error if it can read neither copy in a slot of its record, promise or reserve.

**Test.** Scenario 1254 in tests/attacks.

**Cost.** That host must be started again once its disk can be read.
