# A restarted coordinator migrated the job while an old host was dialling

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** A coordinator that waited for a host of the first release was restarted. It admitted the new workers at once, which moved the job to the new format.

**Cause.** The last dial was known only in memory, and a host that is turned away dials again only after 1.5 s.

**Fix.** A fleet's coordinator migrates no job in its first 5 s.

**Test.** Scenario 1507, which needs `INSTEP_RELEASED`.

**Cost.** The first step after an upgrade may come 5 s later.
