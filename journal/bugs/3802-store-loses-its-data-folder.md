# A store that loses its data folder stops the job

Status: open.

**Found by** an independent check of the clients' record.

**How it showed.** After a `file://` store had lost its folder `data`, commits waited for an operator, although all members ran. `status` named the folder and the command.

**Cause.** A missing folder is taken for a mount that is away, and is never created again.

**It is open.** No fix was tried. Creating the folder could put confirmed steps under a mount that comes back.

**Test.** Scenario 3802 in tests/attacks is expected to fail.
