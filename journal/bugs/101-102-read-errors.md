# 101, 102: One failed read emptied the file with the only snapshot

Status: fixed.

**How it showed.** One read failed with EIO while a host scanned its files at the start. The job then reported its data as lost
(102), or the next trim emptied the file with the only snapshot (101), even in the dry run of `instep recover`.
An independent review of `17b4704` found it.

**Cause.** The scan of a file stopped at the first error, and was never repeated. The index knew only the older pieces at the
front, and freed the file by their steps.

**Fix.** A read that fails is repeated three times. A page that still fails is skipped, and the scan goes on behind it
(`disk/reader.rs`). A file with an unread page is never freed. It is scanned again when a piece is asked for that the disk doesn't
know, and before every listing for `instep recover`. The slots of commit records and promises are read in the same way, since one
error there brought the previous record back.

**Test.** The four tests of `crates/storage/tests/storage/read_errors.rs`, which fail without the fix. Scenarios 101 and 102 pass.

**Cost.** A file with a lasting bad sector stays until an operator deletes it, and is read again for at most a twentieth of the time.

**Review.** An independent review read the scan, the index and the slots, and found no way to free a file that has not been read in full.
