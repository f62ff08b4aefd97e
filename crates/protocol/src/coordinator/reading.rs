//! Reading the ledger: a standby follows it and claims a vacant office, and a leader checks that it still holds its own.

use std::time::Duration;

use super::{Action, Context, Coordinator, Page, Role, Watch};
use crate::Time;
use crate::clock::ms;
use crate::record::{Body, Item, Record};

/// A standby takes over when the ledger has stood still for this long, and for this many reads.
const TAKEOVER: (Duration, u32) = (ms(550), 3);
/// For so long, what moves the ledger may be the last calls of a leader that died before the ledger went back.
const ECHOES: Duration = ms(2_000);

impl Coordinator {
    pub(super) fn read(&mut self, from: u64) {
        self.last_read = self.cx.now;
        self.reading = Some(from);
        self.cx.out.push_back(Action::Read { from });
    }

    pub fn handle_page(&mut self, now: Time, page: Page) {
        self.cx.now = self.clock.advance(now);
        let Some(from) = self.reading.take() else { return };
        if matches!(&self.role, Role::Surveying(survey) if survey.is_written) {
            self.confirm_survey(from, &page);
        } else if self.is_leader() {
            self.check_office(from, &page);
        } else if from == self.position && self.appending.is_none() {
            self.follow(page);
        }
    }

    /// A leader with nothing to append would otherwise never learn that it was deposed.
    fn check_office(&mut self, from: u64, page: &Page) {
        let foreign = |item: &Item| match item {
            Item::Entry(entry) => matches!(entry.body, Body::Term { .. }),
            Item::Checkpoint(record) => record.term != self.cx.record.term,
        };
        // A read may overtake the answer to our own append, and a survey's checkpoint begins a term.
        let ours = |item: &Item| self.appending.as_ref().is_some_and(|(own, _)| own == item);
        if page.first < from || page.items.iter().any(|item| foreign(item) && !ours(item)) {
            self.step_down("the ledger has another leader, or has gone back".into());
        } else if !matches!(&self.role, Role::Leading(leader) if leader.liveness.is_cut_off(&self.cx)) {
            self.cx.out.push_back(Action::Pulse);
        }
    }

    fn follow(&mut self, page: Page) {
        let Role::Standby(watch) = &mut self.role else { return };
        let from = self.position;
        let mut sound = page.first >= from;
        let before = (!page.items.is_empty()).then(|| self.cx.record.clone());
        for (item, position) in page.items.iter().zip(page.first..) {
            match item {
                Item::Entry(entry) => sound &= self.cx.record.apply(entry).is_ok(),
                // A ledger that went back may have grown past our position again, with another history.
                // What comes first after a compaction has nothing to be checked against.
                Item::Checkpoint(record)
                    if (position > page.first || position == from)
                        && ![record.head, record.surveyed].contains(&self.cx.record.head) =>
                {
                    sound = false;
                }
                Item::Checkpoint(record) => {
                    sound &= record.head.index >= self.cx.record.head.index;
                    (self.cx.record, self.checkpoint) = ((**record).clone(), position);
                }
            }
        }
        self.position = page.first + page.items.len() as u64;
        self.newest = page.items.last().map(Item::mark).or(self.newest);
        if !sound && from > 0 {
            *watch = Watch::default();
            self.remembered = Some(before.unwrap_or_else(|| self.cx.record.clone()));
            self.start_over();
            self.cx.note("the ledger has gone back; reading it anew".into());
            return self.read(0);
        }

        let seen = watch.pulse.replace(page.pulse);
        if seen.is_none() {
            watch.since = self.cx.now;
        }
        if seen != Some(page.pulse) || !page.items.is_empty() {
            (watch.moved, watch.quiet_reads) = (self.cx.now, 0);
            watch.warm |= self.cx.since(watch.since) >= ECHOES;
        } else {
            watch.quiet_reads += 1;
        }
        let Context { record, config, .. } = &self.cx;
        // Standbys wait for slightly different times, so that they seldom race.
        let patience = TAKEOVER.0 + ms(config.seed % 100);
        let vacant = !config.shared_ledger || record.leader.is_empty() || record.leader == config.address;
        if vacant || (self.cx.since(watch.moved) >= patience && watch.quiet_reads >= TAKEOVER.1) {
            let cold = !watch.warm || record.in_doubt || self.remembered.is_some();
            let (leader, limits) = (config.address.clone(), config.limits);
            let claim = Body::Term { leader, nonce: self.cx.random(), limits, cold };
            self.role = Role::Claiming;
            self.append(Item::Entry(self.cx.record.entry(claim)));
        }
    }

    /// A survey's checkpoint replaces all before it, so it counts only if it is found right after our own claim.
    fn confirm_survey(&mut self, from: u64, page: &Page) {
        match &page.items[..] {
            _ if from + 2 != self.position => {}
            [Item::Entry(claim), _] if page.first == from && claim.id() == self.cx.record.surveyed => {
                self.adopt_checkpoint();
            }
            _ => {
                self.step_down("the ledger changed during the survey".into());
                self.start_over();
            }
        }
    }

    /// Our record may not be the ledger's, which is read anew.
    pub(super) fn start_over(&mut self) {
        (self.position, self.checkpoint, self.cx.record) = (0, 0, Record::default());
        (self.newest, self.refused_at) = (None, None);
    }
}
