//! The stand-in's history, shared by its loop, its state and whatever is handed its receipts.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use instep_check::history::{self, Record, Writer};
use instep_worker::Receipt;

#[derive(Clone)]
pub struct Recorder(Arc<Mutex<Inner>>);

struct Inner {
    writer: Option<Writer>,
    last_roster: Option<Roster>,
}

struct Roster {
    epoch: u64,
    members: Arc<[String]>,
    hash: u32,
}

impl Recorder {
    pub fn new(writer: Writer) -> Self {
        Self(Arc::new(Mutex::new(Inner { writer: Some(writer), last_roster: None })))
    }

    /// For the followers of a group.
    pub fn silent() -> Self {
        Self(Arc::new(Mutex::new(Inner { writer: None, last_roster: None })))
    }

    fn inner(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn write(&self, record: &Record) -> io::Result<()> {
        self.write_at(Instant::now(), record)
    }

    pub fn write_at(&self, at: Instant, record: &Record) -> io::Result<()> {
        self.inner().writer.as_mut().map_or(Ok(()), |writer| writer.write(at, record))
    }

    /// For a record that may be lost with its process. It goes out with the next one that is written.
    pub fn hold(&self, record: &Record) -> io::Result<()> {
        self.inner().writer.as_mut().map_or(Ok(()), |writer| writer.hold(Instant::now(), record))
    }

    /// It needs nothing but the receipt, so it can be called at any time after the step.
    pub fn write_receipt(&self, receipt: &Receipt) -> io::Result<()> {
        let (epoch, rank) = (receipt.epoch.0, receipt.rank.0);
        self.write(&Record::Receipt(history::Receipt {
            step: receipt.step.0,
            epoch,
            rank,
            roster: self.note_roster(epoch, rank, &receipt.members)?,
            samples: receipt.samples.ranges().to_vec(),
            next: receipt.cursor.next,
            owed: receipt.cursor.owed.ranges().to_vec(),
        }))
    }

    /// Returns the hash of the members, and puts them in the history if they are new and it is our turn.
    pub fn note_roster(&self, epoch: u64, rank: u32, members: &Arc<[String]>) -> io::Result<u32> {
        let is_same = |it: &&Roster| it.epoch == epoch && (Arc::ptr_eq(&it.members, members) || it.members == *members);
        if let Some(roster) = self.inner().last_roster.as_ref().filter(is_same) {
            return Ok(roster.hash);
        }
        if history::keeps_roster(rank, members.len()) {
            self.hold(&Record::Roster { epoch, members: members.to_vec() })?;
        }
        let hash = history::roster_hash(members);
        self.inner().last_roster = Some(Roster { epoch, members: members.clone(), hash });
        Ok(hash)
    }
}
