# The manual, followed by a new user

An independent review, by a reader who had written none of the code, read README.md, docs/, deploy/, the examples and `--help`, and then did what they describe. It is also the independent test of forks and of the trainers.
Everything ran on one heavily loaded machine, over loopback, on 9261a096 and, for the trainers, Slurm and the clouds' stores, on 2e3d7513. The reader used the manual as it was before [its second cut](../manual.md#the-second-cut).
Two source files had to be opened: the notices', since the manual did not name the variables that move a metadata service, and the clouds' mock, to serve it to a job. The tests of the manual and of the install were read before the last tasks ended.

## What was done
| task | faults | result |
| --- | --- | --- |
| A DDP script with BatchNorm, OneCycleLR, an average of the weights and an evaluation was ported, and run on three coordinators, three etcd members, a token and MinIO. | A killed host, a join, a killed leader, a notice by file. | It ran at the first try. |
| A loss spike in that job was undone by `export --step` and `fork --join --skip-samples` into a new store, with a lower rate by `--adopt-settings`. | A kill, a join, and `kill -9` of the coordinator and all hosts, which came back with empty disks. | Step 126 began at sample 8,640 in place of 8,000, and the spike was gone. |
| Forks of 96 MB into a directory, a `file://` store and MinIO. | `kill -9` after six delays. Twelve killed forks were run again. | Each trained the bits of the old job. Three more were given to `instep run` unfinished: finding 1. |
| About 25 bad arguments to `fork` and `export`, among them steps that are not kept, and stores inside one another. | | Clear errors, but for findings 4 and 5. |
| A new job began from the DDP script's checkpoint, with `start_step=120`. | A killed worker, and `kill -9` of all, after which it had three workers in place of two. | It began at step 121 and sample 7,680, and its schedule ended at step 600. |
| A job on each of MinIO and the repository's mocks of `gs://` and `az://`, with `--notices aws`, `gcp` and `azure` against a server on loopback. | A kill, a join, a notice to every host, and new hosts. | Each summed its 4,000 samples exactly, and was exported and forked. The host that was timed was out 0.7, 0.8 and 1.1 s after its notice. |
| The Slurm recipe, on a `slurmctld` with two nodes. | `scontrol requeue`, a killed host, and the time limit's signal. | It completed after two restarts, with a receipt for each of 38,400 samples, once. |
| The two `kubectl` commands of deploy/README.md, against `kube-apiserver` 1.34 without nodes. | | All six objects were created, and `parallelism` could be changed. |
| `make test-deploy` and `make test-wheel`, on c9fcb41c. The second installs the wheel and a git URL outside the checkout. | Those of their tests and drills. | 30 and 2 tests passed. A first `make test-wheel` had failed its check of the version, because the reader had merged while it ran. |
| Prometheus scraped the fleet with the alert rules, and the live page was opened in Chromium. | Every host was killed. | The page was right. Finding 2. |
| distilgpt2 was fine-tuned with each trainer's example, on a fleet with a store. | A kill, a join, and `kill -9` of all. | `export --weights` loaded with `from_pretrained`. All 77 tensors equalled those that the program had saved, and none the pretrained one. |
| A small Trainer's job was forked, and run with `load_best_model_at_end` and with four bad arguments. | | The fork trained the same bits, and each bad argument got its error. |
| The token file in ten forms, and 19 ways to give tokens or Parquet. | | Every form of the token but the empty one was accepted. Finding 3. |

## What tripped the reader
1. **`instep run` on the target of a killed fork began a new job at step 0,** with nothing skipped, and exited with 0. After a later kill it waited instead, and said that the job was lost.
2. **No alert fired in 18 minutes without any host.** The lead passes round when no host is heard, and each leader began `instep_since_commit_seconds` anew.
3. **`from_tokens` read headers and compressed bytes as tokens,** for `.npz`, `.gz` and NumPy's format under another suffix. `from_parquet` gave empty rows for a misspelt column.
4. `--dir s3://bucket/x` wrote a local folder called `s3:`, and `fork` reported that it had forked into the bucket.
5. Small things: a fork from a misspelt store did not name it; a job that had kept no step yet was said to lack `--keep-every`; a killed export left its hidden file; the Slurm recipe left its scratch folders; an epoch's reason did not say who had left.
6. The manual did not say how to rehearse a notice, or that a drill outside a checkout needs etcd.

The reader tried 1 to 4 again after their fixes, and none recurred. A run on a store with an unfinished fork now waits and names the cure, and one on such a directory fails at once.
Those under 5 were fixed too and not tried again, except that Slurm's scratch folders still stay after a preemption. The manual now has 6.

## What was not done
- No emulator served `gs://` or `az://`. `gcp-storage-emulator` answers 501 to the XML API, and neither Azurite nor `fake-gcs-server` was to be had.
- Grafana was not opened, no pod ran, and Docker and SkyPilot were not run.
- The fine-tuned weights were not compared with those of a stock trainer. The trainers' own tests do that for small models.
