# Killed hosts' drafts fill the store

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** After two kills during snapshots, a `file://` store of the advised size had no room, and the job stood still.

**Cause.** Unfinished puts were deleted only after ten minutes, however short the room.

**Fix.** While room is short, the leader deletes drafts that have been idle for 5 s, or for half as long as the shortage has lasted without a new snapshot. So a slow put ends too.

**Cost.** In a store that is short of room, a put whose sync takes over 5 s may have to be repeated.

**Test.** Scenario 1258 in tests/attacks.
