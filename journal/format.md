# Format 5, and the migration from format 4

Status: current.

## The problem
Format 4 is postcard, which is positional, so a saved type could take no new field. Five commits added fields without raising the format's number, and no test
noticed, since none opened a saved job. Each raise had refused all earlier jobs. 759261fb is released, so what it saved must now open in every later release.

Three hashes were derived from the encoded bytes by every reader: an entry's id, a commit record's id, and the mark by which an append names the ledger's last item.
So a tagged encoding alone is not enough. A release with one more field would encode an old entry differently, and the chain would break.

## The encoding
Measured on one core of a busy machine, as the best of 150 timings, with the types of 759261fb. The step has six rounds. The commit record has 1,000 witnesses,
1,000 slices and 180 segments. The checkpoint has that record and 1,000 hosts. Each cell is bytes; microseconds to encode; microseconds to decode.

| encoding | an agreed step's entry | a commit record | a checkpoint |
| --- | --- | --- | --- |
| postcard (format 4) | 99; 0.4; 0.3 | 60,013; 112; 175 | 121,460; 220; 523 |
| MessagePack, structs as arrays | 145; 0.6; 0.7 | 68,096; 142; 280 | 139,000; 329; 739 |
| MessagePack with names | 435; 1.1; 1.3 | 144,479; 289; 539 | 303,927; 683; 1,423 |
| CBOR with names (ciborium) | 435; 1.1; 3.2 | 144,475; 371; 1,134 | 303,976; 699; 2,848 |
| CBOR with names (minicbor-serde) | 435; 1.5; 1.5 | 144,475; 466; 632 | 303,976; 1,021; 1,504 |
| the same, and LZ4 | 366; 2.3; 3.2 | 51,458; 577; 1,168 | 110,187; 1,254; 2,926 |
| **MessagePack with names, and LZ4** | 364; 1.8; 2.9 | 51,333; 505; 1,088 | 109,763; 949; 2,682 |

The last two rows were decoded through `serde_ignored`, which has since been dropped.

- **prost** was tried on the step alone: 116 bytes against postcard's 82, in the same time. But it has no sets, `Arc`s, newtypes or required fields, so some forty types would be
  written twice, with conversions both ways. Each new field would be added in four places.
- **Arrays** are small and take new fields at the end, but they are still positional: two swapped fields of one type would be misread.
- **Names** need no second set of types. They make records 2.4 times as large, and each host writes its record twice for every commit. LZ4 takes that back.

So format 5 is MessagePack with names, in a block of LZ4. Messages stay in postcard, since both ends have the same version.

**What it costs,** by arithmetic from the table; no whole job was timed. The leader encodes each entry twice, for the ledger and for its mark, which adds about 3 µs to a step.
Hosts no longer encode entries at all. A commit record at 1,000 hosts takes 0.4 ms more, on a thread that writes, and only a worker that waits for the commit sees that.
The mark of a checkpoint takes the leader's loop 0.7 ms more, once in 512 entries.

## Hashes
The author of an entry or of a commit update hashes it once, and the hash is saved in it. A page of the ledger comes with the marks of the bytes that were read.

The alternative was a canonical encoding that leaves out default values, as protobuf does. `skip_serializing_if` can't be used with postcard, and a removed field would still break the chain.
The price of saved hashes is that the chain no longer shows a changed entry. Finding damage to the ledger is left to redb and etcd.

## Unknown fields
A release refuses data with a field or variant that it doesn't know, as another version's. Skipping such a field could, for example, delete a snapshot that it says to keep.
This is also why adding a field needs no new number for the format.

`serde_ignored` did this in one place, but it takes only text as the keys of a map. Contests and `LaterPieces` could be written and not read. The released jobs have neither;
six of the simulator's scripts showed it, because its ledger is now read through the real encoding. Each saved type has `deny_unknown_fields` instead, and a test checks that none lacks it.

## Reading format 4
`format/v4.rs` has the types of 759261fb, frozen, with the names of format 5. Postcard decodes into those, and the tagged encoding carries the value into the present types.
The way back is the same, and drops newer fields. So there is no code for conversion, and a new field needs none.

## The migration
A failed replay must leave a job that 759261fb opens. But a replay needs a leader, and a leader writes a claim, a fence and promises.
A trial replay that writes nothing would need a second recovery, without a quorum's promises. So this release goes on *writing* format 4 until a worker is admitted, which it is only after
it has replayed the log and matched the hashes. That entry is the first of format 5, and it is the whole migration: one append, so a kill can't leave half of it. A checkpoint follows.
The next commit record is of format 5, and a disk's promise and reserve follow its record. Any mixture of the two formats can be read. Pieces have not changed.

