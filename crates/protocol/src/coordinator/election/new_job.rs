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
//!
//! It believes the ledger again once etcd shows that it has run since before that much of the gap had passed. So a paused or
//! starved coordinator needs no operator. One does if etcd has restarted or held an election that late, which looks like a restore.
//!
//! A process that has restarted believes the ledger if etcd shows that it has run since before the job was created.

use std::time::Duration;

use super::standby::TAKEOVER;
use crate::Time;
use crate::clock::ms;
use crate::coordinator::shared::start::Start;
use crate::coordinator::{Action, Context, Uptime};

/// It outlasts three rounds of an election with etcd's default timeouts.
const LEASE: Duration = ms(6_000);
const SUCCESSOR_WAIT: Duration = ms(7_000);
const ASK_UPTIME_EVERY: Duration = ms(250);
/// After a gap, the first page may have been read before it, and the second differs from that in any case.
pub const STALE_PAGES: u32 = 2;

/// What etcd must show for a gap to be forgiven.
#[derive(Clone, Debug, Default)]
pub struct UptimeCheck {
    gap: Option<Gap>,
    question: Question,
    asked: Time,
    /// How many more pages must arrive before one is sure to show what was written during the gap.
    pages_due: u32,
}

#[derive(Clone, Copy, Debug)]
struct Gap {
    /// No hosts can have committed steps unnoticed before this time of the caller's clock.
    harmless_until: Time,
    had_seen_job_led: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Question {
    #[default]
    None,
    Open,
    /// Its answer may have been given before the ledger was read after the last gap, and a restore may come in between.
    Stale,
}

impl UptimeCheck {
    /// The ledger is known to have gone back.
    pub fn give_up(&mut self) {
        self.gap = None;
        self.distrust_answer();
    }

    fn distrust_answer(&mut self) {
        self.pages_due = STALE_PAGES;
        if self.question == Question::Open {
            self.question = Question::Stale;
        }
    }

    pub fn handle_page(&mut self) {
        self.pages_due = self.pages_due.saturating_sub(1);
    }
}

fn is_in_doubt(cx: &Context) -> bool {
    cx.config.shared_ledger && cx.job.commit.store.is_none() && !cx.job.commit.has_had_hosts()
}

/// When the term may begin its first commit record after the fence. The office was claimed at `began`.
pub fn earliest_record(cx: &Context, start: &Start, began: Time) -> Time {
    let is_successor = start.adopted > 0;
    if is_successor && is_in_doubt(cx) { began + SUCCESSOR_WAIT } else { Time::ZERO }
}

impl UptimeCheck {
    /// The ledger has not been read for so long, until `outside` on the caller's clock. Returns whether it is no longer believed.
    /// `is_creating` says that a checkpoint, which may create the job, is on its way.
    pub fn handle_gap(
        &mut self,
        cx: &mut Context,
        outside: Time,
        gap: Duration,
        own_claim: Option<u64>,
        is_creating: bool,
    ) -> bool {
        let has_office = own_claim.is_some_and(|nonce| cx.job.claims.back() == Some(&nonce));
        let harmless = if has_office { LEASE } else { TAKEOVER.0 };
        let may_have_job = cx.job.job.is_some() || is_creating;
        if gap < harmless || !is_in_doubt(cx) || !may_have_job {
            return false;
        }
        if cx.has_seen_job_led || !cx.has_lost_track {
            let harmless_until = outside - gap + harmless;
            self.gap = Some(Gap { harmless_until, had_seen_job_led: cx.has_seen_job_led });
        }
        self.distrust_answer();
        (cx.has_seen_job_led, cx.has_lost_track) = (false, true);
        true
    }

    /// It asks before any gap too, since the uptime is counted from the first question.
    pub fn ask(&mut self, cx: &mut Context) {
        let is_due = self.question == Question::None && cx.since(self.asked) >= ASK_UPTIME_EVERY;
        if is_due && is_in_doubt(cx) {
            self.question = if self.pages_due == 0 { Question::Open } else { Question::Stale };
            self.asked = cx.now;
            cx.out.push_back(Action::ReadUptime);
        }
    }

    /// Answers [`Action::ReadUptime`].
    pub fn handle_uptime(&mut self, cx: &mut Context, now: Time, uptime: Uptime) {
        let is_fresh = std::mem::take(&mut self.question) == Question::Open;
        if is_fresh && uptime.is_since_creation && cx.job.job.is_some() {
            (cx.has_seen_job_led, cx.has_lost_track, self.gap) = (true, false, None);
        }
        let running_since = now.saturating_sub(uptime.at_least);
        if let Some(gap) = self.gap.take_if(|gap| is_fresh && running_since <= gap.harmless_until) {
            cx.has_seen_job_led |= gap.had_seen_job_led;
            cx.has_lost_track = false;
        }
    }
}
