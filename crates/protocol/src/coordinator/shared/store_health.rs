//! What the leader knows about the objects in the store that the committed steps need.
//!
//! | an object's fault | ends with | a later leader learns of it from |
//! | --- | --- | --- |
//! | [`Fault::Lost`] | a repair, or a sound read | its own first listing or lookup, before which it commits nothing |
//! | [`Fault::Damaged`] | a repair | the ledger, a commit record if the ledger is lost, or the hosts if the ledger never had it |
//! | [`Fault::Unreadable`], [`Fault::Inherited`] | a repair, or a sound read | the same |

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::job_state::JobState;
use crate::piece::ObjectName;

/// An object is unreadable after so many errors. A store that fails half of all requests at random seldom gets that far.
const MOST_ERRORS: u32 = 10;
/// Errors may be slow to come, so fewer are enough once they have gone on for this long.
const SLOW_ERRORS: (u32, Duration) = (3, ms(20_000));
/// Bounds the ledger's entry. A single name makes a later leader replace the whole snapshot.
const MOST_REMEMBERED: usize = 64;

/// Why the store can't give an object back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A listing lacks it, or shows it cut short.
    Lost,
    /// A read lacks a piece, or has one that fails its checksum.
    Damaged,
    /// Its reads keep failing, while others succeed in between.
    Unreadable,
    /// An earlier leader found it damaged or unreadable. It may have been repaired since.
    Inherited,
}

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

/// When a listing of the objects began.
#[derive(Clone, Copy, Debug)]
pub struct ListingStart {
    pub at: Time,
    /// The id of the operator's decision that was under way.
    pub decision: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Finding {
    fault: Fault,
    at: Time,
}

#[derive(Clone, Debug, Default)]
pub struct StoreHealth {
    last_listing: Option<ListingStart>,
    last_listing_took: Duration,
    first_listing_began: Option<Time>,
    /// This term has looked up every object that its fence needs.
    is_looked_up: bool,
    faults: BTreeMap<ObjectName, Finding>,
    suspect: Option<Suspect>,
    /// Lines for the log about new faults.
    news: Vec<String>,
}

impl StoreHealth {
    /// What a term begins with.
    pub fn inherited(job: &JobState) -> Self {
        let mut health = Self::default();
        if job.commit.store.is_some() {
            let finding = Finding { fault: Fault::Inherited, at: Time::ZERO };
            health.faults.extend(job.damaged.union(&job.commit.damaged).map(|object| (*object, finding)));
            health.forget_unneeded(&job.commit);
        }
        health
    }

    /// The last listing that this term has completed.
    pub fn last_listing(&self) -> Option<ListingStart> {
        self.last_listing
    }

    /// How long the last listing took. A new leader knows only how long its first has taken so far, if that `is_going_on`.
    pub fn listing_time(&self, now: Time, is_going_on: bool) -> Duration {
        let first = self.first_listing_began.filter(|_| is_going_on && self.last_listing.is_none());
        first.map_or(self.last_listing_took, |began| now.saturating_sub(began))
    }

    /// Whether this term knows which of the needed objects are there, from a listing of all objects or of those alone.
    pub fn is_listed(&self) -> bool {
        self.is_looked_up || self.last_listing.is_some()
    }

    pub fn is_sound(&self) -> bool {
        self.is_listed() && !self.has_faults()
    }

    pub fn has_faults(&self) -> bool {
        !self.faults.is_empty()
    }

    pub fn fault_of(&self, object: ObjectName) -> Option<Fault> {
        self.faults.get(&object).map(|finding| finding.fault)
    }

    pub fn suspect(&self) -> Option<&Suspect> {
        self.suspect.as_ref()
    }

    /// An object that should be read ahead of its turn.
    pub fn doubtful_object(&self) -> Option<ObjectName> {
        let inherited = || self.faults.iter().find(|(_, it)| it.fault == Fault::Inherited).map(|(object, _)| *object);
        self.suspect().map(|suspect| suspect.object).or_else(inherited)
    }

    /// The objects with faults that a listing would not show.
    pub fn to_remember(&self) -> BTreeSet<ObjectName> {
        let hidden = self.faults.iter().filter(|(_, finding)| finding.fault != Fault::Lost);
        hidden.map(|(object, _)| *object).take(MOST_REMEMBERED).collect()
    }

    pub fn take_news(&mut self) -> Vec<String> {
        std::mem::take(&mut self.news)
    }

