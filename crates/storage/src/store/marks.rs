//! Empty files beside a store's folders, by which a drill knows the store as its own. The runtime ignores them.

use instep_protocol::transfer::Kind;

use super::Store;
use crate::Result;

impl Store {
    /// The store must exist.
    pub async fn put_mark(&self, name: &str) -> Result<()> {
        let put = self.send(Kind::Upkeep, || self.0.backend.put(name, Vec::new()));
        put.await.map_err(|error| self.unavailable(error))
    }

    /// Whether [`Self::put_mark`] has been called with this name.
    pub async fn has_mark(&self, name: &str) -> Result<bool> {
        let size = self.send(Kind::get(0), || self.0.backend.size(name)).await;
        Ok(size.map_err(|error| self.unavailable(error))?.is_some())
    }
}
