//! Copying objects from one store to another.

use instep_protocol::piece::{ObjectName, PieceKey};
use instep_protocol::transfer::Kind;

use super::backend::Answer;
use super::{Store, compute, object, object_path};
use crate::unblock;

impl Store {
    /// Copies an object byte for byte, under its own name, and returns the pieces of it that pass their checksums.
    /// Nothing is written if there are none.
    pub(super) async fn copy_object(&self, from: &str, name: ObjectName) -> Answer<Vec<PieceKey>> {
        let (source, path) = (self.source(from).await?, object_path(&name));
        let found = source.send(Kind::LargeGet, || source.0.backend.get(&path, None)).await;
        let bytes = found.map_err(|error| source.unavailable(error))?.unwrap_or_default();
        let scanned = bytes.clone();
        let pieces = compute(bytes.len(), move || object::scan(&scanned)).await?;
        if !pieces.is_empty() {
            self.send(Kind::put(bytes.len() as u64), || self.0.backend.put(&path, vec![bytes.clone()])).await?;
            self.compare(&path, &[bytes]).await?;
        }
        Ok(pieces)
    }

    /// The store that objects are copied from. It is opened once, so that all copies share its connections and its limit
    /// on threads. Opening a bucket reads the system's certificates, which must not hold up the caller's other tasks.
    async fn source(&self, url: &str) -> Answer<Self> {
        let mut sources = self.0.sources.lock().await;
        if !sources.contains_key(url) {
            let owned = url.to_owned();
            sources.insert(url.into(), unblock(move || Self::open(&owned)).await?);
        }
        Ok(Self(sources[url].0.clone(), self.1.clone()))
    }
}