    pub fn handle_listing_begun(&mut self, now: Time) {
        self.first_listing_began.get_or_insert(now);
    }

    pub fn handle_listed(&mut self, now: Time, start: ListingStart) {
        self.last_listing = Some(start);
        self.last_listing_took = now.saturating_sub(start.at);
    }

    pub fn handle_looked_up(&mut self) {
        self.is_looked_up = true;
    }

    /// No further step is committed until these objects are repaired or replaced.
    pub fn report(&mut self, now: Time, objects: impl IntoIterator<Item = ObjectName>, fault: Fault) {
        let before = self.faults.len();
        for object in objects {
            let known = self.faults.entry(object).or_insert(Finding { fault, at: now });
            if known.fault == Fault::Inherited {
                *known = Finding { fault, at: now };
            }
        }
        let how = match fault {
            Fault::Lost => "lost",
            Fault::Damaged | Fault::Inherited => "damaged",
            Fault::Unreadable => "unreadable",
        };
        if let new @ 1.. = self.faults.len() - before {
            let line =
                format!("{new} object(s) of committed steps are {how} in the store; a new snapshot will replace them");
            self.news.push(line);
        }
    }

    /// A read that `began` then has given every needed piece of the object.
    pub fn handle_sound_read(&mut self, object: ObjectName, began: Time) {
        self.suspect.take_if(|suspect| suspect.object == object);
        if self.faults.get(&object).is_some_and(|known| known.fault != Fault::Damaged && known.at <= began) {
            self.faults.remove(&object);
        }
        self.handle_other_read();
    }

    /// A read has ended without an error, and lacks a needed piece.
    pub fn handle_damaged_read(&mut self, now: Time, object: ObjectName) {
        self.suspect.take_if(|suspect| suspect.object == object);
        self.report(now, [object], Fault::Damaged);
        self.handle_other_read();
    }

    /// The store has given something other than the suspect, such as a commit record.
    pub fn handle_other_read(&mut self) {
        if let Some(suspect) = &mut self.suspect {
            suspect.has_store_answered = true;
        }
    }

    /// Returns whether the error counts against the object. If two fail, it is likelier the store.
    pub fn handle_failed_read(&mut self, now: Time, object: ObjectName, error: String) -> bool {
        let first = Suspect { object, error: String::new(), errors: 0, since: now, has_store_answered: false };
        let suspect = self.suspect.get_or_insert(first);
        if suspect.object != object {
            return false;
        }
        suspect.error = error;
        if std::mem::take(&mut suspect.has_store_answered) {
            if suspect.errors == 0 {
                suspect.since = now;
            }
            suspect.errors = suspect.errors.saturating_add(1);
            let has_lasted = suspect.errors >= SLOW_ERRORS.0 && now >= suspect.since + SLOW_ERRORS.1;
            if suspect.errors >= MOST_ERRORS || has_lasted {
                self.report(now, [object], Fault::Unreadable);
            }
        }
        true
    }

    /// A host has written the object again, and a later listing has shown it.
    pub fn handle_restored(&mut self, object: ObjectName) {
        self.faults.remove(&object);
    }

    /// Forgets the objects that this record doesn't need.
    pub fn forget_unneeded(&mut self, record: &CommitRecord) {
        let needed: BTreeSet<ObjectName> = record.needed().map(|location| location.object).collect();
        self.faults.retain(|object, _| needed.contains(object));
        self.suspect.take_if(|suspect| !needed.contains(&suspect.object));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_row_of_the_table() {
        // Whether it is remembered, and whether a sound read ends it.
        let rows = [
            (Fault::Lost, false, true),
            (Fault::Damaged, true, false),
            (Fault::Unreadable, true, true),
            (Fault::Inherited, true, true),
        ];
        for (fault, is_remembered, is_ended_by_read) in rows {
            let (mut health, object) = (StoreHealth::default(), ObjectName::default());
            health.report(ms(2), [object], fault);
            assert_eq!(health.to_remember().contains(&object), is_remembered, "{fault:?}");
            health.handle_sound_read(object, ms(1));
            assert!(health.has_faults(), "a read from before the fault has ended {fault:?}");
            health.handle_sound_read(object, ms(3));
            assert_eq!(!health.has_faults(), is_ended_by_read, "{fault:?}");
            health.handle_restored(object);
            assert!(!health.has_faults());
        }
    }
}
