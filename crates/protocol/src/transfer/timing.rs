//! When a request has stalled, and when a second copy of it is sent. Both depend on silence alone, never on its size.

use std::time::Duration;

use super::{Latency, SMALL_BYTES, STALL};
use crate::Time;
use crate::clock::ms;

/// The limit on silence doubles up to this many times, to a week. A transfer that needs longer unseen could never end.
const MOST_DOUBLINGS: u32 = 16;
/// The wait for a first byte doubles up to this many times. It is lower, since every copy that is sent meanwhile stays open.
const MOST_FIRST_BYTE_DOUBLINGS: u32 = 3;
/// Each further copy of a request waits this many times as long as the last, up to [`STALL`].
const HEDGE_GROWTH: u32 = 3;
/// A request that has been moving for some time is on a slow line, where its last bytes may still be in buffers. It is
/// hedged only after a silence this many times as long.
const BUFFERED_FACTOR: u32 = 4;

/// Requests of one kind take about equally long, so each kind has a [`Timing`] of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// A small write to a store, in a class of sizes.
    SmallPut(u32),
    SmallGet(u32),
    LargePut,
    /// A read from anywhere that is large, or of unknown size.
    LargeGet,
    Listing,
    /// A deletion, or anything else that carries no data.
    Upkeep,
    /// A small read from a host's disk or memory. It is never sent twice to the same host.
    FromHost,
}

impl Kind {
    pub fn put(bytes: u64) -> Self {
        size_class(bytes).map_or(Self::LargePut, Self::SmallPut)
    }

    pub fn get(bytes: u64) -> Self {
        size_class(bytes).map_or(Self::LargeGet, Self::SmallGet)
    }

    pub fn from_host(bytes: u64) -> Self {
        size_class(bytes).map_or(Self::LargeGet, |_| Self::FromHost)
    }
}

/// Each class is four times the last, from 64 KiB up. `None` if the request is not small.
fn size_class(bytes: u64) -> Option<u32> {
    (bytes <= SMALL_BYTES).then(|| (bytes >> 16).checked_ilog(4).map_or(0, |class| class + 1))
}

/// What has been learnt about the silences of one [`Kind`] of request.
#[derive(Clone, Debug)]
pub struct Timing {
    kind: Kind,
    /// `None` if requests of this kind are not hedged.
    usual: Option<Latency>,
    least_limit: Duration,
    doublings: u32,
    first_byte_doublings: u32,
}

impl Timing {
    pub fn new(kind: Kind) -> Self {
        let (usual, least_limit) = match kind {
            Kind::SmallPut(_) => (Some(Latency::new(ms(25), ms(200), STALL)), STALL),
            Kind::SmallGet(_) => (Some(Latency::new(ms(100), ms(300), ms(3_000))), STALL),
            // A store may think for long before its first byte. A request that is lost is made up for by its copy.
            Kind::Listing | Kind::Upkeep => (Some(Latency::new(ms(1_000), ms(1_000), ms(3_000))), 6 * STALL),
            Kind::LargePut | Kind::LargeGet => (None, STALL),
            Kind::FromHost => (None, ms(3_000)),
        };
        Self { kind, usual, least_limit, doublings: 0, first_byte_doublings: 0 }
    }

    /// Begins to time a request.
    pub fn begin(&self, now: Time) -> Transfer {
        Transfer {
            kind: self.kind,
            is_sending: false,
            limit: self.limit(),
            first_byte_limit: self.first_byte_limit(),
            waited: Duration::ZERO,
            hedge_after: self.usual.as_ref().map(Latency::patience),
            newest_copy: now,
            first_moved: None,
            last_moved: now,
            longest_silence: Duration::ZERO,
        }
    }

    fn limit(&self) -> Duration {
        self.least_limit * (1 << self.doublings)
    }

    fn first_byte_limit(&self) -> Duration {
        self.least_limit * (1 << self.first_byte_doublings)
    }

    /// The request was answered, `took` after the copy that won was sent.
    pub fn handle_done(&mut self, now: Time, transfer: &Transfer, took: Duration) {
        let silence = transfer.longest_silence.max(transfer.silence(now)).min(took);
        if let Some(usual) = &mut self.usual {
            usual.record(silence);
        }
        if silence < self.limit() / 4 {
            self.doublings = self.doublings.saturating_sub(1);
        }
        if silence < self.first_byte_limit() / 4 {
            self.first_byte_doublings = self.first_byte_doublings.saturating_sub(1);
        }
    }

