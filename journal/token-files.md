# Token files in a bucket

Status: current.

## The problem
Pretraining data are thousands of token files in a bucket, and preemptible hosts have no copy. `from_tokens` took only paths, and opened 5,000 files in 11 s.

It mapped each file twice, and `np.memmap` resolves the path each time. The first touch of a mapping also made the kernel read megabytes ahead. With 5,000 sparse files of 200 MB that were not in the cache, opening took 44 s of processor time.

## What was done
Each file is opened with one read of its beginning, which has the header and the first row. Rows are read by ranges, on a disk as in a bucket, so there is one path.
A shard's first read has 32 KiB, and each further one twice as much, up to 1 MiB. A reader that jumps is opened anew, and does not read its way there.

| 5,000 files on a disk, processor time, one run on a busy machine | before | after |
| --- | --- | --- |
| opening, in the cache | 5.0 s under a profiler | 0.54 s |
| a row after a jump | 202 µs | 101 µs |

The data set's digest and its order are the same as before, so saved jobs go on. Nothing has run against a real cloud, so the gain of the growing reads is reasoned.

## Options
| client | why not |
| --- | --- |
| fsspec with s3fs, gcsfs and adlfs | Three more packages, and other variables and URL options than `--store` has. |
| PyArrow's file systems | The same, and it is large. |
| **The store's own client, through the native module** | It was taken. It costs size: the stripped module has 17 MB. |

A `DataLoader` forks, and a client's connections and threads don't survive that. So each process makes its own, and a child never drops its parent's.

An array in Fortran order is still mapped on a disk. In a bucket it is refused, since each token of a row would be a request.
