//! The mark of a store that `instep fork` has begun to fill. No other job is created there, since a user who starts one
//! expects the fork's state.

use instep_protocol::transfer::Kind;

use super::Store;
use super::backend::Answer;
use crate::Result;

const FOLDER: &str = "fork";
const MARK: &str = "unfinished";

impl Store {
    /// The store must have been prepared.
    pub async fn begin_fork(&self) -> Result<()> {
        let (backend, path) = (&self.0.backend, format!("{FOLDER}/{MARK}"));
        let mark = async || {
            backend.add_folder(FOLDER).await?;
            backend.put(&path, Vec::new()).await
        };
        self.send(Kind::Upkeep, mark).await.map_err(|error| self.unavailable(error))
    }

    pub async fn end_fork(&self) -> Result<()> {
        if !self.has_unfinished_fork().await? {
            return Ok(());
        }
        let delete = || self.0.backend.delete(FOLDER, vec![MARK.into()]);
        self.send(Kind::Upkeep, delete).await.map_err(|error| self.unavailable(error))
    }

    pub async fn has_unfinished_fork(&self) -> Result<bool> {
        self.find_fork_mark().await.map_err(|error| self.unavailable(error))
    }

    pub(super) async fn find_fork_mark(&self) -> Answer<bool> {
        let listed = self.send(Kind::Listing, || self.0.backend.list(FOLDER)).await?;
        Ok(listed.is_some_and(|files| files.iter().any(|file| file.name == MARK)))
    }
}
