//! Which pieces a disk holds, and where. It lives in memory only, and is rebuilt by reading the segments.

use std::collections::BTreeMap;

use instep_protocol::Step;
use instep_protocol::piece::PieceKey;

use super::segment::{Lane, Name, Place};

#[derive(Default)]
pub struct Index {
    pub pieces: BTreeMap<PieceKey, Place>,
    /// The highest step in each segment.
    segments: BTreeMap<Name, Step>,
    /// The segments that could not be read in full, each with its error. They may hold any piece, so they are never let go.
    pub unread: BTreeMap<Name, String>,
    /// Each lane's open segment. A write to it may be under way, so it is never let go.
    writing: [Option<Name>; 2],
}

impl Index {
    pub fn add(&mut self, places: Vec<(PieceKey, Place)>) {
        for (key, place) in places {
            let highest = self.segments.entry(place.segment).or_default();
            *highest = key.step.max(*highest);
            self.pieces.insert(key, place);
        }
    }

    /// Takes what a further scan of an unread segment has found. A piece that has since been written again keeps its new place.
    pub fn add_rescanned(&mut self, places: Vec<(PieceKey, Place)>) {
        for (key, place) in places {
            let highest = self.segments.entry(place.segment).or_default();
            *highest = key.step.max(*highest);
            self.pieces.entry(key).or_insert(place);
        }
    }

    pub fn set_writing(&mut self, lane: Lane, segment: Option<Name>) {
        self.writing[lane as usize] = segment;
    }

    /// Forgets the pieces before `before`, and returns the segments that hold nothing else.
    pub fn trim(&mut self, before: Step) -> Vec<Name> {
        while let Some(oldest) = self.pieces.first_entry().filter(|oldest| oldest.key().step < before) {
            oldest.remove();
        }
        let is_free = |name: &Name, highest: &mut Step| {
            *highest < before && !self.writing.contains(&Some(*name)) && !self.unread.contains_key(name)
        };
        self.segments.extract_if(.., is_free).map(|(name, _)| name).collect()
    }
}
