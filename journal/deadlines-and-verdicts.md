# Deadlines and verdicts

Status: current.

Seven bugs had one of two causes. Either slow work was begun again with the same deadline, or a passing failure was remembered for good. Two rules replace them.

1. Work that is only slow gets through in the end: its late answer counts, or the next try has more time.
2. Every verdict against a store, a disk or a credential is tried again.

Raising the constants was ruled out, since it slows the detection of every real fault, and only moves the speed at which a job stops.
The tables cover the paths to stores, disks, etcd and the metadata services. The limits on workers and on membership are not in them. A row without a bug's number was found by reading.

## Deadlines

| work | first limit | what becomes of slower work | changed |
| --- | --- | --- | --- |
| a request to the store that has moved | 10 s | The limit doubles. | no |
| a request before its first byte | 10 s | The limit doubles, up to 80 s, and a copy is sent every 10 s. | yes |
| connecting to a bucket | none | It is part of the request. The lookup outlives it. | 1707 |
| fetching keys | 20 s | It outlives the request, and its limit doubles. The last keys serve meanwhile. | 1704 |
| a host's check of the store | 15 s | The order is repeated, and the late answer counts. | 1257 |
| a put of the log | 1.5 to 10 s | Another host puts it too, and the first answer counts. | no |
| the lookup of new objects | 5 s of errors | The segment is saved again. Silence is waited for. | no |
| a draft in a `file://` store | 5 s if room is short | The limit grows with the shortage, up to 10 minutes. | 1258 |
| a write or a commit record on a host's disk | 5 s, 8 s | The limit follows the silences that have ended. | 1256 |
| a write behind one that stands still | 10 s | The same. | yes |
| a copy between disks | 10 s | The limit doubles. | yes |
| a witness's promise | 3 s | The host answers from memory, and the late sync counts. | no |
| a read from a host | 3 s | The limit doubles. | no |
| a question to a metadata service | 2 s | It goes up to 16 s, and begins again, so that a hang hides no notice. | yes |
| the first lookup of a peer's name | 10 s | It outlives the dial. The newcomer is removed once, and comes back. | yes |
| a host's dial of a coordinator | 1.5 s | The limit doubles, up to 12 s. | no |

These limits stay fixed.

| work | limit | why |
| --- | --- | --- |
| a call to etcd | 8 s | etcd's own limit on a request is lower. |
| TCP's connect, and the handshake between machines | 1 to 3 s, and 10 s | They are a few round trips, and strangers must not hold connections open. |
| an answer to an operator's command | 1.5 s without a byte | The command asks again until its `--timeout`, and the job is not affected. |
| the first byte from the store in `instep fork` and `instep export` | 80 s, and 60 s for a listing | The command ends with an error, and the job is not affected. |

With every request taking 12 s, a job on S3 committed two further steps in about 190 s. With every sync taking 12 s, a job without a store saved three steps and a snapshot in about 120 s on one host, and 170 s on three. Each was run once.

## Verdicts

| verdict | when it is tried again | changed |
| --- | --- | --- |
| The store can't be opened on a host. | At every request. | 1705 |
| It can't be opened on a coordinator, or as the source of a copy. | At every request. | no |
| It is unsuitable. | Every 2 s during recovery. A command is refused, and leaves no verdict behind. | 1260 |
| A host has failed its check, or a put. | After 0.5 s. | no |
| The store is full, or asks to slow down. | The verdict lapses after 5 s, or 10 s. | no |
| Keys are still valid. | When the store refuses them. | 1703 |
| A profile or a file has no keys. | Once a second, while no other source gives any. | yes |
| A name can't be looked up. | At every dial. | no |
| A login to etcd is valid. | After any error but `Unavailable`. | no |
| A disk has failed. | By a probe, until one succeeds. | no |
| A host has held the job up. | The verdict lapses after 30 s. | no |
