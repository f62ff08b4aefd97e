//! The ledger as keys in etcd. Each change to it is one transaction, and every call is safe to send more than once.
//!
//! | key | meaning |
//! | --- | --- |
//! | `PREFIX/entry/POSITION` | one entry, or a reference to its chunks |
//! | `PREFIX/chunk/POSITION/HASH/INDEX` | a part of a large entry |
//! | `PREFIX/end` | the hash of the last entry. Its version is the ledger's end, whatever has been compacted |
//! | `PREFIX/pulse` | its version is the pulse, and its value says whether the leader lacks hosts |
//! | `PREFIX/created` | a lease from before the job's creation, and when it was granted. It expires with that lease |

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use etcd_client::{
    Compare, CompareOp, DeleteOptions, GetOptions, KeyValue, PutOptions, Txn, TxnOp, TxnOpResponse, TxnResponse,
};
use twox_hash::XxHash3_64;

use super::chunks::{self, CHUNK_BYTES, Reference};
use super::endpoints::{Endpoints, Pace};
use super::uptime::{Lease, Uptime};
use super::{Appended, EtcdArgs, Page};
use crate::{Error, Result};

/// Bounds one answer, so that a long ledger is read in many timely calls and not in one that misses its deadline.
const ENTRIES_PER_CALL: i64 = 256;
const CHUNKS_PER_CALL: u64 = 8;
/// Pulses leave revisions too, also while the job is idle and compacts nothing. This is about ten minutes of them.
const PULSES_PER_CLEANUP: u64 = 4096;
const LACKS_HOSTS: &str = "lacks hosts";

pub struct Etcd {
    endpoints: Endpoints,
    prefix: String,
    keep_history: bool,
    pulses: AtomicU64,
    /// The newest in any answer.
    revision: AtomicI64,
    uptime: Uptime,
}

impl Etcd {
    pub fn new(args: &EtcdArgs) -> Result<Self> {
        Ok(Self {
            endpoints: Endpoints::new(args.connections()?),
            prefix: args.prefix().to_owned(),
            keep_history: args.etcd_keep_history,
            pulses: AtomicU64::new(0),
            revision: AtomicI64::new(0),
            uptime: Uptime::default(),
        })
    }

    pub async fn read(&self, from: u64) -> Result<Page> {
        let (mut page, mut end) = self.read_some(from).await?;
        while page.end() < end {
            let (more, new_end) = self.read_some(page.end()).await?;
            end = new_end;
            if more.first < page.end() {
                return Err(Error::Etcd("the ledger went back while it was being read".into()));
            } else if more.first > page.end() {
                // Compaction overtook us, so what we had is no longer part of the ledger.
                page = more;
            } else {
                page.entries.extend(more.entries);
                (page.pulse, page.leader_lacks_hosts) = (more.pulse, more.leader_lacks_hosts);
            }
        }
        Ok(page)
    }

