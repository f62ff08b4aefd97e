# A running host's deleted files count as copies

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** Something deleted the files in a running host's `--dir`. Its next probe passed, its copies counted again, and steps were confirmed on top of them. A kill then lost every step. The disk's id was not written again either, so the host came back as a stranger.

**Cause.** A commit record names the process that synced each part, and nothing could take that back while the process lived. For the same reason, a host that read a corrupt piece told nobody, and one that restarted without a kept step's slices still counted for them.

**Fix.** The agent compares its files' sizes with its index four times a second, and before each probe. It tells the leader of pieces that are gone, cut short or corrupt, and of kept slices that it did not find at its start.
The next commit record marks those copies as lost, and commits nothing else. The usual repairs follow from that record. The disk's id, commit record, promise and reserve are written again if they are deleted.
A kept step whose headers don't show all of its slices at a start is now read in full, since one bad header hid the slices behind it.

| option | outcome |
| --- | --- |
| The disk stays failing | Not built. A job on one machine could never save again. |
| One flag in the heartbeat says that the disk lacks something | Not built. A handover repairs one segment at a time, and could not tell which it had done. |
| The commit record marks each lost copy | Chosen. Every rule already reads the record, and the mark outlives the leader and the host. |

**Test.** Scenario 1255 in tests/attacks, `crates/sim/tests/scripts/lost_copies.rs`, and the tests of lost files in `crates/storage/tests/storage/disk.rs`.

**Cost.** One `stat` for each file four times a second, or less often if that would take over a twentieth of the time. Steps can still be confirmed in the moment between a deletion and the next look. A flipped bit is found only when its piece is read.
