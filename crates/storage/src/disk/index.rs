//! Which pieces a disk holds, and where. It lives in memory only, and is rebuilt by reading the segments.

use std::collections::{BTreeMap, BTreeSet};

use instep_protocol::Step;
use instep_protocol::piece::PieceKey;

use super::segment::{Lane, Name, Place, snapshot_of};

#[derive(Default)]
pub struct Index {
    pub pieces: BTreeMap<PieceKey, Place>,
    segments: BTreeMap<Name, Contents>,
    /// The segments that could not be read in full, each with its error. They may hold any piece, so they are never let go.
    pub unread: BTreeMap<Name, String>,
    /// The pieces that were held and have proved gone or corrupt, until the host has been told or they are written again.
    pub lost: BTreeSet<PieceKey>,
    /// Each lane's open segment. A write to it may be under way, so it is never let go.
    writing: [Option<Name>; 2],
}

/// What a segment has been found to hold, including pieces that have since been forgotten or written again.
struct Contents {
    highest_step: Step,
    snapshot: Option<u64>,
    /// The file is at least this long, unless something else has cut it short.
    end: u64,
}

impl Index {
    fn note(&mut self, key: PieceKey, place: Place) {
        let first = Contents { highest_step: key.step, snapshot: snapshot_of(key), end: 0 };
        let contents = self.segments.entry(place.segment).or_insert(first);
        contents.end = place.end().max(contents.end);
        contents.highest_step = key.step.max(contents.highest_step);
        contents.snapshot.take_if(|id| Some(*id) != snapshot_of(key));
    }

    pub fn add(&mut self, places: Vec<(PieceKey, Place)>) {
        for (key, place) in places {
            self.note(key, place);
            self.lost.remove(&key);
            self.pieces.insert(key, place);
        }
    }

    /// Takes what a further scan of an unread segment has found. A piece that has since been written again keeps its new place.
    pub fn add_rescanned(&mut self, places: Vec<(PieceKey, Place)>) {
        for (key, place) in places {
            self.note(key, place);
            self.pieces.entry(key).or_insert(place);
        }
    }

    pub fn lose(&mut self, key: PieceKey) {
        self.pieces.remove(&key);
        self.lost.insert(key);
    }

    /// Each segment with the least size that its file must have.
    pub fn least_sizes(&self) -> Vec<(Name, u64)> {
        self.segments.iter().map(|(name, contents)| (*name, contents.end)).collect()
    }

    /// The files of these segments have only so many bytes left.
    pub fn lose_beyond(&mut self, sizes: &BTreeMap<Name, u64>) {
        let is_lost = |place: &Place| sizes.get(&place.segment).is_some_and(|size| place.end() > *size);
        self.lost.extend(self.pieces.extract_if(.., |_, place| is_lost(place)).map(|(key, _)| key));
        for (name, size) in sizes {
            self.segments.entry(*name).and_modify(|contents| contents.end = *size);
        }
    }

    pub fn set_writing(&mut self, lane: Lane, segment: Option<Name>) {
        self.writing[lane as usize] = segment;
    }

    /// Forgets the pieces before `before` that are not of a `spared` snapshot, and returns the segments that hold nothing else.
    pub fn trim(&mut self, before: Step, spared: &[u64]) -> Vec<Name> {
        let mut kept = Vec::new();
        while let Some(oldest) = self.pieces.first_entry().filter(|oldest| oldest.key().step < before) {
            kept.extend(Some(oldest.remove_entry()).filter(|(key, _)| key.is_slice_of(spared)));
        }
        let in_use: BTreeSet<Name> = kept.iter().map(|(_, place)| place.segment).collect();
        self.pieces.extend(kept);
        self.free(|name, contents| contents.highest_step < before && !in_use.contains(name))
    }

    /// Forgets the slices of these snapshots, and returns the segments that held them.
    pub fn discard_snapshots(&mut self, ids: &[u64]) -> Vec<Name> {
        let is_discarded = |snapshot: Option<u64>| snapshot.is_some_and(|id| ids.contains(&id));
        self.pieces.retain(|key, _| !is_discarded(snapshot_of(*key)));
        self.free(|_, contents| is_discarded(contents.snapshot))
    }

    fn free(&mut self, is_obsolete: impl Fn(&Name, &Contents) -> bool) -> Vec<Name> {
        let is_free = |name: &Name, contents: &mut Contents| {
            is_obsolete(name, contents) && !self.writing.contains(&Some(*name)) && !self.unread.contains_key(name)
        };
        self.segments.extract_if(.., is_free).map(|(name, _)| name).collect()
    }
}
