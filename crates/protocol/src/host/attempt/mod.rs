//! One attempt as a host sees it: readiness goes up, rounds come down, and the host votes once all is saved.

mod rounds;

use std::sync::Arc;
use std::time::Duration;

use super::tally::Tally;
use super::{Action, Context, Sink, Source, Team};
use crate::audit::{Audit, Duty, Hashes};
use crate::catalogue::Catalogue;
use crate::local::{ARENA_TENSORS, AttemptStart};
use crate::message::{Closing, Progress, Report, Stage, ToLeader, Trouble};
use crate::mismatch::{Conduct, Posture};
use crate::piece::{Buffer, SHARD_BYTES};
use crate::saved::{Commit, RoundPlan};
use crate::tensor::{Key, Signature};
use crate::{AttemptId, Epoch, Rank, Serial, Step, Time, WorkerId, decode, encode};

#[derive(Clone, Debug)]
struct Seat {
    serial: Serial,
    rank: usize,
    duty: Duty,
    posture: Posture,
    last: bool,
}

#[derive(Clone, Debug)]
struct Running {
    plan: RoundPlan,
    first_shard: u32,
    unfinished: usize,
}

#[derive(Clone, Debug)]
pub struct Attempt {
    pub id: AttemptId,
    pub step: Step,
    pub epoch: Epoch,
    seats: Vec<Seat>,
    tally: Tally,
    /// What the leader has yet to be told, how many bytes of it are ready, and whether it can't wait.
    news: Progress,
    news_bytes: u64,
    urgent: bool,
    /// Bytes until the last third of the step, if it is like the one before.
    until_end: Option<u64>,
    last_report: Time,
    suspected: bool,
    audit: Audit,
    closed: bool,
    rounds: Vec<Running>,
    /// The next round, until its tensors are here; and whether the leader has been told that they won't be.
    announced: Option<(Vec<Key>, RoundPlan)>,
    declined: bool,
    digest: u64,
    /// Writes that have not been synced yet.
    unsaved: (usize, usize),
    seal: Option<Arc<Commit>>,
    voted: bool,
    severed: bool,
    complaints: Vec<Trouble>,
}

/// A worker's shared memory holds something that the library can't have put there.
#[derive(Debug)]
pub struct Scribble;

impl Attempt {
    /// Begins the record's open attempt, if it runs and this host has members.
    pub fn begin(cx: &mut Context) -> Option<Self> {
        let record = &cx.record;
        let found = record.membership.ranked().enumerate().find(|(_, (crew, _))| crew.host.id == cx.id());
        let Some((me, (crew, ranks))) = found.filter(|_| record.can_step()) else {
            cx.out.push_back(Action::Begin(record.attempt, None));
            return None;
        };
        let duties = Duty::of_all(record).skip(ranks.start);
        let seat = |((member, rank), duty): ((&crate::membership::Member, usize), Duty)| Seat {
            serial: member.serial,
            rank,
            duty,
            posture: Posture::Computing,
            last: false,
        };
        let seats: Vec<Seat> = crew.members.iter().zip(ranks).zip(duties).map(seat).collect();
        let team = Team {
            step: record.committed.next(),
            membership: record.membership.clone(),
            me,
            contributors: seats
                .iter()
                .map(|seat| (seat.serial, Rank(seat.rank as u32), record.deal.hands[seat.rank].len()))
                .collect(),
            total_samples: record.deal.total(),
            listeners: record.listeners.iter().skip(me).step_by(record.membership.crews.len()).cloned().collect(),
        };
        cx.out.push_back(Action::Begin(record.attempt, Some(team)));
        Some(Self {
            id: record.attempt,
            step: record.committed.next(),
            epoch: record.epoch(),
            tally: Tally::new(seats.len()),
            seats,
            news: Progress::default(),
            news_bytes: 0,
            until_end: cx.record.log.back().map(|commit| commit.bytes() / 3 * 2),
            urgent: false,
            last_report: cx.now,
            suspected: false,
            audit: Audit::default(),
            closed: false,
            rounds: Vec::new(),
            announced: None,
            declined: false,
            digest: 0,
            unsaved: (0, 0),
            seal: None,
            voted: false,
            severed: false,
            complaints: Vec::new(),
        })
    }

