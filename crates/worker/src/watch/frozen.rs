//! A result as it was right after `apply`: its whole pages, which are write-protected, and a copy of its other bytes.

use std::sync::{Arc, OnceLock};

use instep_protocol::Step;
use instep_protocol::audit::{Duty, Hashes, Plan};
use rustix::param::page_size;

use super::protection::{Pages, Protection};
use crate::image::Flat;

/// Protecting less takes longer than copying it.
const LEAST_PAGES: usize = 4;
/// At most one byte in so many is copied.
const COPIED_PART: u64 = 8;
/// Each range splits a mapping, and a process may have 65,530 of those.
const MOST_RANGES: usize = 8192;

/// What would have been taken right after `apply`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Taken {
    pub hashes: Hashes,
    pub fingerprint: u64,
}

pub struct Frozen {
    /// The step after the result.
    step: Step,
    original: Arc<Flat<'static>>,
    /// Sorted, and not adjacent.
    pub pages: Vec<Pages>,
    /// Of the bytes before and after each array's pages, end to end.
    copies: Vec<u8>,
    /// Once this is set, the protection is lifted. It is `None` if some pages were gone by then.
    taken: OnceLock<Option<Taken>>,
}

/// An array's bytes before, in and after the pages that are protected.
fn cut(data: &[u8]) -> [&[u8]; 3] {
    let (start, page) = (data.as_ptr().addr(), page_size());
    let (from, to) = (start.next_multiple_of(page), (start + data.len()) / page * page);
    let (from, to) = if to >= from + LEAST_PAGES * page { (from - start, to - start) } else { (0, 0) };
    [&data[..from], &data[from..to], &data[to..]]
}

fn loose_parts<'a>(flat: &Flat<'a>) -> impl Iterator<Item = &'a [u8]> {
    flat.arrays().map(cut).flat_map(|[head, _, tail]| [head, tail])
}

impl Frozen {
    /// `None` if the arrays are too small or too many. The caller protects the pages.
    pub fn new(step: Step, original: Arc<Flat<'static>>) -> Option<Self> {
        let addresses = |part: &[u8]| part.as_ptr().addr()..part.as_ptr().addr() + part.len();
        let mut pages = Vec::from_iter(original.arrays().map(|data| addresses(cut(data)[1])));
        pages.retain(|pages| !pages.is_empty());
        pages.sort_unstable_by_key(|pages| pages.start);
        pages.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            if touches {
                last.end = last.end.max(next.end);
            }
            touches
        });
        let loose = Vec::from_iter(loose_parts(&original));
        let loose_bytes: u64 = loose.iter().map(|part| part.len() as u64).sum();
        (loose_bytes <= original.bytes / COPIED_PART && pages.len() <= MOST_RANGES).then(|| Self {
            step,
            original,
            pages,
            copies: loose.concat(),
            taken: OnceLock::new(),
        })
    }

    pub fn is_taken(&self) -> bool {
        self.taken.get().is_some()
    }

    /// Whether `now` is in the result's arrays, and nothing has been written to them.
    pub fn is_unwritten(&self, now: &Flat<'_>) -> bool {
        let mut copies = &self.copies[..];
        !self.is_taken()
            && self.original.has_places_of(now)
            && loose_parts(now).all(|part| copies.split_off(..part.len()) == Some(part))
    }

    pub fn is_protected(&self, protection: &Protection) -> bool {
        self.pages.iter().all(|pages| protection.holds(pages))
    }

    /// Hashes the result unless that is done, and lifts the protection.
    ///
    /// Two threads may do this at once, so that neither ever waits for the other. The first to finish has read only
    /// protected pages, and its value counts.
    pub fn take(&self, protection: &Protection) -> Option<Taken> {
        if !self.is_taken() {
            self.taken.set(self.is_protected(protection).then(|| self.hash())).ok();
            self.pages.iter().for_each(|pages| protection.lift(pages));
        }
        *self.taken.wait()
    }

    fn hash(&self) -> Taken {
        instep_probe::mark(32, self.step.0, 0);
        let mut copies = &self.copies[..];
        let result = self.original.in_pieces(|data| {
            let mut copy = |part: &[u8]| copies.split_off(..part.len()).expect("every loose part has a copy");
            let [head, pages, tail] = cut(data);
            [copy(head), pages, copy(tail)]
        });
        let plan = Plan::new(self.step, Duty::Whole, result.blocks());
        Taken {
            hashes: plan.hashes(result.bytes, |blocks| result.hash_blocks(blocks)),
            fingerprint: result.fingerprint_like(&self.original),
        }
    }
}
