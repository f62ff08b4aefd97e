//! The wait for another worker to replay and hash a result that [only one member has hashed](super::unconfirmed_result).
//!
//! An equal hash confirms the result, and the member keeps its state. A different one is evidence against neither worker,
//! so the member replays the step as it would have without it, and the other is judged by that replay.
//!
//! | who may give that hash | is awaited |
//! | --- | --- |
//! | nobody that the hosts know of | for [`GRACE`], since a supervisor may be replacing a lost worker |
//! | a worker that is starting, loading, replaying or hashing | while it makes progress, and for [`LONGEST_WAIT`] at most |
//! | the same, once the member's loop has ended | for [`LONGEST_WAIT_AT_END`] at most |

use std::time::Duration;

use crate::audit::time_to_hash;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::message::{Rest, SecondOpinion};
use crate::{HostId, Time};

/// It is counted from the first hash of the result, so the next step's computation is part of it.
const GRACE: Duration = ms(2_000);
/// A worker on a busy machine may be silent for a moment, and is then missing from its host's report.
const LONGEST_ABSENCE: Duration = ms(1_000);
/// The time allowed for starting, or for loading or applying something small.
const LEAST_PATIENCE: Duration = ms(10_000);
/// Workers that keep failing and being replaced would otherwise look like progress for ever.
const LONGEST_WAIT: Duration = ms(600_000);
/// A member whose loop has ended stays only for a while, and needs that time to replay the step and save the last snapshot.
const LONGEST_WAIT_AT_END: Duration = ms(10_000);

#[derive(Clone, Debug)]
pub struct Wait {
    began: Time,
    /// When it ends, unless a worker is seen on its way before then.
    ends: Time,
    /// The furthest that any worker has got.
    furthest: Option<SecondOpinion>,
    last_progress: Time,
    /// The host of the worker that was last seen to be nearest.
    host: Option<HostId>,
}

impl Wait {
    /// `hashed` is when the first hash of the result arrived.
    pub fn new(now: Time, hashed: Time) -> Self {
        let ends = (hashed + GRACE).max(now + LONGEST_ABSENCE);
        Self { began: now, ends, furthest: None, last_progress: now, host: None }
    }

    pub fn handle_tick(&mut self, cx: &Context) {
        let mut nearest = None;
        for (peer, roster) in cx.fleet.awake(cx.now) {
            let Some(opinion) = roster.second_opinion else { continue };
            nearest = nearest.max(Some((opinion, peer.info().id)));
            if Some(opinion) > self.furthest || peer.beat.advancing.downloads {
                self.furthest = self.furthest.max(Some(opinion));
                self.last_progress = cx.now;
            }
        }
        let Some((_, host)) = nearest else { return };
        self.host = Some(host);
        let longest = if has_member_ended(cx) { LONGEST_WAIT_AT_END } else { LONGEST_WAIT };
        if cx.since(self.last_progress) < patience(cx) && cx.since(self.began) < longest {
            self.ends = self.ends.max(cx.now + LONGEST_ABSENCE);
        }
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.ends
    }

    /// Whom the job waits for, in the words of `instep status`.
    pub fn describe(&self, cx: &Context) -> String {
        let whom = self.host.map_or("a second worker".into(), |host| format!("a worker on {}", cx.fleet.name(host)));
        format!(
            "{whom} to replay step {}, since only one member has hashed its result; failing that, the member replays it",
            cx.job.agreed
        )
    }
}

fn has_member_ended(cx: &Context) -> bool {
    cx.job.membership.hosts.iter().any(|crew| {
        let roster = cx.fleet.get(crew.host.id).and_then(|peer| peer.roster.as_ref());
        roster.is_some_and(|roster| roster.resting.iter().any(|(_, rest)| *rest == Rest::Ended))
    })
}

/// How long a worker may show no progress. Loading a state and hashing it twice take time in proportion to its size.
fn patience(cx: &Context) -> Duration {
    let state_bytes = cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes);
    LEAST_PATIENCE + 2 * ms(cx.job.typical_ms.into()) + 4 * time_to_hash(state_bytes)
}
