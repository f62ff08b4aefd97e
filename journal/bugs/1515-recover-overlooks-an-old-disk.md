# `instep recover` overlooked a connected old disk

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** It said that no whole snapshot was left and went to step 0, although a connected host had all of step 30.

**Cause.** A host did not send a record that the ledger had gone beyond in the same term, and only that record named its pieces.

**Fix.** A host sends its records with its list of pieces. `older_states.rs` makes one list of states from all records, for `recover` and `export` alike. A record from over 128 terms ago counts too, unless a loss has been accepted since.

**Test.** Scenario 1515, and the unit tests of `older_states.rs`.

**Cost.** None outside `instep recover`.
