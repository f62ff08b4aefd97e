//! The migration of a job from format 4 waits while a process of the earlier release is alive.
//!
//! Admitting the first worker migrates the job: see [`crate::format`]. The earlier release can't go on with it after that.
//! Its hosts can't speak to this coordinator, but they keep dialling it. Its leader keeps the office for as long as it
//! pulses, and one on another ledger is waited for like any other.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::format::Format;

/// A host that is turned away dials again after 1.5 s, unless it exits.
const GONE_AFTER: Duration = ms(5_000);

#[derive(Clone, Debug, Default)]
pub struct Migration {
    /// The address from which the earlier release has last dialled, and when.
    last_dial: Option<(String, Time)>,
}

impl Migration {
    pub fn handle_earlier_release(&mut self, now: Time, address: String) {
        self.last_dial = Some((address, now));
    }

    /// Why no worker may be admitted, if none may.
    pub fn holdup(&self, cx: &Context) -> Option<String> {
        if cx.job.format >= Format::NEWEST {
            return None;
        }
        let Some((address, dialled)) = &self.last_dial else {
            // An earlier process may have turned a host away just before this one started.
            let may_dial = cx.now < GONE_AFTER && !cx.config.embedded && cx.job.job.is_some();
            let has_candidates = cx.fleet.awake(cx.now).any(|(_, roster)| !roster.candidates.is_empty());
            return (may_dial && has_candidates)
                .then(|| "a few seconds, to see that no host from before the upgrade still runs".into());
        };
        (cx.since(*dialled) < GONE_AFTER).then(|| {
            format!(
                "the earlier release of instep on {address} to stop: the job moves to a format that it can't read. Stop \
                 all of its hosts and coordinators"
            )
        })
    }
}