    /// A request that had moved and then fell silent may have gone on unseen, in a proxy's buffer or a file system's
    /// sync. So the next is given twice as long, and even such a store makes progress in the end.
    /// After one that never moved, only the wait for a first byte grows: see [`Transfer::wait_longer`].
    pub fn handle_stalled(&mut self, transfer: &Transfer) {
        if transfer.first_moved.is_some() && transfer.limit == self.limit() {
            self.doublings = (self.doublings + 1).min(MOST_DOUBLINGS);
        }
        if transfer.first_moved.is_none() && transfer.first_byte_limit == self.first_byte_limit() {
            self.first_byte_doublings = (self.first_byte_doublings + 1).min(MOST_FIRST_BYTE_DOUBLINGS);
        }
    }
}

/// One request that is under way, with all its copies.
#[derive(Clone, Debug)]
pub struct Transfer {
    kind: Kind,
    /// The connection has taken some of its body, and has yet to take the rest.
    is_sending: bool,
    limit: Duration,
    first_byte_limit: Duration,
    /// How much of the silence before its first byte doesn't count towards `limit`.
    waited: Duration,
    hedge_after: Option<Duration>,
    newest_copy: Time,
    first_moved: Option<Time>,
    last_moved: Time,
    longest_silence: Duration,
}

impl Transfer {
    /// Some of its bytes have moved.
    pub fn handle_moved(&mut self, now: Time) {
        self.longest_silence = self.longest_silence.max(self.silence(now));
        self.first_moved.get_or_insert(now);
        self.waited = Duration::ZERO;
        self.last_moved = self.last_moved.max(now);
    }

    /// The connection has begun to take the request's body, or has taken all of it.
    pub fn set_sending(&mut self, is_sending: bool) {
        self.is_sending = is_sending;
    }

    pub fn silence(&self, now: Time) -> Duration {
        now.saturating_sub(self.last_moved)
    }

    /// When it is given up, unless it moves before.
    pub fn stalls_at(&self) -> Time {
        self.last_moved + self.waited + self.limit
    }

    /// Returns whether a request that has stalled gets another copy, in place of being given up. Before the first byte, a slow
    /// store looks like an outage. The earlier copies stay open for the one, and the new copy notices the end of the other.
    pub fn wait_longer(&mut self) -> bool {
        let may_wait = self.first_moved.is_none() && self.waited + self.limit < self.first_byte_limit;
        if may_wait {
            self.waited += self.limit;
            self.hedge_after = self.hedge_after.filter(|_| self.limit > STALL);
        }
        may_wait
    }

    /// When another copy is sent, unless it moves before.
    ///
    /// A request is hedged while it waits for the store, and never in the middle of its data. On a thin line data moves in
    /// bursts, and each copy would make the gaps between them longer.
    pub fn hedge_at(&self) -> Option<Time> {
        let is_receiving = matches!(self.kind, Kind::SmallGet(_)) && self.first_moved.is_some();
        if self.is_sending || is_receiving {
            return None;
        }
        let moving_for = self.first_moved.map_or(Duration::ZERO, |first| self.last_moved.saturating_sub(first));
        Some(self.last_moved.max(self.newest_copy) + self.hedge_after?.max(moving_for * BUFFERED_FACTOR))
    }

    /// Another copy has been sent. A put of more than 64 KiB gets only one.
    pub fn handle_hedged(&mut self, now: Time) {
        self.newest_copy = now;
        let may_repeat = !matches!(self.kind, Kind::SmallPut(1..));
        self.hedge_after = self.hedge_after.filter(|_| may_repeat).map(|after| (after * HEDGE_GROWTH).min(STALL));
    }

    /// A copy has been answered with an error. The store is there, and more copies would only add to its load.
    pub fn handle_error(&mut self) {
        self.hedge_after = None;
    }
}