    pub fn seat_of(&self, serial: Serial) -> Option<usize> {
        self.seats.binary_search_by_key(&serial, |seat| seat.serial).ok()
    }

    /// Without the member list, which the caller adds if the worker needs it.
    pub fn opening(&self, cx: &Context, seat: usize) -> AttemptStart {
        let (record, Seat { rank, duty, .. }) = (&cx.record, &self.seats[seat]);
        let members = record.membership.crews.iter().flat_map(|crew| &crew.members);
        let mut deal = [0; 3];
        for (other, member) in members.enumerate() {
            let samples = &mut deal[(other.cmp(rank) as i8 + 1) as usize];
            *samples =
                record.pace.quota(member.batch, other as u64, record.deal.hands.len() as u64).saturating_add(*samples);
        }
        AttemptStart {
            attempt: self.id,
            step: self.step,
            epoch: self.epoch,
            rank: Rank(*rank as u32),
            members: None,
            samples: record.deal.hands[*rank].clone(),
            total_samples: record.deal.total(),
            after: record.deal.after.clone(),
            duty: *duty,
            seat: deal,
        }
    }

    pub fn handle_submission(
        &mut self,
        catalogue: &mut Catalogue,
        seat: usize,
        place: u64,
        encoded: &[u8],
    ) -> Result<(), Scribble> {
        let key = Key::of(encoded);
        let slot = match self.tally.find(key) {
            Some(slot) => slot,
            None => {
                if catalogue.get(key).is_none() {
                    catalogue.insert(Arc::new(decode::<Signature>(encoded).map_err(|_| Scribble)?));
                }
                let listing =
                    catalogue.touch(key).filter(|listing| listing.payload <= ARENA_TENSORS.end).ok_or(Scribble)?;
                self.tally.open_slot(key, listing)
            }
        };
        let bytes = self.tally.slot(slot).bytes;
        let fits = ARENA_TENSORS.contains(&place) && place + bytes <= ARENA_TENSORS.end;
        if !fits || self.seats[seat].posture == Posture::Closed {
            return Err(Scribble);
        }
        if self.tally.submit(seat, slot, place) {
            self.news.ready.push(key);
            self.news_bytes += bytes;
            self.until_end = self.until_end.map(|left| left.saturating_sub(bytes));
            if self.tally.slot(slot).wanted {
                self.news.wanted.push(key);
                self.urgent = true;
            }
        }
        Ok(())
    }

    pub fn handle_wait(&mut self, cx: &mut Context, seat: usize, key: Key) {
        let Some(slot) = self.tally.find(key).filter(|_| self.seats[seat].posture != Posture::Closed) else { return };
        self.seats[seat].posture = Posture::Waiting(key);
        match self.tally.round_of(key) {
            Some(round) => self.hand_out(cx, round),
            // The leader can do nothing about a tensor that isn't ready here, so it hears of the wait only then.
            None if !std::mem::replace(&mut self.tally.slot(slot).wanted, true) && self.tally.is_ready(slot) => {
                self.news.wanted.push(key);
                self.urgent = true;
            }
            None => {}
        }
        self.report(cx);
    }

    pub fn handle_close(
        &mut self,
        cx: &mut Context,
        seat: usize,
        hashes: Hashes,
        last: bool,
        going: impl Fn(Serial) -> bool,
    ) {
        let seat = &mut self.seats[seat];
        if std::mem::replace(&mut seat.posture, Posture::Closed) == Posture::Closed {
            return;
        }
        seat.last = last;
        self.audit.add(WorkerId { host: cx.id(), serial: seat.serial }, hashes);
        if self.seats.iter().all(|seat| seat.posture == Posture::Closed) {
            self.urgent = true;
            self.closed = self.tally.is_uniform();
            self.news.suspect = !self.closed;
            if self.closed {
                self.seats.iter_mut().for_each(|seat| seat.last |= going(seat.serial));
                let leaving = self.seats.iter().filter(|seat| seat.last).map(|seat| seat.serial).collect();
                self.news.closed = Some(Closing { audit: self.audit.clone(), leaving });
            }
            self.report(cx);
        }
    }

    /// The time between reports. Whatever is reported late falls into the last round, so they quicken near the end.
    pub fn batching(&self, cx: &Context) -> Duration {
        cx.cadence().batching / if self.until_end == Some(0) && !self.closed { 5 } else { 1 }
    }

