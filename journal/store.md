# The store: its layout, conditional puts, and listings

Status: current.

## The problem
With `--store`, each step waits for the slowest of its puts, and an outage must delay commits and never fake one. The
store is also the authority for what is committed, so it must fence a deposed leader, and show a new one the newest record.

## Layout
| name | holds |
| --- | --- |
| `records/SEQUENCE` | one commit record, behind a format version, its sequence number and a checksum |
| `data/HASH-JOB-gGENERATION-tTERM-sSTEP-ID-INDEX` | pieces end to end, each behind a 56-byte header |
| `holds/JOB-EXPORT-sSTEP-SNAPSHOT-BYTES` | nothing: the name is an export's hold. See [retention.md](retention.md) |
| `conditional-put-check` | a file on which a second conditional put must fail |
| `last-deletion` | in a directory only: a random mark that changes before any record is deleted |

The four digits of hash spread S3's limit on requests for each prefix. A piece is read by range, and its header is salted
with its offset, so damage costs only the pieces that it touches. A record with a sound checksum and another version is an
error and not damage, since a leader would overwrite a damaged one.

## A directory
Measured as in [disk.md](disk.md): the median, in ms, of the slowest writer in each round.

| writers x bytes | journal | one bare synced append | object_store, `with_fsync` | ours |
| --- | --- | --- | --- | --- |
| 1 x 4 KiB | no | 0.38 | 0.79 | 0.95 |
| 32 x 4 KiB | no | 1.38 | 3.19 | 3.18 |
| 32 x 128 KiB | no | 2.59 | 4.88 | 5.11 |
| 32 x 4 KiB | yes | 3.54 | 6.65 | 7.29 |
| 32 x 128 KiB | yes | 7.96 | 10.69 | 11.39 |

The guess was that a backend of our own would be quicker. It isn't (and its figure includes the checksum): both pay for
two syncs in a row, the file's and then the directory's. Writing under the final name could overlap them, but a writer
killed halfway would leave a torn piece in the listing, and recovery decides from the listing whether a step is fully
logged. That was not tried.

Ours stays for another reason. object_store's local backend makes missing directories on a put, and reports a missing
one as "not found". An unmounted share would then confirm puts to the local disk, and look like a store that has lost
the job. Here a missing directory is an outage, and only creating a job makes one. All objects are in one folder, since a
folder for each step would be one more sync. A listing deletes drafts that nobody has written to for ten minutes; at worst
that fails the write of a writer that was paused.

Put-if-absent is a `link` of a synced draft. The directory is synced before any answer, also when the name was found
filled, and before a listing or a record is returned, because the writer may have died between its link and its sync.

## A listing that can't miss the newest record
A directory is read in no order, and only names that exist throughout are sure to be seen. While a reader is paused, a
leader can delete the newest record from the part that is yet to be read, and put its successors in the part that was.

| option | verdict |
| --- | --- |
| read the directory in one system call | a signal cuts that call short, and NFS makes many requests of it |
| check that the highest number's successor is absent | the highest may be an old fence, whose successor was deleted long ago |
| list until two listings agree | both can miss in the same way |
| a file with the highest deleted number | a deleter that was paused can put a lower number back |
| a random mark, changed before each deletion and read before and after the listing | chosen |

The newest record can be deleted only by a request that began after it had a successor, and so after the first read of the
mark. With the comparison removed, both tests of this fail. The cost is one small synced file for each deletion, which no
step waits for. On NFS, the share must be mounted so that a listing and a lookup ask the server (`noac` or
`actimeo=0,lookupcache=none`); no NFS server was available to test that.

S3 needs no mark. It lists in ascending order, and a new record sorts last.

## S3
Through object_store, with ring. For the same reason, only `NoSuchKey` means that a piece is absent, not any 404.
Tested against s3s-fs, which checks signatures but never syncs; not against Amazon's.

A record is put with `If-None-Match: *`. A refusal proves little: the client retries by itself, so it may have met its own
put, and object_store reports a lasting 409 ConditionalRequestConflict, after which the key may be empty, in the same way
as a 412. So a refusal is always followed by a read. Our own bytes mean success, others mean a rival, and none mean that
the outcome is unknown.

s3s-fs tests the header without a lock, and of six racing creators more than one won. So the tests' server holds a lock for
each key. It takes that only once it has the whole body, or a paused leader would block its successor's fence.

## Slow puts
Only small requests are hedged, and a put is given up only when it stalls: see [transfers.md](transfers.md). What hedging
gains on a real store's tail has not been measured.

A commit record is hedged too. The second copy has the same bytes, so it is no different from a retry.

A host tries a put three times, or waits a SlowDown out, and then reports the error, so that the leader can ask another host.
It puts 16 parts of the log and 4 slices at a time. A failure also fails the puts that were waiting behind it, which bounds
the queue during an outage.