    /// The first entries from `from` on, and the ledger's end.
    async fn read_some(&self, from: u64) -> Result<(Page, u64)> {
        let mut lacking = None;
        'read: loop {
            let (mut page, end) = self.read_slots(from).await?;
            for (slot, position) in page.entries.iter_mut().zip(page.first..) {
                let Some(reference) = Reference::decode(slot) else { continue };
                match self.read_chunks(position, reference).await? {
                    Some(entry) => *slot = entry,
                    // Compaction deletes a slot with its chunks, so if it overtook us, the slot is now gone too.
                    None if lacking.replace(position) != Some(position) => continue 'read,
                    None => return Err(self.changed_by_something_else()),
                }
            }
            return Ok((page, end));
        }
    }

    /// `None` if any is missing or wrong.
    async fn read_chunks(&self, position: u64, reference: Reference) -> Result<Option<Vec<u8>>> {
        let mut entry = Vec::new();
        for first in (0..reference.chunks).step_by(CHUNKS_PER_CALL as usize) {
            let end = reference.chunks.min(first + CHUNKS_PER_CALL);
            let range = GetOptions::new().with_range(self.chunk_key(position, reference.hash, end));
            let read = Txn::new().and_then([TxnOp::get(self.chunk_key(position, reference.hash, first), Some(range))]);
            let [rows] = found(&self.run(Pace::Read, read).await?)?;
            if rows.len() as u64 != end - first {
                return Ok(None);
            }
            rows.iter().for_each(|row| entry.extend_from_slice(row.value()));
        }
        Ok((XxHash3_64::oneshot(&entry) == reference.hash).then_some(entry))
    }

    /// As [`Self::read_some`], but with references in the place of large entries.
    async fn read_slots(&self, from: u64) -> Result<(Page, u64)> {
        let range = GetOptions::new().with_range(self.entry_key(u64::MAX)).with_limit(ENTRIES_PER_CALL);
        let txn = Txn::new().and_then([
            TxnOp::get(self.key("end"), None),
            TxnOp::get(self.key("pulse"), None),
            TxnOp::get(self.entry_key(from), Some(range)),
        ]);
        let [end, pulse, rows] = found(&self.run(Pace::Read, txn).await?)?;
        let version = |rows: &[KeyValue]| rows.first().map_or(0, |row| row.version().unsigned_abs());
        let leader_lacks_hosts = pulse.first().is_some_and(|row| row.value() == LACKS_HOSTS.as_bytes());
        let (end, pulse) = (version(&end), version(&pulse));
        let first = rows.first().map_or(Some(end), |row| row.key_str().ok()?.rsplit('/').next()?.parse().ok());
        let whole = |&first: &u64| {
            end.checked_sub(first).is_some_and(|left| rows.len() as u64 == left.min(ENTRIES_PER_CALL as u64))
                && rows.iter().zip(first..).all(|(row, position)| row.key() == self.entry_key(position).as_bytes())
        };
        let Some(first) = first.filter(whole) else {
            return Err(self.changed_by_something_else());
        };
        let entries = rows.into_iter().map(|row| row.into_key_value().1).collect();
        Ok((Page { first, entries, pulse, leader_lacks_hosts }, end))
    }

    pub async fn append(&self, position: u64, after: Option<u64>, entry: &[u8]) -> Result<Appended> {
        let (end, text) = (self.key("end"), |hash: u64| format!("{hash:016x}"));
        let mut conditions = vec![Compare::version(&*end, CompareOp::Equal, position.cast_signed())];
        conditions.extend(after.map(|hash| Compare::value(&*end, CompareOp::Equal, text(hash))));
        let mut on_failure = vec![TxnOp::get(self.entry_key(position), None)];
        let reference = Reference::to(entry);
        if let Some(reference) = reference {
            let last_chunk = self.write_chunks(position, reference, entry).await?;
            conditions.push(exists(&last_chunk));
            on_failure.push(TxnOp::get(last_chunk, Some(GetOptions::new().with_keys_only())));
        }
        let slot = reference.map_or_else(|| entry.to_vec(), |reference| reference.encode());
        let txn = Txn::new()
            .when(conditions)
            .and_then([
                TxnOp::put(self.entry_key(position), &*slot, None),
                TxnOp::put(end, text(XxHash3_64::oneshot(entry)), None),
            ])
            .or_else(on_failure);
        let response = self.run(Pace::Write, txn).await?;
        if response.succeeded() {
            return Ok(Appended::Yes);
        }
        let held = if reference.is_some() {
            let [held, last_chunk] = found(&response)?;
            last_chunk.first().ok_or_else(chunks_vanished)?;
            held
        } else {
            let [held] = found(&response)?;
            held
        };
        Ok(if held.first().is_some_and(|row| row.value() == slot) { Appended::Yes } else { Appended::Conflict })
    }

    /// Returns the key of the last chunk. Each is written only if the one before it is there, so the last one vouches for
    /// all, even if etcd is restored from a backup meanwhile.
    async fn write_chunks(&self, position: u64, reference: Reference, entry: &[u8]) -> Result<String> {
        let mut previous = None;
        for (chunk, index) in entry.chunks(CHUNK_BYTES).zip(0..) {
            let key = self.chunk_key(position, reference.hash, index);
            let conditions = Vec::from_iter(previous.as_deref().map(exists));
            let txn = Txn::new().when(conditions).and_then([TxnOp::put(&*key, chunk, None)]);
            if !self.run(Pace::Write, txn).await?.succeeded() {
                return Err(chunks_vanished());
            }
            previous = Some(key);
        }
        previous.ok_or_else(chunks_vanished)
    }

    pub async fn compact(&self, before: u64, kept: Option<u64>) -> Result<()> {
        let Some(last) = before.checked_sub(1).and_then(|last| i64::try_from(last).ok()) else { return Ok(()) };
        let range = DeleteOptions::new().with_range(self.entry_key(before));
        let mut conditions = vec![Compare::version(self.key("end"), CompareOp::Greater, last)];
        if let Some(kept) = kept {
            let read = Txn::new().and_then([TxnOp::get(self.entry_key(before), None)]);
            let [rows] = found(&self.run(Pace::Read, read).await?)?;
            let Some(row) = rows.first().filter(|row| chunks::entry_hash(row.value()) == kept) else { return Ok(()) };
            // By value, since a restored etcd counts the same revisions again.
            conditions.push(Compare::value(row.key(), CompareOp::Equal, row.value()));
        }
        let chunk_range = DeleteOptions::new().with_range(self.chunk_key(before, 0, 0));
        let txn = Txn::new().when(conditions).and_then([
            TxnOp::delete(self.entry_key(0), Some(range)),
            TxnOp::delete(self.chunk_key(0, 0, 0), Some(chunk_range)),
        ]);
        let response = self.run(Pace::Write, txn).await?;
        self.forget_history(&response).await
    }

    pub async fn uptime(&self) -> Result<Duration> {
        self.uptime.read(&self.endpoints).await
    }

    pub fn uptime_lease(&self) -> Option<Lease> {
        self.uptime.lease()
    }

    pub async fn mark_creation(&self, position: u64, lease: Lease) -> Result<()> {
        let Some(grant) = lease.describe_grant() else { return Ok(()) };
        let put = TxnOp::put(self.key("created"), grant, Some(PutOptions::new().with_lease(lease.id)));
        let is_at_end = Compare::version(self.key("end"), CompareOp::Equal, position.cast_signed());
        self.run(Pace::Write, Txn::new().when([is_at_end]).and_then([put])).await.map(drop)
    }

    pub async fn has_run_since_creation(&self) -> Result<bool> {
        let read = Txn::new().and_then([TxnOp::get(self.key("created"), None), TxnOp::get(self.key("end"), None)]);
        let [created, end] = found(&self.run(Pace::Read, read).await?)?;
        // A younger `end` shows that the ledger's keys were deleted and written again, which the lease would not.
        let is_of_this_ledger =
            |row: &&KeyValue| end.first().is_some_and(|end| end.create_revision() < row.mod_revision());
        let lease = created.first().filter(is_of_this_ledger).and_then(|row| Lease::parse(row.lease(), row.value()));
        match lease {
            Some(lease) => Ok(lease.uptime(&self.endpoints).await?.is_some()),
            None => Ok(false),
        }
    }

    pub async fn pulse(self: &Arc<Self>, lacks_hosts: bool) -> Result<()> {
        // A slow call is sent many times. Only one copy may land, or a dead leader's late copies would look like a live one.
        let is_first_copy =
            Compare::mod_revision(self.key("pulse"), CompareOp::Less, self.revision.load(Ordering::Relaxed) + 1);
        let value = if lacks_hosts { LACKS_HOSTS } else { "" };
        let txn = Txn::new().when([is_first_copy]).and_then([TxnOp::put(self.key("pulse"), value, None)]);
        let response = self.run(Pace::Write, txn).await?;
        if (self.pulses.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(PULSES_PER_CLEANUP) {
            let etcd = self.clone();
            tokio::spawn(async move {
                if let Err(error) = etcd.forget_history(&response).await {
                    tracing::warn!("etcd's history was not compacted: {error}");
                }
            });
        }
        Ok(())
    }

    /// Deleted and overwritten keys take space until the revisions that hold them are compacted.
    async fn forget_history(&self, up_to: &TxnResponse) -> Result<()> {
        let Some(revision) = up_to.header().map(|header| header.revision()).filter(|_| !self.keep_history) else {
            return Ok(());
        };
        self.compact_history(revision).await
    }

    /// The first revision has no history, so this changes nothing.
    pub async fn check_compaction(&self) -> Result<()> {
        if self.keep_history { Ok(()) } else { self.compact_history(1).await }
    }

    async fn compact_history(&self, revision: i64) -> Result<()> {
        let may_compact = |mut client: etcd_client::Client| async move {
            use etcd_client::Error::GRpcStatus;
            match client.compact(revision, None).await {
                // Someone was quicker, perhaps an earlier copy of this very request.
                Err(GRpcStatus(status)) if status.code() == tonic::Code::OutOfRange => Ok(true),
                Err(GRpcStatus(status)) if status.code() == tonic::Code::PermissionDenied => Ok(false),
                other => other.map(|_| true),
            }
        };
        if self.endpoints.call(Pace::Write, may_compact).await? {
            return Ok(());
        }
        Err(Error::Config(
            "this etcd lets only root compact its history, which would fill its quota within days\nhint: start etcd with \
             --auto-compaction-retention 10m, and the coordinators with --etcd-keep-history"
                .into(),
        ))
    }

    async fn run(&self, pace: Pace, txn: Txn) -> Result<TxnResponse> {
        let send = |client: etcd_client::Client| {
            let txn = txn.clone();
            async move { client.kv_client().max_decoding_message_size(usize::MAX).txn(txn).await }
        };
        let response = self.endpoints.call(pace, send).await?;
        self.revision.fetch_max(response.header().map_or(0, |header| header.revision()), Ordering::Relaxed);
        Ok(response)
    }

    fn key(&self, name: &str) -> String {
        format!("{}/{name}", self.prefix)
    }

    fn entry_key(&self, position: u64) -> String {
        format!("{}/entry/{position:020}", self.prefix)
    }

    fn chunk_key(&self, position: u64, hash: u64, index: u64) -> String {
        format!("{}/chunk/{position:020}/{hash:016x}/{index:010}", self.prefix)
    }

    fn changed_by_something_else(&self) -> Error {
        Error::Etcd(format!("the keys under {} were changed by something else", self.prefix))
    }
}

fn exists(key: &str) -> Compare {
    Compare::version(key, CompareOp::Greater, 0)
}

/// The slot was compacted, or etcd was restored. Repeating the append settles it.
fn chunks_vanished() -> Error {
    Error::Etcd("the chunks of a large entry were deleted while it was being appended".into())
}

/// The rows that each of a transaction's `N` reads found.
fn found<const N: usize>(response: &TxnResponse) -> Result<[Vec<KeyValue>; N]> {
    let reads = response.op_responses().into_iter().filter_map(|answer| match answer {
        TxnOpResponse::Get(mut read) => Some(read.take_kvs()),
        _ => None,
    });
    reads.collect::<Vec<_>>().try_into().map_err(|_| Error::Etcd("its answer doesn't match the request".into()))
}
