# One file that could not be deleted kept all later ones in a directory store

Status: fixed.

**How it showed.** One commit record was made immutable, as a file of another user or with a bad block would be. The store then kept every later record, and had 650 after 24 s.
The leader read them all again every 2 s. It warned once. An independent review found it.

**Cause.** A deletion stopped at its first error, and the file that stays is the oldest, and so the first, of every later one. Objects that only a listing finds stayed in the same way.

**Fix.** A deletion tries every name, and then reports the first error.

**Test.** `a_file_that_cannot_be_deleted_keeps_no_other` in `crates/storage/tests/storage/store.rs`, which fails without the fix.

**Cost.** None.

**Review.** An independent review saw the test fail without the fix, and made three records and three objects of a running job immutable. After 20 s the store had 22 records and 32 objects, and the job ended rightly.
