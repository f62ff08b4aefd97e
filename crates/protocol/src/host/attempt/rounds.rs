//! An attempt's rounds: announced, started or declined, perhaps withdrawn, and finished shard by shard.

use super::{Attempt, Running};
use crate::host::action::{Action, Round};
use crate::host::context::Context;
use crate::local::ToWorker;
use crate::mismatch::Posture;
use crate::saved::Extent;
use crate::tensor::Key;

impl Attempt {
    /// A round that doesn't follow the last means that messages were lost with a link. The leader voids the attempt
    /// for that, and until then nothing more of it is summed.
    pub fn handle_round(&mut self, cx: &mut Context, index: u32, keys: Vec<Key>, extent: Extent) {
        if index as usize == self.rounds.len() && self.prepared.is_none() && self.announced.is_none() && !self.severed {
            self.announced = Some((keys, extent));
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
        self.rounds.push(Running { extent: Extent::default(), first_shard: self.shards(), unfinished: 0 });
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
        self.rounds.last().map_or(0, |last| last.first_shard + last.extent.shards)
    }

    /// Starts the announced round if its tensors are here, or declines it if they may never be.
    pub(super) fn start_round(&mut self, cx: &mut Context) {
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
        let Some((_, extent)) = self.announced.take() else { return };
        let payload: u64 = slots.iter().map(|slot| self.tally.slot(*slot).bytes).sum();
        if payload != extent.payload || !extent.is_sound() {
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
        self.rounds.push(Running { extent, first_shard, unfinished: extent.shards });
        cx.out.push_back(Action::Reduce(Round { index, first_shard, extent, signatures, places }));
    }

    pub fn handle_shard(&mut self, cx: &mut Context, round: u32, hash: u64) {
        let Some(running) = self.rounds.get_mut(round as usize).filter(|running| running.unfinished > 0) else {
            return;
        };
        running.unfinished -= 1;
        self.digest = self.digest.wrapping_add(hash);
        self.hand_out(cx, round);
        self.vote(cx);
    }

    /// Gives a finished round to the members that wait for something in it.
    pub(super) fn hand_out(&mut self, cx: &mut Context, round: u32) {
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
}
