//! When the newest snapshot has lost a piece and no member has the state, an earlier one may still be whole.
//!
//! The record names only one snapshot, so the hosts are asked what they hold.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::Context;
use crate::Time;
use crate::clock::ms;
use crate::message::{Holdings, Query, ToHost};
use crate::piece::PieceKey;
use crate::record::Body;
use crate::saved::Manifest;

/// How long answers are gathered before they are judged.
const GATHERING: Duration = ms(900);

#[derive(Clone, Debug, Default)]
pub struct Salvage {
    asked: Option<Time>,
    manifests: Vec<Arc<Manifest>>,
    pieces: BTreeSet<PieceKey>,
}

impl Salvage {
    pub fn ask(&mut self, cx: &mut Context) {
        if self.asked.is_none() {
            *self = Self { asked: Some(cx.now), ..Self::default() };
            cx.send_to_all(ToHost::Survey(Query { from: cx.record.keep_from, verify: false }));
        }
    }

    pub fn hear(&mut self, holdings: Holdings) {
        if self.asked.is_some() {
            self.manifests.extend(holdings.manifests);
            self.pieces.extend(holdings.pieces);
        }
    }

    /// The entry that goes back to an earlier snapshot, if that and the log give the newest step.
    pub fn decide(&mut self, cx: &mut Context) -> Option<Body> {
        self.asked.filter(|at| cx.since(*at) >= GATHERING)?;
        let (Self { manifests, pieces, .. }, record) = (std::mem::take(self), &cx.record);
        let rebuilds = |manifest: &Manifest| {
            let log = record.log.iter().filter(|commit| commit.step > manifest.step);
            let shards = log.flat_map(|commit| commit.shards()).map(|shard| shard.key);
            manifest.pieces().map(|(key, ..)| key).chain(shards).all(|key| pieces.contains(&key))
        };
        let broken = record.snapshot.as_ref().filter(|snapshot| !rebuilds(snapshot))?;
        let fits = |manifest: &Manifest| {
            let next = record.commit_of(manifest.step.next());
            let ours = manifest.job == broken.job && manifest.index >= record.floor;
            ours && manifest.attempt == next.map_or(record.last_committed, |commit| commit.parent)
        };
        let usable = manifests.into_iter().filter(|it| it.step >= record.keep_from && fits(it) && rebuilds(it));
        let (manifest, keep_from) = (usable.max_by_key(|it| (it.step, it.index))?, record.keep_from);
        cx.note(format!("the snapshot of step {} lacks a piece; using one of step {}", broken.step, manifest.step));
        Some(Body::Snapshot { manifest, keep_from })
    }
}
