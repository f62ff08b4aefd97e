# A store that seemed unsuitable is never tried again

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** Three seconds of `NoSuchBucket` at the start of a coordinator with an empty ledger stopped the job for good.

**Cause.** The scan of the store never left its state `Unsuitable`.

**Fix.** It prepares the store again every two seconds.

**Cost.** A few requests every two seconds while the job waits.

**Test.** Scenario 1260 in tests/attacks.
