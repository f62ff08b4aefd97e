# The store: a put on every step's path

## The problem
With `--store`, each step waits for the slowest of its puts, and an outage must delay commits and never fake one.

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
the job. Here a missing directory is an outage, for as long as the process runs. `trim` also removes the drafts of
writers that died. All pieces are in one folder, since a folder for each step would be one more sync.

## S3
Through object_store, with ring. For the same reason, only `NoSuchKey` means that a piece is absent, not any 404.
Tested against s3s-fs, which checks signatures but never syncs; not against Amazon's.

## Slow puts
A put that is later than usual for its size (mean plus four deviations, at least 25 ms) is sent once more, and the first
to finish counts. One copy at most, because a store that is slow from load gets slower with more. The rule is tested
with a connection that goes silent; what it gains on a real store's tail has not been measured.
