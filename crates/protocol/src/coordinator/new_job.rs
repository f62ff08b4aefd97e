//! A job without a store that has had no host yet. Its ledger is the same as a backup from just after `instep init`.
//!
//! So only a process that has watched the job led, without a gap in which hosts could have committed steps, believes that
//! ledger. Any other waits: see `check_job_is_new`.
//!
//! | the process | stops believing it after a gap of | because |
//! | --- | --- | --- |
//! | has a ledger file of its own | never | nobody else can have led the job |
//! | holds the office | [`LEASE`] | a successor commits nothing for [`SUCCESSOR_WAIT`] |
//! | is a standby | the time that a takeover takes | the leader admits hosts at any moment. Seeing it alive restores the belief |

use std::time::Duration;

use super::reading::TAKEOVER;
use super::recovery::Start;
use super::{Context, Coordinator, Role};
use crate::Time;
use crate::clock::ms;

const LEASE: Duration = ms(2_500);
const SUCCESSOR_WAIT: Duration = ms(3_500);
/// After a gap, the first page may have been read before it, and the second differs from that in any case.
const STALE_PAGES: u32 = 2;

fn is_in_doubt(cx: &Context) -> bool {
    cx.config.shared_ledger && cx.record.commit.store.is_none() && !cx.record.commit.has_had_hosts()
}

/// When the term may begin its first commit record after the fence. The office was claimed at `began`.
pub fn earliest_record(cx: &Context, start: &Start, began: Time) -> Time {
    let is_successor = start.adopted > 0;
    if is_successor && is_in_doubt(cx) { began + SUCCESSOR_WAIT } else { Time::ZERO }
}

impl Coordinator {
    /// The ledger has not been read for so long.
    pub(super) fn doubt_new_job(&mut self, gap: Duration) {
        let has_office = self.own_claim.is_some_and(|nonce| self.cx.record.claims.back() == Some(&nonce));
        if gap < if has_office { LEASE } else { TAKEOVER.0 } || !is_in_doubt(&self.cx) {
            return;
        }
        (self.cx.has_seen_job_led, self.stale_pages) = (false, STALE_PAGES);
        if matches!(self.role, Role::Leading(_)) {
            self.step_down("another coordinator may have given the job its first hosts".into());
        }
    }
}
