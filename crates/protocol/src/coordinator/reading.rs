//! Reading the ledger: a standby follows it and claims a vacant office, and a leader checks that it still holds its own.

use std::time::Duration;

use super::Uptime;
use super::election::leader_change::Office;
use super::{Action, Context, Coordinator, Page, READ_EVERY, Role, Watch};
use crate::Time;
use crate::job_state::{Body, Item};
use crate::message::Awaited;

impl Coordinator {
    /// Reads the ledger if the last read began at least this long ago.
    pub(super) fn read_after(&mut self, period: Duration) {
        let watching = self.cx.config.shared_ledger || matches!(self.role, Role::Standby(_));
        let idle = self.reading.is_none() && (self.is_leader() || self.appending.is_none());
        if watching && idle && self.cx.since(self.last_read) >= period {
            // Recovery may wait long without an append, so it reads its own last item again to see that it is still there.
            let is_recovering = matches!(self.role, Role::Recovering(_));
            self.read(self.position.saturating_sub(is_recovering.into()));
        }
    }

    /// A leader renews its office after each read. When it is busy its ticks wait behind the hosts' messages, so those
    /// begin reads too. It keeps the office for as long as it handles events, and loses it when it hangs.
    pub(super) fn read_if_overdue(&mut self) {
        self.read_after(READ_EVERY + READ_EVERY / 2);
    }

    pub(super) fn read(&mut self, from: u64) {
        self.last_read = self.cx.now;
        self.reading = Some(from);
        self.cx.out.push_back(Action::Read { from });
    }

    /// Answers [`Action::ReadUptime`].
    pub fn handle_uptime(&mut self, now: Time, uptime: Uptime) {
        self.advance_clock(now);
        self.uptime_check.handle_uptime(&mut self.cx, now, uptime);
    }

    pub fn handle_page(&mut self, now: Time, page: Page) {
        self.advance_clock(now);
        let Some(from) = self.reading.take() else { return };
        self.note_contact();
        self.uptime_check.handle_page();
        if self.is_leader() {
            self.check_office(from, &page);
        } else if from == self.position && self.appending.is_none() {
            self.follow(page);
        }
    }

    /// A leader with nothing to append would otherwise never learn that it was deposed.
    fn check_office(&mut self, from: u64, page: &Page) {
        let foreign = |item: &Item| match item {
            Item::Entry(entry) => {
                matches!(entry.body, Body::Term { nonce, .. } if Some(&nonce) != self.cx.job.claims.back())
            }
            Item::Checkpoint(record) => record.term != self.cx.job.term,
        };
        // A read may overtake the answer to our own append, and recovery's checkpoint begins a term.
        let ours = |mark: &u64| self.appending.as_ref().is_some_and(|(own, _)| own.mark() == *mark);
        let last =
            self.position.checked_sub(1).filter(|last| matches!(self.role, Role::Recovering(_)) && *last == from);
        let is_replaced = last == Some(page.first) && page.marks.first().copied() != self.newest;
        if is_replaced && self.appending.is_none() {
            self.step_down("the ledger has lost our claim".into());
            return self.start_over();
        }
        if page.first < from || page.items.iter().zip(&page.marks).any(|(item, mark)| foreign(item) && !ours(mark)) {
            self.step_down("the ledger has another leader, or has gone back".into());
            return;
        }
        self.renew_office();
    }

    fn renew_office(&mut self) {
        let office = match &self.role {
            Role::Leading(leader) if leader.detector.is_cut_off(&self.cx) => Some(Office::CutOff),
            Role::Leading(leader) => Some(Office::Leading { last_agreed: leader.timing.last_agreed }),
            Role::Recovering(recovery) if recovery.holdup.awaited == Awaited::OtherLeader => {
                Some(Office::AwaitingOtherLeader)
            }
            Role::Recovering(recovery) if !recovery.is_misconfigured => {
                Some(Office::Recovering { is_hindered: recovery.is_hindered() })
            }
            _ => None,
        };
        let has_turn = office.is_some_and(|office| !self.handover.poll_turn_over(&self.cx, office));
        if has_turn {
            self.cx.out.push_back(Action::Pulse { lacks_hosts: false });
        } else if office.is_some_and(|office| office.lacks_only_hosts(&self.cx)) {
            self.cx.out.push_back(Action::Pulse { lacks_hosts: true });
        }
    }