| case | what happens |
| --- | --- |
| the replay fails | Everything is in format 4, and the error says that the earlier release can go on. |
| 759261fb meets a ledger, a disk or a store with format 5 | It stops with "saved by another version". The envelope is the same, so it sees neither damage nor an empty job. |
| the ledger is empty | The claim is in format 4, since the store or the hosts may turn out to have a released job. |
| an old leader is alive on the same ledger | A new standby takes the office only when the pulse stops, even if it hears more hosts. |
| an old leader is alive on another ledger | The new one waits for the store to stand still, or for its quorum, as with any rival. |
| an old host is alive | It dials and is turned away. No worker is admitted until 5 s after the last such dial. |

**The state's layout.** Each agreed step has the format of the release that agreed it, and `apply` is told. So every worker and every replay can change the layout of its state
at the same step. A snapshot is taken after the first new step, so that the old log is not replayed again.

**Limits.**
- Before the migration, newer fields and kinds of entry are only in memory, so a change of leader forgets them, as 759261fb would. A newer kind of entry is saved as one without effect.
  A newer variant inside a checkpoint, a proposal, a retry or a commit can't be left out, and that item is saved in format 5.
- An old host that dials no new coordinator can't be seen. It has no leader either. An old standby can't be seen, nor can an old leader that has stopped its pulse, and each exits at the first entry of format 5.
- The version is in the greeting, before the token is proved. So a stranger who can reach the port can delay a migration, and so can an old `instep status` in a loop. The reason names the address.
- Until the migration, a standby doesn't relieve a live leader that hears too few hosts. One host with a worker is enough to migrate.

## Fields added after 0.2.0
Commit records and their updates have new fields, and the format is still 5. A format 6 was considered, in case 0.2.0 dropped those fields in silence. It does not: its types refuse a field that they don't know, and every field is always written.
So it stops at the first record or ledger entry of a later version with "saved by another version", and changes nothing. A new number would add a migration and no safety. `tests/test_migration.py` shows this with 2a8d7e20 itself.

`format/later_fields.rs` was to be deleted as a quirk of 0.2.0, and stays. No saved data need it, but it is what keeps the promise that a dry run changes nothing, and the next field in a claim or a forecast would need it for 594fb2cb too.
A dry run on a copy of the ledger in memory would replace it. That was not built, since the dry run must also replace an older forecast in the real ledger, which would otherwise bind every later command.

## Tests
- `tests/data/format-5` has the jobs of 2a8d7e20, and `tests/data/594fb2cb` those of that commit, with a lost store, a lower `--keep-last`, a stop and undone steps among them. [Each processor's rounding has its own set](rounding.md#the-tests-of-released-jobs) of the PyTorch jobs.
- `tests/data/0.3.0` has jobs of that release, with a mix, an additive job and rounded partial sums among them. None uses PyTorch: another processor would need a build of the release's commit, which can't name itself. Add those with the next release.
- `tests/data/format-4` has six jobs that 759261fb saved, and `tests/test_released_jobs.py` resumes them to the bit. `tests/test_migration.py` also runs 759261fb itself, if `INSTEP_RELEASED` names its checkout.
- `crates/sim/tests/scripts/migration.rs` plays the rules above. They failed when the wait for a worker, the wait for an old host, the standby's rule or the snapshot was taken out.
- `crates/mangle/tests/golden` derives a sample of every variant from the types, so none can be forgotten. Every sample of format 5 is kept, and must stay readable. `make golden` updates the files.
  Set `RELEASED_PROTOCOL` there at each release: it then refuses to change a message without a new version.
- The fuzzer's targets `format-4` and `format-5` start from those samples. A million seeded inputs for each found nothing. They have not been run under libFuzzer.

## One xxhash crate
twox-hash and xxhash-rust gave the same digests for every length up to 5,000 bytes, seeded or not, whole or streamed. twox-hash stays, since it finds AVX2 at run time.

| GB/s, whole; streamed | 48 bytes | 4 KiB | 1 MiB |
| --- | --- | --- | --- |
| twox-hash | 7.0; 0.9 | 27.8; 22.2 | 32.8; 33.7 |
| xxhash-rust | 7.5; 2.5 | 16.6; 15.5 | 18.2; 16.2 |
