//! The holds of exports that have no link to the coordinator. Each is an empty object whose name says everything, so one
//! listing of a small folder tells the leader of all.

use instep_protocol::piece::ExportHold;
use instep_protocol::transfer::Kind;
use instep_protocol::{JobId, Step};

use super::Store;
use super::backend::Answer;
use crate::Result;

const HOLDS: &str = "holds";

impl Store {
    /// Puts a hold in the store, and then takes away the one that it renews.
    pub async fn put_hold(&self, hold: ExportHold, renewed: Option<ExportHold>) -> Result<()> {
        let put = || async {
            self.0.backend.add_folder(HOLDS).await?;
            self.0.backend.put(&format!("{HOLDS}/{}", name_of(&hold)), Vec::new()).await
        };
        self.send(Kind::Upkeep, put).await.map_err(|error| self.unavailable(error))?;
        self.remove_holds(renewed.as_slice()).await;
        Ok(())
    }

    /// If this fails, the leader deletes them once they have expired.
    pub async fn remove_holds(&self, holds: &[ExportHold]) {
        let _ = self.delete_holds(holds).await;
    }

    pub(super) async fn list_holds(&self) -> Answer<Vec<ExportHold>> {
        let names = self.send(Kind::Listing, || self.0.backend.list(HOLDS)).await?.unwrap_or_default();
        Ok(names.iter().filter_map(|listed| parse(&listed.name)).collect())
    }

    pub(super) async fn delete_holds(&self, holds: &[ExportHold]) -> Answer<()> {
        self.send(Kind::Upkeep, || self.0.backend.delete(HOLDS, holds.iter().map(name_of).collect())).await
    }
}

fn name_of(hold: &ExportHold) -> String {
    let ExportHold { job, export, snapshot, step, bytes_read } = hold;
    format!("{job}-{export:016x}-s{step}-{snapshot:016x}-{bytes_read}")
}

fn parse(name: &str) -> Option<ExportHold> {
    let [job, export, step, snapshot, bytes_read] = name.split('-').collect::<Vec<_>>()[..] else { return None };
    let hex = |text| u64::from_str_radix(text, 16).ok();
    let hold = ExportHold {
        job: JobId(hex(job)?),
        export: hex(export)?,
        snapshot: hex(snapshot)?,
        step: Step(step.strip_prefix('s')?.parse().ok()?),
        bytes_read: bytes_read.parse().ok()?,
    };
    (name_of(&hold) == name).then_some(hold)
}