/// How many bytes to give a file system in its next write, when one of `last` bytes took so long. Only the end of a
/// write shows that the disk is moving, so a slow disk is given less at a time.
pub fn next_chunk(last: usize, took: Duration, most: usize) -> usize {
    const LEAST: usize = 64 << 10;
    let next = match took {
        _ if took > ms(2_000) => last / 8,
        _ if took > ms(500) => last / 2,
        _ if took < ms(200) => last * 2,
        _ => last,
    };
    next.clamp(LEAST, most)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_moves_is_neither_doubled_nor_given_up_however_long_it_takes() {
        for kind in [Kind::put(1 << 20), Kind::put(64 << 20), Kind::get(1 << 20), Kind::Listing, Kind::FromHost] {
            let mut transfer = Timing::new(kind).begin(Time::ZERO);
            for now in (1..36_000).map(|turn| ms(100) * turn) {
                assert!(now < transfer.stalls_at() && transfer.hedge_at().is_none_or(|at| now < at), "{kind:?}");
                transfer.handle_moved(now);
            }
        }
    }

    #[test]
    fn only_small_requests_are_hedged_and_ever_less_often() {
        for kind in [Kind::put(SMALL_BYTES + 1), Kind::get(16 << 20), Kind::FromHost] {
            assert_eq!(Timing::new(kind).begin(Time::ZERO).hedge_at(), None);
        }
        let mut listing = Timing::new(Kind::Listing).begin(Time::ZERO);
        for expected in [1_500, 6_000, 16_000, 26_000] {
            assert_eq!(listing.hedge_at(), Some(ms(expected)));
            listing.handle_hedged(ms(expected));
        }
        listing.handle_error();
        assert_eq!(listing.hedge_at(), None);
    }

    #[test]
    fn a_small_put_is_hedged_once_and_only_when_all_of_it_is_sent() {
        let mut put = Timing::new(Kind::put(1 << 20)).begin(Time::ZERO);
        put.set_sending(true);
        assert_eq!(put.hedge_at(), None);
        put.set_sending(false);
        assert_eq!(put.hedge_at(), Some(ms(300)));
        put.handle_hedged(ms(300));
        assert_eq!(put.hedge_at(), None);
    }

    #[test]
    fn a_lost_listing_is_sent_again_within_three_seconds_however_slow_the_last_were() {
        let mut timing = Timing::new(Kind::Listing);
        for _ in 0..50 {
            timing.handle_done(ms(30_000), &timing.begin(Time::ZERO), ms(30_000));
        }
        assert_eq!(timing.begin(Time::ZERO).hedge_at(), Some(ms(3_000)));
    }

    #[test]
    fn the_limit_grows_until_hidden_progress_fits_and_an_outage_leaves_it_alone() {
        let mut timing = Timing::new(Kind::LargePut);
        let stall = |timing: &mut Timing, has_moved: bool| {
            let mut transfer = timing.begin(Time::ZERO);
            if has_moved {
                transfer.handle_moved(Time::ZERO);
            }
            // Requests that stall together count once.
            (0..3).for_each(|_| timing.handle_stalled(&transfer));
            timing.begin(Time::ZERO).stalls_at()
        };
        assert_eq!([false, true, true].map(|has_moved| stall(&mut timing, has_moved)), [STALL, 2 * STALL, 4 * STALL]);
        for (silence, limit) in [(3 * STALL, 4 * STALL), (ms(1), 2 * STALL), (ms(1), STALL), (ms(1), STALL)] {
            timing.handle_done(silence, &timing.begin(Time::ZERO), silence);
            assert_eq!(timing.begin(Time::ZERO).stalls_at(), limit);
        }
    }

    #[test]
    fn the_wait_for_a_first_byte_grows_too() {
        let mut timing = Timing::new(Kind::LargeGet);
        let waits = [(); 5].map(|()| {
            let mut transfer = timing.begin(Time::ZERO);
            while transfer.wait_longer() {}
            timing.handle_stalled(&transfer);
            transfer.stalls_at().as_secs()
        });
        assert_eq!(waits, [10, 20, 40, 80, 80]);
    }

    #[test]
    fn a_transfer_whose_progress_is_hidden_for_an_hour_is_given_that_long_in_the_end() {
        for kind in [Kind::LargePut, Kind::LargeGet, Kind::FromHost] {
            let mut timing = Timing::new(kind);
            for _ in 0..12 {
                let mut transfer = timing.begin(Time::ZERO);
                transfer.handle_moved(Time::ZERO);
                timing.handle_stalled(&transfer);
            }
            assert!(timing.begin(Time::ZERO).stalls_at() > ms(3_600_000), "{kind:?}");
        }
    }

    #[test]
    fn a_slow_disk_is_given_writes_that_end_within_half_a_second() {
        let took = |bytes: usize| ms(bytes as u64 / 500);
        let chunk = (0..3).fold(4 << 20, |chunk, _| next_chunk(chunk, took(chunk), 4 << 20));
        assert!(took(chunk) <= ms(500));
        assert_eq!((0..6).fold(chunk, |chunk, _| next_chunk(chunk, ms(5), 4 << 20)), 4 << 20);
    }
}
