# A reader for each micro-batch ended the survivors of a smaller fleet

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** With 1,024 micro-batches, a lone worker died of "Too many open files". With Parquet, 64 readers took 1.3 GB for 16 MiB of rows.
- **Cause.** Nothing bounded the readers, and each of Parquet held a whole decoded row group.
- **Fix.** A set keeps at most an eighth of the limit on open files as readers. A reader of Parquet streams its row group, and holds about a page of each column. At first it kept its file open, so a program with many sets ran out of files (7506). It now opens the file for each read.
- **Test.** Scenarios 7305 and 7506.
- **Cost.** The lanes beyond the bound open their shard again in every step. A reader of Parquet opens its file for each page.
