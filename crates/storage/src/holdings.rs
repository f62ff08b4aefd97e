//! What a disk or a store holds, as a cold leader wants to hear it.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use instep_protocol::decode;
use instep_protocol::message::{Holdings, Query};
use instep_protocol::piece::{PieceKey, PieceKind};

use crate::{Disk, Error, Result, Store};

/// Reads from a store at a time.
const PARALLEL: usize = 16;

/// The pieces that must be read, and those that are taken on trust.
fn sort_out(mut keys: Vec<PieceKey>, query: Query) -> (Vec<PieceKey>, Holdings) {
    keys.retain(|key| key.kind == PieceKind::Manifest || key.step >= query.from);
    // The newest step is committed or dropped by whether its shards are there, so they had better be sound.
    let newest = keys.iter().map(|key| key.step).max();
    let (read, trusted): (Vec<_>, Vec<_>) = keys.into_iter().partition(|key| match key.kind {
        PieceKind::Manifest | PieceKind::Seal => true,
        PieceKind::Shard => query.verify || (Some(key.step) == newest && key.step > query.from),
        PieceKind::Slice => query.verify,
    });
    (read, Holdings { pieces: trusted.into_iter().collect(), ..Holdings::default() })
}

fn add(holdings: &mut Holdings, key: PieceKey, bytes: Option<Bytes>) {
    let Some(bytes) = bytes else { return };
    match key.kind {
        PieceKind::Manifest => holdings.manifests.extend(decode(&bytes).ok().map(Arc::new)),
        PieceKind::Seal => holdings.seals.extend(decode(&bytes).ok().map(Arc::new)),
        PieceKind::Shard | PieceKind::Slice => drop(holdings.pieces.insert(key)),
    }
}

impl Disk {
    /// A piece that can't be read is not held.
    pub fn holdings(&self, query: Query) -> Holdings {
        let (read, mut holdings) = sort_out(self.keys(), query);
        read.into_iter().for_each(|key| add(&mut holdings, key, self.read(key).ok().flatten()));
        holdings
    }
}

impl Store {
    /// A corrupt piece is not held. Any other failure is an error, since the piece may well be there.
    pub async fn holdings(&self, query: Query) -> Result<Holdings> {
        let (read, holdings) = sort_out(self.keys().await?, query);
        let get = |key| async move {
            match self.get(key).await {
                Err(Error::Corrupt { .. }) => Ok((key, None)),
                outcome => outcome.map(|bytes| (key, bytes)),
            }
        };
        let fold = |mut holdings, (key, bytes)| async move {
            add(&mut holdings, key, bytes);
            Ok(holdings)
        };
        stream::iter(read).map(get).buffer_unordered(PARALLEL).try_fold(holdings, fold).await
    }
}
