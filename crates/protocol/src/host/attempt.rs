//! One attempt as a host sees it: readiness goes up, rounds come down, and the host votes once all is saved.

use std::sync::Arc;
use std::time::Duration;

use super::tally::Tally;
use super::{Action, Context, Round, Sink, Source, Team};
use crate::audit::{Audit, Duty, Hashes};
use crate::catalogue::Catalogue;
use crate::local::{ARENA_TENSORS, Buffer, Opening, ToWorker};
use crate::message::{Closing, Progress, Report, Stage, ToLeader, Trouble};
use crate::mismatch::{Conduct, Posture};
use crate::piece::SHARD_BYTES;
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
    /// Slots that have become ready since the last look.
    fresh: Vec<usize>,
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
            fresh: Vec::new(),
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
    pub fn opening(&self, cx: &Context, seat: usize) -> Opening {
        let (record, Seat { rank, duty, .. }) = (&cx.record, &self.seats[seat]);
        let members = record.membership.crews.iter().flat_map(|crew| &crew.members);
        let mut deal = [0; 3];
        for (other, member) in members.enumerate() {
            let samples = &mut deal[(other.cmp(rank) as i8 + 1) as usize];
            *samples =
                record.pace.quota(member.batch, other as u64, record.deal.hands.len() as u64).saturating_add(*samples);
        }
        Opening {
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
            self.fresh.push(slot);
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
        self.audit.add(WorkerId { host: cx.id(), serial: seat.serial }, seat.duty, hashes);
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
        self.sum_ahead(cx);
        if self.tally.is_contradictory() && !std::mem::replace(&mut self.suspected, true) {
            (self.news.suspect, self.urgent) = (true, true);
        }
        let ripe = cx.since(self.last_report) >= self.batching(cx) || self.news_bytes >= SHARD_BYTES;
        if self.urgent || (ripe && !self.news.ready.is_empty()) {
            (self.urgent, self.news_bytes, self.last_report) = (false, 0, cx.now);
            cx.send(ToLeader::Report(self.id, Report::Progress(std::mem::take(&mut self.news))));
        }
    }

    /// If the last step had most of its bytes in its last two rounds, this one's are summed as soon as they are here.
    fn sum_ahead(&mut self, cx: &mut Context) {
        let mut fresh = std::mem::take(&mut self.fresh);
        fresh.retain(|slot| self.tally.slot(*slot).round.is_none());
        let crowded = cx.record.log.back().is_some_and(|commit| commit.rounds.len() <= 3 && commit.bytes() <= 16 << 20);
        if crowded && !fresh.is_empty() && self.seats.len() > 2 {
            let places = fresh.iter().flat_map(|slot| self.tally.places(*slot)).copied().collect();
            let signatures = fresh.iter().map(|slot| self.tally.slot(*slot).signature.clone()).collect();
            cx.out.push_back(Action::SumAhead(signatures, places));
        }
    }

    /// A round that doesn't follow the last means that messages were lost with a link. The leader voids the attempt
    /// for that, and until then nothing more of it is summed.
    pub fn handle_round(&mut self, cx: &mut Context, index: u32, keys: Vec<Key>, plan: RoundPlan) {
        if index as usize == self.rounds.len() && self.seal.is_none() && self.announced.is_none() && !self.severed {
            self.announced = Some((keys, plan));
            self.report(cx);
        }
    }

    /// A withdrawal may have been lost with the old link, and no later round would show that. The leader voids the
    /// attempt for the new link, and until then no further round is taken.
    pub fn sever(&mut self) {
        self.severed = true;
    }

    pub fn handle_withdraw(&mut self, cx: &mut Context, index: u32) {
        let last = if self.announced.is_some() { Some(self.rounds.len()) } else { self.rounds.len().checked_sub(1) };
        if last != Some(index as usize) {
            return;
        }
        (self.announced, self.declined) = (None, false);
        self.rounds.truncate(index as usize);
        self.rounds.push(Running { plan: RoundPlan::default(), first_shard: self.shards(), unfinished: 0 });
        self.tally.unround(index);
        cx.out.push_back(Action::Withdraw(index));
        // The leader has not heard of waits for a round that was running.
        for seat in 0..self.seats.len() {
            if let Posture::Waiting(key) = self.seats[seat].posture {
                self.handle_wait(cx, seat, key);
            }
        }
    }

    fn shards(&self) -> u32 {
        self.rounds.last().map_or(0, |last| last.first_shard + last.plan.keepers.len() as u32)
    }

    /// Starts the announced round if its tensors are here, or declines it if they may never be.
    fn start_round(&mut self, cx: &mut Context) {
        let Some((keys, _)) = self.announced.as_ref().filter(|_| !self.declined) else { return };
        let index = self.rounds.len() as u32;
        let ready = |key: &Key| self.tally.find(*key).filter(|slot| self.tally.is_ready(*slot));
        let Some(slots) = keys.iter().map(ready).collect::<Option<Vec<usize>>>() else {
            let waiting = self.seats.iter().any(|seat| matches!(seat.posture, Posture::Waiting(_)));
            if waiting || self.seats.iter().all(|seat| seat.posture == Posture::Closed) {
                (self.declined, self.news.declined, self.urgent) = (true, Some(index), true);
            }
            return;
        };
        let Some((_, plan)) = self.announced.take() else { return };
        let payload: u64 = slots.iter().map(|slot| self.tally.slot(*slot).bytes).sum();
        if payload != plan.payload || !plan.extent().is_sound() {
            return;
        }
        let (mut signatures, mut places) =
            (Vec::with_capacity(slots.len()), Vec::with_capacity(slots.len() * self.seats.len()));
        for slot in slots {
            self.tally.slot(slot).round = Some(index);
            signatures.push(self.tally.slot(slot).signature.clone());
            places.extend_from_slice(self.tally.places(slot));
        }
        let first_shard = self.shards();
        self.rounds.push(Running { plan: plan.clone(), first_shard, unfinished: plan.keepers.len() });
        cx.out.push_back(Action::Reduce(Round { index, first_shard, plan, signatures, places }));
    }

    pub fn handle_shard(&mut self, cx: &mut Context, round: u32, shard: u32, hash: u64) {
        let buffer = self.buffer(round);
        let Some(running) = self.rounds.get_mut(round as usize).filter(|running| running.unfinished > 0) else {
            return;
        };
        running.unfinished -= 1;
        self.digest = self.digest.wrapping_add(hash);
        let keepers = &running.plan.keepers[shard as usize];
        let sinks = (keepers.contains(&cx.id()), keepers.first() == Some(&cx.id()));
        let key = Commit::shard_key(self.step, self.id, running.first_shard + shard);
        self.save(cx, key, Source::Shard { round: buffer, shard }, sinks);
        self.hand_out(cx, round);
        self.vote(cx);
    }

    /// Gives a finished round to the members that wait for something in it.
    fn hand_out(&mut self, cx: &mut Context, round: u32) {
        if self.rounds[round as usize].unfinished > 0 {
            return;
        }
        let result = ToWorker::Result { attempt: self.id, round: self.buffer(round) };
        for seat in &mut self.seats {
            if matches!(seat.posture, Posture::Waiting(key) if self.tally.round_of(key) == Some(round)) {
                seat.posture = Posture::Computing;
                cx.tell(seat.serial, result.clone());
            }
        }
    }

    pub fn handle_seal(&mut self, cx: &mut Context, to_disk: bool, to_store: bool) {
        if !self.closed || !self.tally.is_all_in_rounds() || self.seal.is_some() || self.announced.is_some() {
            return;
        }
        let rounds = self.rounds.iter().map(|running| running.plan.clone()).collect();
        let seal = cx.record.seal(rounds, self.audit.window(), cx.has_store && !cx.store_trails);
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
            if cx.store_trails {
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
