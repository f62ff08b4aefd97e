//! Reading the ledger: a standby follows it and claims a vacant office, and a leader checks that it still holds its own.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::commit::store_name;
use crate::coordinator::{Action, Context, Coordinator, Page, READ_EVERY, Role, Watch};
use crate::job_state::{Body, Item};

/// A standby takes over when the ledger has stood still for this long, and for this many reads.
pub(in crate::coordinator) const TAKEOVER: (Duration, u32) = (ms(550), 3);
/// A standby with another store than the job's can only say so, and leaves the office to any other.
/// One that would lift an operator's stop does the same.
const LAST_RESORT: Duration = ms(3_000);

/// A healthy leader moves the ledger at least this often, as a standby sees it.
const USUAL_PULSE_GAP: Duration = ms(250);
/// A standby waits longer by this many times the recent delay of the pulse, up to a limit. A takeover is such a delay too,
/// so a successor, which has to hear every host first, is given longer than the leader that it replaced.
const PULSE_MARGIN: u32 = 4;
const MOST_PULSE_DELAY: Duration = ms(1_000);

impl Coordinator {
    /// Reads the ledger if the last read began at least this long ago.
    pub(in crate::coordinator) fn read_after(&mut self, period: Duration) {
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
    pub(in crate::coordinator) fn read_if_overdue(&mut self) {
        if crate::off("office") {
            return;
        }
        self.read_after(READ_EVERY + READ_EVERY / 2);
    }

    pub(in crate::coordinator) fn read(&mut self, from: u64) {
        self.last_read = self.cx.now;
        self.reading = Some(from);
        self.cx.out.push_back(Action::Read { from });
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
        let yields = match &self.role {
            Role::Leading(leader) => leader.detector.is_cut_off(&self.cx),
            Role::Recovering(recovery) => recovery.is_misconfigured,
            Role::Standby(_) | Role::Claiming => true,
        };
        if !yields && !self.is_turn_over() {
            self.cx.out.push_back(Action::Pulse);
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

        let seen = watch.pulse.replace(page.pulse);
        let is_fresh = seen.is_some() && self.stale_pages == 0;
        self.stale_pages = self.stale_pages.saturating_sub(1);
        if seen != Some(page.pulse) || !page.items.is_empty() {
            if seen.is_some() && !crate::off("office") {
                let delay = self.cx.since(watch.moved).saturating_sub(USUAL_PULSE_GAP);
                watch.late_pulses.add(self.cx.now, delay.min(MOST_PULSE_DELAY));
            }
            (watch.moved, watch.quiet_reads) = (self.cx.now, 0);
            // The first read shows only what earlier runs have left, and a leader that is starting may lift the stop.
            self.cx.has_seen_stop |= from > 0 && self.cx.job.stopped && !self.cx.job.recovering;
            self.cx.has_seen_job_led |= is_fresh && self.cx.job.job.is_some() && !self.cx.job.recovering;
        } else {
            watch.quiet_reads += 1;
        }
        let is_better_placed = self.handover.poll_better_placed(&self.cx);
        let Context { job, config, .. } = &self.cx;
        // Standbys wait for slightly different times, so that they seldom race. The order changes with every term.
        let jitter = ms(config.seed.rotate_left(job.term.0 as u32 % 64) % 100);
        let is_misconfigured = job.job.is_some() && config.store.as_deref().map(store_name) != job.commit.store;
        let would_lift_stop = job.stopped && !self.cx.has_seen_stop;
        let patience =
            TAKEOVER.0 + jitter + if is_misconfigured || would_lift_stop { LAST_RESORT } else { Duration::ZERO };
        let patience = patience + self.cx.fleet.slack() + watch.late_pulses.at(self.cx.now) * PULSE_MARGIN;
        // An address proves nothing: another coordinator may have the same one, and so did our own earlier run.
        let is_ours = self.own_claim.is_some_and(|nonce| job.claims.back() == Some(&nonce));
        let vacant = !config.shared_ledger || job.leader.is_empty() || is_ours;
        let is_silent = self.cx.since(watch.moved) >= patience && watch.quiet_reads >= TAKEOVER.1;
        if vacant || is_silent || (is_better_placed && !is_misconfigured) {
            let (leader, limits) = (config.address.clone(), config.limits.unwrap_or(job.configured));
            let nonce = *self.own_claim.insert(self.cx.random());
            let claim = Body::Term { leader, nonce, limits };
            self.role = Role::Claiming;
            self.handover.handle_claim();
            self.append(Item::Entry(self.cx.job.entry(claim)));
        }
    }

    /// Our record may not be the ledger's, which is read anew. What we knew is a witness against a rollback.
    pub(in crate::coordinator) fn start_over(&mut self) {
        self.cx.has_seen_job_led = false;
        self.uptime_check.give_up();
        let known = std::mem::take(&mut self.cx.job);
        if self.remembered.as_ref().is_none_or(|remembered| remembered.commit.id <= known.commit.id) {
            self.remembered = Some(known);
        }
        (self.position, self.checkpoint, self.newest, self.refused_at) = (0, 0, None, None);
    }
}
