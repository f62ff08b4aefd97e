//! The scrub's reading of the objects that the committed steps need, one at a time.
//!
//! | a read of an object | the object |
//! | --- | --- |
//! | lacks a piece, or has one that fails its checksum | is damaged |
//! | is answered with SlowDown | is asked for again later |
//! | fails otherwise | is suspect, and is read again between the others |
//! | keeps failing, while other reads succeed in between | is unreadable |
//! | succeeds after all | is sound again |
//!
//! A new snapshot replaces what is damaged or unreadable. Nothing is given up for errors, since they may end.

use std::collections::BTreeSet;
use std::time::Duration;

use super::recheck::Recheck;
use super::scrub::report_damage;
use crate::clock::ms;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::piece::{ObjectName, PieceKey, PieceKind};
use crate::transfer::FetchFailure;
use crate::{HostId, Time};

/// The pause after reading an object: this long, and a millisecond for every so many bytes.
const PAUSE: (Duration, u64) = (ms(100), 4_000);
/// The pause in a job without members, which reads only a suspect object.
const IDLE_PAUSE: Duration = ms(2_000);
/// An object is unreadable after so many errors. A store that fails half of all requests at random seldom gets that far.
const MOST_ERRORS: u32 = 10;
/// Errors may be slow to come, so fewer are enough once they have gone on for this long.
const SLOW_ERRORS: (u32, Duration) = (3, ms(20_000));

/// An object whose last read failed.
#[derive(Clone, Debug)]
pub struct Suspect {
    pub object: ObjectName,
    pub error: String,
    /// The errors that each came after a successful read of something else, and when the first of them did.
    errors: u32,
    since: Time,
    has_store_answered: bool,
}

/// Whose turn it is. The log may grow faster than it is read, so the snapshot has turns of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Turn {
    #[default]
    Snapshot,
    Log,
    Suspect,
}

#[derive(Clone, Debug, Default)]
pub struct ScrubReads {
    turn: Turn,
    /// The objects that were read last.
    last_slice: ObjectName,
    last_part: ObjectName,
    reading: Option<ObjectName>,
    next_read: Time,
}

impl ScrubReads {
    pub fn handle_tick(&mut self, cx: &mut Context, url: &str) {
        if self.reading.is_some() || (cx.now < self.next_read && Recheck::next_slice(cx).is_none()) {
            return;
        }
        for _ in 0..3 {
            self.turn = match self.turn {
                Turn::Snapshot => Turn::Log,
                Turn::Log => Turn::Suspect,
                Turn::Suspect => Turn::Snapshot,
            };
            self.reading = self.next_object(cx);
            if let Some(object) = self.reading {
                return cx.call_store_once(url, StoreRequest::ReadObject(object));
            }
        }
    }

    fn next_object(&self, cx: &Context) -> Option<ObjectName> {
        let suspect = cx.store_health.suspect.as_ref().map(|suspect| suspect.object);
        let (kind, last) = match self.turn {
            Turn::Suspect => return suspect,
            Turn::Snapshot if let Some(slice) = Recheck::next_slice(cx) => return Some(slice),
            // Only members can repair anything, so an idle job is not read over and over.
            _ if cx.job.membership.is_empty() => return None,
            Turn::Snapshot => (PieceKind::Slice, self.last_slice),
            Turn::Log => (PieceKind::Shard, self.last_part),
        };
        let of_kind = || cx.committed.needed().filter(|location| location.key.kind == kind);
        let objects = || of_kind().map(|location| location.object).filter(|object| Some(*object) != suspect);
        objects().filter(|object| *object > last).min().or_else(|| objects().min())
    }

    /// The store has given something else, such as a commit record.
    pub fn handle_other_read(cx: &mut Context) {
        cx.store_health.suspect.iter_mut().for_each(|suspect| suspect.has_store_answered = true);
    }

    pub fn handle_read(&mut self, cx: &mut Context, object: ObjectName, answer: StoreAnswer) {
        if self.reading.take_if(|reading| *reading == object).is_none() {
            return;
        }
        Recheck::handle_read(cx, object, &answer);
        let needed: Vec<_> = cx.committed.needed().filter(|location| location.object == object).collect();
        self.next_read = cx.now + if cx.job.membership.is_empty() { IDLE_PAUSE } else { PAUSE.0 };
        match answer {
            StoreAnswer::Pieces(found) => {
                if cx.store_health.suspect.take_if(|suspect| suspect.object == object).is_some() {
                    cx.store_health.damaged.remove(&object);
                }
                // A suspect is judged by the reads between its own, so those are hurried until it has been.
                if cx.store_health.suspect.is_none() || !cx.store_health.damaged.is_empty() {
                    self.next_read += ms(needed.iter().map(|location| location.len).sum::<u64>() / PAUSE.1);
                }
                Self::handle_other_read(cx);
                let found: BTreeSet<PieceKey> = found.into_iter().collect();
                if needed.iter().any(|location| !found.contains(&location.key)) {
                    report_damage(cx, [object].into(), "damaged");
                }
            }
            StoreAnswer::Failed(failure) if !needed.is_empty() => {
                // With two that fail, it is likelier the store. The second is not passed over, so it is read again.
                if cx.store_health.suspect.as_ref().is_some_and(|suspect| suspect.object != object) {
                    return;
                }
                count_error(cx, object, failure.message);
            }
            _ => {}
        }
        match self.turn {
            Turn::Snapshot => self.last_slice = object,
            Turn::Log => self.last_part = object,
            Turn::Suspect => {}
        }
    }
}

