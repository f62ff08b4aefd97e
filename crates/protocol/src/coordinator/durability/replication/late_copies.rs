//! When a copy on a disk is so far behind the first of its part that another host is asked as well.
//!
//! No speed is assumed. A copy is judged by whether its host moves bytes, and by how long other copies have taken.
//!
//! | a copy is late once it has | for [`SLACK`], and [`FACTOR`] times the longest that was taken by |
//! | --- | --- |
//! | moved no byte | any copy. If none has ended yet, it gets [`STALL`] |
//! | been behind, however it moves | a copy with the same kind of [`Source`]. If none has ended yet, it is not late |

use std::time::Duration;

use crate::clock::ms;
use crate::transfer::STALL;

const SLACK: Duration = ms(1_500);
/// A sync shows no progress until it ends, and disks differ.
const FACTOR: u32 = 4;

/// Where the host that writes a copy has its bytes from.
#[derive(Clone, Copy, Debug)]
pub enum Source {
    Memory,
    Network,
}

/// The longest that a copy of one segment or snapshot has taken, for each [`Source`].
#[derive(Clone, Copy, Debug, Default)]
pub struct CopyTimes([Option<Duration>; 2]);

impl CopyTimes {
    pub fn add(&mut self, source: Source, took: Duration) {
        let longest = &mut self.0[source as usize];
        *longest = Some(took).max(*longest);
    }

    /// The copy has been `behind` for so long, and its host has written and fetched nothing for the last `idle`.
    pub fn is_late(&self, source: Source, behind: Duration, idle: Duration) -> bool {
        let limit = |longest: Duration| SLACK + longest * FACTOR;
        let has_stalled = idle.min(behind) >= self.0[0].max(self.0[1]).map_or(STALL, limit);
        has_stalled || self.0[source as usize].is_some_and(|longest| behind >= limit(longest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_row_of_the_table() {
        let (mut times, moving) = (CopyTimes::default(), Duration::ZERO);
        assert!(!times.is_late(Source::Network, ms(9_000), ms(9_000)));
        assert!(times.is_late(Source::Network, STALL, STALL));
        times.add(Source::Memory, ms(100));
        assert!(!times.is_late(Source::Network, ms(600_000), moving));
        assert!(!times.is_late(Source::Network, ms(1_800), ms(600_000)));
        assert!(times.is_late(Source::Network, ms(1_900), ms(1_900)));
        assert!(times.is_late(Source::Memory, ms(1_900), moving));
        times.add(Source::Memory, ms(60_000));
        assert!(!times.is_late(Source::Memory, ms(200_000), moving));
    }
}
