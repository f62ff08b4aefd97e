# Another user exports the model

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** A user without the token exported the state from a host's directory.

**Cause.** The directory's mode was left to the umask.

**Fix.** The directories of pieces and of the embedded ledger are created with mode 700.

**Test.** Scenario 1901 in tests/attacks.

**Cost.** A backup must run as the owner or as root. A directory that exists keeps its mode.