/// A host could not read this object. The scrub reads it next, since its turn may be an hour away in a large snapshot.
pub fn suspect(cx: &mut Context, object: ObjectName, error: String) {
    if cx.store_health.suspect.is_none() && cx.committed.needed().any(|location| location.object == object) {
        count_error(cx, object, error);
    }
}

/// A learner's download has failed. If the store has given it no sound copy of a piece, the scrub reads that object, which
/// it would otherwise never do in a job without members.
pub fn handle_failed_download(cx: &mut Context, host: HostId, failure: &FetchFailure) {
    let piece = failure.piece.filter(|_| cx.committed.store.is_some() && failure.error.is_none());
    let Some(location) = piece.and_then(|piece| cx.committed.needed().find(|it| it.key == piece)) else { return };
    if !cx.store_health.damaged.contains(&location.object) {
        let error = format!("{} found no sound copy of {}", cx.fleet.name(host), failure.what);
        suspect(cx, location.object, error);
    }
}

fn count_error(cx: &mut Context, object: ObjectName, error: String) {
    let first = Suspect { object, error: String::new(), errors: 0, since: cx.now, has_store_answered: false };
    let suspect = cx.store_health.suspect.get_or_insert(first);
    suspect.error = error;
    if !std::mem::take(&mut suspect.has_store_answered) {
        return;
    }
    if suspect.errors == 0 {
        suspect.since = cx.now;
    }
    suspect.errors = suspect.errors.saturating_add(1);
    let has_lasted = suspect.errors >= SLOW_ERRORS.0 && cx.now >= suspect.since + SLOW_ERRORS.1;
    if suspect.errors >= MOST_ERRORS || has_lasted {
        report_damage(cx, [object].into(), "unreadable");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::coordinator::{Action, Config, Coordinator};
    use crate::membership::{HostInfo, HostMembers, Member, Membership};
    use crate::saved::Manifest;
    use crate::transfer::{Failure, FailureKind};

    /// A job with a member, whose store has one object.
    fn job() -> (Context, ScrubReads) {
        let mut cx = Coordinator::new(Config::default()).cx;
        let crews =
            vec![HostMembers { host: HostInfo::default(), members: vec![Member { serial: 1, pid: 0, batch: 1 }] }];
        cx.job.membership = Arc::new(Membership { hosts: crews.into(), ..Membership::default() });
        Arc::make_mut(&mut cx.committed).snapshot = Some(Arc::new(Manifest { hashes: vec![0], ..Manifest::default() }));
        (cx, ScrubReads::default())
    }

    /// Gives every read this answer for ten seconds, while commit records can or can't be read.
    fn answer(cx: &mut Context, reads: &mut ScrubReads, answer: &StoreAnswer, has_records: bool) {
        for _ in 0..100 {
            cx.now += ms(100);
            if has_records {
                ScrubReads::handle_other_read(cx);
            }
            cx.store_calls.retry(cx.now, &mut cx.out);
            reads.handle_tick(cx, "s3://store");
            while let Some(action) = cx.out.pop_front() {
                if let Action::Store { id, request: StoreRequest::ReadObject(object), .. } = action
                    && let Some(answered) = cx.store_calls.handle(cx.now, id, answer.clone())
                {
                    reads.handle_read(cx, object, answered.answer);
                }
            }
        }
    }

    #[test]
    fn each_row_of_the_table() {
        let failure = |kind| StoreAnswer::Failed(Failure { kind, message: String::new() });
        // The answer, whether the rest can be read, and whether the object is then suspect and is to be replaced.
        let rows = [
            (StoreAnswer::Pieces(Vec::new()), true, (false, true)),
            (failure(FailureKind::SlowDown), true, (false, false)),
            (failure(FailureKind::Other), false, (true, false)),
            (failure(FailureKind::Other), true, (true, true)),
        ];
        let verdict = |cx: &Context| (cx.store_health.suspect.is_some(), !cx.store_health.damaged.is_empty());
        for (first, has_records, expected) in rows {
            let (mut cx, mut reads) = job();
            answer(&mut cx, &mut reads, &first, has_records);
            assert_eq!(verdict(&cx), expected, "{first:?}");

            let whole = StoreAnswer::Pieces(cx.committed.needed().map(|location| location.key).collect());
            answer(&mut cx, &mut reads, &whole, true);
            assert_eq!(verdict(&cx), (false, matches!(first, StoreAnswer::Pieces(_))), "after {first:?}");
        }
    }
}
