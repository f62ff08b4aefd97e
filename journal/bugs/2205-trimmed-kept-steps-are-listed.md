# Kept steps that the disks had trimmed are listed after a store is given up

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** After `instep store --none --accept-data-loss`, 11 of 20 kept steps were on no disk. The command named none, and `status` listed all.

**Cause.** With a store the disks are only a cache, but the record goes on naming the hosts that wrote each slice. Giving the store up made those names count as copies.

**Fix.** A host knows which slices it has. At its start, and whenever a job without a store begins a generation, it compares them with the kept steps and reports the rest as [lost copies](1255-deleted-files-count-as-copies.md).

**Test.** Scenario 2205 in tests/attacks.

**Cost.** None.
