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

use super::restoring::have_loops_ended;
use crate::clock::ms;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::piece::{ObjectName, PieceKey, PieceKind};
use crate::transfer::FetchFailure;
use crate::{HostId, Time};

/// The pause after reading an object: this long, and a millisecond for every so many bytes.
pub const PAUSE: (Duration, u64) = (ms(100), 4_000);
/// The pause in an idle job, which reads only a doubtful object.
const IDLE_PAUSE: Duration = ms(2_000);

/// Whose turn it is. The log may grow faster than it is read, so the snapshot has turns of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Turn {
    #[default]
    Snapshot,
    Log,
    Suspect,
}

/// A read of a whole object that is under way.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    pub call: u64,
    pub object: ObjectName,
    pub began: Time,
}

/// What a read has shown of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Sound {
        bytes: u64,
    },
    Damaged,
    /// The error counts against it.
    Suspect,
    /// Nothing, since another object fails too, or this one is no longer needed.
    Unknown,
}

impl Read {
    pub fn begin(cx: &mut Context, url: &str, object: ObjectName) -> Self {
        cx.call_store_once(url, StoreRequest::ReadObject(object));
        Self { call: cx.store_calls.last_id(), object, began: cx.now }
    }

    /// Judges the store's answer, and enters that in the store's health.
    pub fn end(self, cx: &mut Context, answer: StoreAnswer) -> Outcome {
        let needed: Vec<_> = cx.committed.needed().filter(|location| location.object == self.object).collect();
        match answer {
            _ if needed.is_empty() => Outcome::Unknown,
            StoreAnswer::Pieces(found) => {
                let found: BTreeSet<PieceKey> = found.into_iter().collect();
                if needed.iter().any(|location| !found.contains(&location.key)) {
                    cx.store_health.handle_damaged_read(cx.now, self.object);
                    return Outcome::Damaged;
                }
                cx.store_health.handle_sound_read(self.object, self.began);
                Outcome::Sound { bytes: needed.iter().map(|location| location.len).sum() }
            }
            StoreAnswer::Failed(failure) => {
                let counts = cx.store_health.handle_failed_read(cx.now, self.object, failure.message);
                if counts { Outcome::Suspect } else { Outcome::Unknown }
            }
            _ => Outcome::Unknown,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct ScrubReads {
    turn: Turn,
    /// The objects that were read last.
    last_slice: ObjectName,
    last_part: ObjectName,
    reading: Option<Read>,
    next_read: Time,
}

impl ScrubReads {
    pub fn handle_tick(&mut self, cx: &mut Context, url: &str) {
        if self.reading.is_some() || cx.now < self.next_read {
            return;
        }
        for _ in 0..3 {
            self.turn = match self.turn {
                Turn::Snapshot => Turn::Log,
                Turn::Log => Turn::Suspect,
                Turn::Suspect => Turn::Snapshot,
            };
            if let Some(object) = self.next_object(cx) {
                self.reading = Some(Read::begin(cx, url, object));
                return;
            }
        }
    }

    fn next_object(&self, cx: &Context) -> Option<ObjectName> {
        let suspect = cx.store_health.suspect().map(|suspect| suspect.object);
        let (kind, last) = match self.turn {
            Turn::Suspect => return cx.store_health.doubtful_object(),
            _ if is_idle(cx) => return None,
            Turn::Snapshot => (PieceKind::Slice, self.last_slice),
            Turn::Log => (PieceKind::Shard, self.last_part),
        };
        let of_kind = || cx.committed.needed().filter(|location| location.key.kind == kind);
        let objects = || of_kind().map(|location| location.object).filter(|object| Some(*object) != suspect);
        objects().filter(|object| *object > last).min().or_else(|| objects().min())
    }

    pub fn handle_read(&mut self, cx: &mut Context, call: u64, answer: StoreAnswer) {
        let Some(read @ Read { object, .. }) = self.reading.take_if(|read| read.call == call) else { return };
        self.next_read = cx.now + if is_idle(cx) { IDLE_PAUSE } else { PAUSE.0 };
        match read.end(cx, answer) {
            // A suspect is judged by the reads between its own, so those are hurried until it has been.
            Outcome::Sound { bytes } if cx.store_health.suspect().is_none() || cx.store_health.has_faults() => {
                self.next_read += ms(bytes / PAUSE.1);
            }
            // It is not passed over, so it is read again.
            Outcome::Unknown => return,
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
    if cx.store_health.suspect().is_none() && cx.committed.needed().any(|location| location.object == object) {
        cx.store_health.handle_failed_read(cx.now, object, error);
    }
}

/// A learner's download has failed. If the store has given it no sound copy of a piece, the scrub reads that object, which
/// it would otherwise never do in a job without members.
pub fn handle_failed_download(cx: &mut Context, host: HostId, failure: &FetchFailure) {
    let piece = failure.piece.filter(|_| cx.committed.store.is_some() && failure.error.is_none());
    let Some(location) = piece.and_then(|piece| cx.committed.needed().find(|it| it.key == piece)) else { return };
    if cx.store_health.fault_of(location.object).is_none() {
        let error = format!("{} found no sound copy of {}", cx.fleet.name(host), failure.what);
        suspect(cx, location.object, error);
    }
}

/// Whether nobody is there who could repair anything. Such a job is not read over and over.
fn is_idle(cx: &Context) -> bool {
    cx.job.membership.is_empty() && !have_loops_ended(cx)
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
        let crews = vec![HostMembers {
            host: HostInfo::default(),
            members: vec![Member { serial: 1, batch: 1, ..Member::default() }],
        }];
        cx.job.membership = Arc::new(Membership { hosts: crews.into(), ..Membership::default() });
        Arc::make_mut(&mut cx.committed).snapshot = Some(Arc::new(Manifest { hashes: vec![0], ..Manifest::default() }));
        (cx, ScrubReads::default())
    }

    /// Gives every read this answer for ten seconds, while commit records can or can't be read.
    fn answer(cx: &mut Context, reads: &mut ScrubReads, answer: &StoreAnswer, has_records: bool) {
        for _ in 0..100 {
            cx.now += ms(100);
            if has_records {
                cx.store_health.handle_other_read();
            }
            cx.store_calls.retry(cx.now, &mut cx.out);
            reads.handle_tick(cx, "s3://store");
            while let Some(action) = cx.out.pop_front() {
                if let Action::Store { id, request: StoreRequest::ReadObject(_), .. } = action
                    && let Some(answered) = cx.store_calls.handle(cx.now, id, answer.clone())
                {
                    reads.handle_read(cx, id, answered.answer);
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
        let verdict = |cx: &Context| (cx.store_health.suspect().is_some(), cx.store_health.has_faults());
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
