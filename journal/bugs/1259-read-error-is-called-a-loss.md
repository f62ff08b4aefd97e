# A read error is called a loss

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** While a host's reads failed with EIO, `instep status` said `MISSING` and set `data_lost`. After such errors at a start, the host said for good that it had lost its record.

**Cause.** The agent turned a read error into the answer that it lacks the piece. The second symptom had the cause of [1254](1254-unreadable-record.md), whose fix ends it.

**Fix.** A read error stays an error, on the host itself and in its answers to others. So does the absence of a piece while some file could not be read in full.

**Test.** Scenario 1259 in tests/attacks.

**Cost.** None.
