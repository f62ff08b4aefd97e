//! The fillers that keep room in a store for the fence of a starting leader. They hold nothing of the job.

use bytes::Bytes;
use futures_util::future::try_join_all;
use instep_protocol::coordinator::FILLERS;
use instep_protocol::transfer::Kind;
use twox_hash::XxHash3_64;

use super::backend::{Answer, Listed};
use super::{Store, compute};
use crate::files;

const RESERVE: &str = "reserve";

impl Store {
    pub(super) async fn fill_reserve(&self, bytes: u64) -> Answer<()> {
        self.send(Kind::Upkeep, || self.0.backend.add_folder(RESERVE)).await?;
        let listed = self.list_reserve().await?;
        let is_lacking = |name: &String| !listed.iter().any(|file| file.name == *name && file.bytes >= bytes);
        let put = async |name: String| {
            let (path, filler) = (format!("{RESERVE}/{name}"), compute(bytes as usize, move || noise(bytes)).await?);
            self.send(Kind::put(bytes), || self.0.backend.put(&path, vec![filler.clone()])).await
        };
        try_join_all(names().filter(is_lacking).map(put)).await?;
        Ok(())
    }

    pub(super) async fn draw_on_reserve(&self) -> Answer<()> {
        let listed = self.list_reserve().await?;
        let filler = Vec::from_iter(names().find(|name| listed.iter().any(|file| file.name == *name)));
        self.send(Kind::Upkeep, || self.0.backend.delete(RESERVE, filler.clone())).await
    }

    async fn list_reserve(&self) -> Answer<Vec<Listed>> {
        Ok(self.send(Kind::Listing, || self.0.backend.list(RESERVE)).await?.unwrap_or_default())
    }
}

fn names() -> impl Iterator<Item = String> {
    (0..FILLERS).map(|number| format!("filler-{number}"))
}

/// Zeros would take no room on a file system that compresses, and equal files little on one that deduplicates.
fn noise(bytes: u64) -> Bytes {
    let seed = files::random();
    (0..bytes.div_ceil(8))
        .flat_map(|word| XxHash3_64::oneshot_with_seed(seed, &word.to_le_bytes()).to_le_bytes())
        .collect()
}
