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

use super::reading::TAKEOVER;
use crate::Time;
use crate::clock::ms;
use crate::coordinator::shared::start::Start;
use crate::coordinator::{Action, Context, Coordinator, Uptime};
use crate::job_state::Item;

/// It outlasts three rounds of an election with etcd's default timeouts.
const LEASE: Duration = ms(6_000);
const SUCCESSOR_WAIT: Duration = ms(7_000);
const ASK_UPTIME_EVERY: Duration = ms(250);
/// After a gap, the first page may have been read before it, and the second differs from that in any case.
const STALE_PAGES: u32 = 2;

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

impl Coordinator {
    /// The ledger has not been read for so long.
    pub(in crate::coordinator) fn doubt_new_job(&mut self, gap: Duration) {
        let has_office = self.own_claim.is_some_and(|nonce| self.cx.job.claims.back() == Some(&nonce));
        let harmless = if has_office { LEASE } else { TAKEOVER.0 };
        let may_have_job = self.cx.job.job.is_some() || matches!(self.appending, Some((Item::Checkpoint(_), _)));
        if gap < harmless || !is_in_doubt(&self.cx) || !may_have_job {
            return;
        }
        let check = &mut self.uptime_check;
        if self.cx.has_seen_job_led || !self.cx.has_lost_track {
            let harmless_until = self.outside - gap + harmless;
            check.gap = Some(Gap { harmless_until, had_seen_job_led: self.cx.has_seen_job_led });
        }
        check.distrust_answer();
        (self.cx.has_seen_job_led, self.cx.has_lost_track, self.stale_pages) = (false, true, STALE_PAGES);
        // A starting leader may be past its checks, with its fence on the way.
        if self.is_leader() {
            self.step_down("another coordinator may have given the job its first hosts".into());
        }
    }

    /// It asks before any gap too, since the uptime is counted from the first question.
    pub(in crate::coordinator) fn ask_for_uptime(&mut self) {
        let check = &mut self.uptime_check;
        let is_due = check.question == Question::None && self.cx.since(check.asked) >= ASK_UPTIME_EVERY;
        if is_due && self.last_contact.is_some() && is_in_doubt(&self.cx) {
            check.question = if check.pages_due == 0 { Question::Open } else { Question::Stale };
            check.asked = self.cx.now;
            self.cx.out.push_back(Action::ReadUptime);
        }
    }

    /// Answers [`Action::ReadUptime`].
    pub fn handle_uptime(&mut self, now: Time, uptime: Uptime) {
        self.advance_clock(now);
        let check = &mut self.uptime_check;
        let is_fresh = std::mem::take(&mut check.question) == Question::Open;
        if is_fresh && uptime.is_since_creation && self.cx.job.job.is_some() {
            (self.cx.has_seen_job_led, self.cx.has_lost_track, check.gap) = (true, false, None);
        }
        let running_since = now.saturating_sub(uptime.at_least);
        if let Some(gap) = check.gap.take_if(|gap| is_fresh && running_since <= gap.harmless_until) {
            self.cx.has_seen_job_led |= gap.had_seen_job_led;
            self.cx.has_lost_track = false;
        }
    }
}