    /// Tells the leader what has changed, if that is due.
    pub fn report(&mut self, cx: &mut Context) {
        self.start_round(cx);
        if self.tally.is_contradictory() && !std::mem::replace(&mut self.suspected, true) {
            (self.news.suspect, self.urgent) = (true, true);
        }
        let ripe = cx.since(self.last_report) >= self.batching(cx) || self.news_bytes >= SHARD_BYTES;
        if self.urgent || (ripe && !self.news.ready.is_empty()) {
            (self.urgent, self.news_bytes, self.last_report) = (false, 0, cx.now);
            cx.send(ToLeader::Report(self.id, Report::Progress(std::mem::take(&mut self.news))));
        }
    }

    pub fn handle_seal(&mut self, cx: &mut Context, to_disk: bool, to_store: bool, state_hash: u64) {
        if !self.closed || !self.tally.is_all_in_rounds() || self.seal.is_some() || self.announced.is_some() {
            return;
        }
        let rounds = self.rounds.iter().map(|running| running.plan.clone()).collect();
        let seal = cx.record.seal(rounds, state_hash, cx.has_store && !cx.runs_ahead_of_store());
        cx.hello.sealed = Some((self.id, self.step));
        self.save(cx, seal.seal_key(), Source::Bytes(encode(&seal)), (to_disk, to_store));
        self.seal = Some(Arc::new(seal));
        self.vote(cx);
    }

    fn save(
        &mut self,
        cx: &mut Context,
        key: crate::piece::PieceKey,
        source: Source,
        (to_disk, to_store): (bool, bool),
    ) {
        if to_store && cx.has_store {
            if cx.runs_ahead_of_store() {
                cx.puts.begin(key);
            } else {
                self.unsaved.1 += 1;
            }
            cx.save(key, source.clone(), Sink::Store);
        }
        if to_disk {
            self.unsaved.0 += 1;
            cx.save(key, source, Sink::Disk);
        }
    }

    pub fn handle_saved(&mut self, cx: &mut Context, to: Sink, saved: bool) {
        match to {
            // It stays unsaved, so this attempt never gets our vote.
            _ if !saved => self.complain(cx, Trouble::Disk),
            Sink::Disk => self.unsaved.0 -= 1,
            Sink::Store => self.unsaved.1 -= 1,
        }
        self.vote(cx);
    }

    fn vote(&mut self, cx: &mut Context) {
        if !self.voted && self.results().is_some() && self.unsaved == (0, 0) {
            self.voted = true;
            cx.send(ToLeader::Report(self.id, Report::Vote { digest: self.digest }));
        }
    }

    pub fn complain(&mut self, cx: &mut Context, trouble: Trouble) {
        if !self.complaints.contains(&trouble) {
            self.complaints.push(trouble);
            cx.send(ToLeader::Report(self.id, Report::Trouble(trouble)));
        }
    }

    /// The seal, once this host has every result of the step.
    pub fn results(&self) -> Option<&Arc<Commit>> {
        self.seal.as_ref().filter(|_| self.is_exchanged())
    }

    fn is_exchanged(&self) -> bool {
        self.rounds.iter().all(|running| running.unfinished == 0)
    }

    fn buffer(&self, round: u32) -> Buffer {
        Buffer::Round { step: self.step, attempt: self.id, round }
    }

    /// Whether the leader was told that this member leaves after the step.
    pub fn was_last(&self, serial: Serial) -> bool {
        self.seat_of(serial).is_some_and(|seat| self.seats[seat].last)
    }

    pub fn testimony(&self) -> Vec<Conduct> {
        let conduct = |(seat, Seat { posture, .. }): (usize, &Seat)| Conduct {
            submitted: self.tally.submitted_by(seat),
            posture: *posture,
        };
        self.seats.iter().enumerate().map(conduct).collect()
    }

    pub fn busy(&self) -> Vec<Serial> {
        self.seats.iter().filter(|seat| seat.posture == Posture::Computing).map(|seat| seat.serial).collect()
    }

    pub fn stage(&self) -> Stage {
        match self.unsaved {
            _ if !self.is_exchanged() => Stage::Network,
            _ if !self.closed => Stage::Workers,
            (1.., _) => Stage::Disk,
            (_, 1..) => Stage::Store,
            _ => Stage::Leader,
        }
    }
}
