//! How long a disk may be silent before it counts as hung. A sync shows nothing until it ends, however slow the disk is.

use std::time::Duration;

use crate::Time;

/// Long hangs must not make us slow to notice the next. Lasting slowness still raises the limit in a few tries.
const MOST_GROWTH: u32 = 4;
/// A raised limit lapses when no silence has needed it for so many times its length.
const MEMORY: u32 = 20;

/// A limit on silence that grows when longer silences have ended well. A single one may have been a hang.
#[derive(Clone, Copy, Debug, Default)]
pub struct Patience {
    raised: Duration,
    until: Time,
}

impl Patience {
    /// `least` is the limit for a disk that has not been slow of late.
    pub fn limit(&self, now: Time, least: Duration) -> Duration {
        if now < self.until { self.raised.max(least) } else { least }
    }

    /// Work has moved or ended after this silence.
    pub fn handle_moved(&mut self, now: Time, silence: Duration, least: Duration) {
        if silence > least {
            let limit = self.limit(now, least);
            let growth = if now < self.until { MOST_GROWTH } else { 1 };
            self.raised = silence.saturating_mul(2).clamp(limit, limit.saturating_mul(growth));
            self.until = now.saturating_add(self.raised.max(silence).saturating_mul(MEMORY));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::ms;

    #[test]
    fn a_sync_of_a_minute_fits_at_the_fourth_try_and_is_forgotten_in_the_end() {
        let (mut patience, least, sync) = (Patience::default(), ms(5_000), ms(60_000));
        let fits = [1, 2, 3, 4].map(|turn| {
            let fits = sync <= patience.limit(sync * turn, least);
            patience.handle_moved(sync * turn, sync, least);
            fits
        });
        assert_eq!(fits, [false, false, false, true]);
        assert_eq!(patience.limit(sync * 60, least), least);
    }
}