    fn follow(&mut self, page: Page) {
        let Role::Standby(watch) = &mut self.role else { return };
        let from = self.position;
        let mut sound = page.first >= from;
        let before = (!page.items.is_empty()).then(|| self.cx.job.clone());
        for (item, position) in page.items.iter().zip(page.first..) {
            match item {
                Item::Entry(entry) => match self.cx.job.apply(entry) {
                    // The first read shows entries of any age.
                    Ok(_) if from == 0 => {}
                    Ok(_) => self.removals.handle_entry(self.cx.now, &entry.body, self.cx.job.epoch()),
                    Err(_) => sound = false,
                },
                Item::Checkpoint(job) => {
                    Self::check_checkpoint(&mut self.cx, job);
                    let older = std::mem::replace(&mut self.cx.job, (**job).clone());
                    if older.commit.id > job.commit.id {
                        self.remembered = Some(older);
                    }
                    self.checkpoint = position;
                }
            }
        }
        self.position = page.first + page.items.len() as u64;
        self.newest = page.marks.last().copied().or(self.newest);
        if !sound && from > 0 {
            *watch = Watch::default();
            self.cx.job = before.unwrap_or_else(|| self.cx.job.clone());
            self.start_over();
            self.cx.note("the ledger was rolled back; reading it anew".into());
            return self.read(0);
        }

        let is_fresh = watch.has_read() && self.stale_pages == 0;
        self.stale_pages = self.stale_pages.saturating_sub(1);
        if watch.handle_page(&self.cx, &page, self.last_read) {
            self.cx.has_seen_job_led |= is_fresh && self.cx.job.job.is_some() && !self.cx.job.recovering;
        }
        let expects_office = watch.expects_office(&self.cx);
        self.early_scan.handle_read(&mut self.cx, expects_office);
        let is_better_placed = self.handover.poll_better_placed(&self.cx);
        let Context { job, config, .. } = &self.cx;
        if watch.wants_office(&self.cx, self.own_claim, is_better_placed) {
            let note = watch.describe_takeover(&self.cx, page.leader_lacks_hosts || is_better_placed);
            let (leader, limits) = (config.address.clone(), config.limits.unwrap_or(job.configured));
            let nonce = *self.own_claim.insert(self.cx.random());
            let claim = Body::Term { leader, nonce, limits, keeps_stop: false };
            note.into_iter().for_each(|note| self.cx.note(note));
            self.role = Role::Claiming;
            self.handover.handle_claim(&self.cx);
            self.append(Item::Entry(self.cx.job.entry(claim)));
        }
    }

    /// Our record may not be the ledger's, which is read anew. What we knew is a witness against a rollback.
    pub(super) fn start_over(&mut self) {
        self.cx.has_seen_job_led = false;
        self.uptime_check.give_up();
        let known = std::mem::take(&mut self.cx.job);
        if self.remembered.as_ref().is_none_or(|remembered| remembered.commit.id <= known.commit.id) {
            self.remembered = Some(known);
        }
        (self.position, self.checkpoint, self.newest, self.refused_at) = (0, 0, None, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Step;
    use crate::coordinator::Config;
    use crate::job_state::JobState;

    #[test]
    fn a_checkpoint_that_breaks_an_invariant_is_read_with_a_warning() {
        let warns = |agreed| {
            let mut standby = Coordinator::new(Config::default());
            let item = Item::Checkpoint(Box::new(JobState { agreed: Step(agreed), ..JobState::default() }));
            standby.handle_page(Time::ZERO, Page { marks: vec![item.mark()], items: vec![item], ..Page::default() });
            std::iter::from_fn(|| standby.poll())
                .any(|it| matches!(it, Action::Note(note) if note.contains("pending steps")))
        };
        assert_eq!([0, 1].map(warns), [false, true]);
    }
}
