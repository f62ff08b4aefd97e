# A token file that was replaced was read in silence

Status: fixed.

- **Found by** an independent check of 0.3.0.
- **How it showed.** 512 of 2,000 rows were trained twice, and as many never, with exit code 0.
- **Cause.** Each read opened the path anew, and only the size was kept.
- **Fix.** A file has the version that its first read saw, and every later read must see the same. In a bucket that is the size and the ETag of the answer itself, since some servers list no ETags. On a disk it is the size, the time and a checksum of the first 4 KiB. The inode was left out, since a mounted bucket numbers its files anew at times. Parquet files have the same check. A worker that starts after the change is refused by the set's identity, which covers each file's size and first row, as before. Streams of `datasets` are read by that library, and have no such check.
- **Test.** Scenario 6805, and tests/test_tokens_in_a_bucket.py for a bucket, a disk, Fortran order and Parquet.
- **Cost.** One `fstat` and one read of 4 KiB for each read from a disk, and nothing in a bucket. A file that is only touched restarts its readers.
