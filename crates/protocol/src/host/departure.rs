//! When a host without workers exits, and whether its disk must then be kept.
//!
//! The host keeps the time itself, since each new leader would begin it again. The first row that applies decides.
//!
//! | the host | it |
//! | --- | --- |
//! | may have a last copy, and had its notice less than [`DEADLINE`] ago | stays, since a successor may yet come |
//! | is told within [`LINGER`] that the store is damaged | stays, since the store may yet be found whole |
//! | is dismissed | exits |
//! | is held by a leader | stays until nothing has moved for [`COPY_STANDSTILL`], and [`LONGEST_STAY`] at most |
//! | may have a last copy, has had a notice, hears no leader, and knows of no member that goes on | stays for [`COPY_STANDSTILL`] |
//! | hears no leader, and has no reason to keep its disk | exits after [`LINGER_ALONE`] of silence |
//! | is past the [`DEADLINE`] of its notice | exits after [`LINGER_ALONE`] |
//! | is none of these | exits after [`LINGER`] and [`LINGER_ALONE`] |

use std::time::Duration;

use super::workers::Worker;
use super::{Action, Exit, Host};
use crate::clock::ms;
use crate::departure::{COPY_STANDSTILL, KeepReason, LINGER};
use crate::message::ToLeader;
use crate::notice::DEADLINE;
use crate::{AttemptId, Time};

/// How long a host without workers stays for a leader that doesn't answer.
pub const LINGER_ALONE: Duration = ms(3_000);
/// A copy that fails at its end and begins again would move bytes for ever. No provider's notice is as long as this.
const LONGEST_STAY: Duration = ms(600_000);
/// A host with a notice may be killed at any moment, so it warns as soon as a handover has taken this long.
const WARN_AFTER: Duration = ms(1_000);

/// What the host can see without a leader's verdict.
#[derive(Clone, Copy, Debug, Default)]
struct Situation {
    own_reason: Option<KeepReason>,
    is_alone: bool,
    /// The last that it heard of the job was that it had no members, or still had this host's.
    is_among_last_members: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Departure {
    notice: Option<Time>,
    /// When the host last had workers, if all of those had had a notice of their own or were evicted.
    workers_noticed: Option<Time>,
    /// Since when no worker is left or to come.
    ready: Option<Time>,
    /// If a leader has held the host: when bytes last moved, or else when the host became ready.
    held_and_moved: Option<Time>,
    /// The reason in the last verdict of a leader.
    told_reason: Option<KeepReason>,
    has_warned: bool,
}

impl Departure {
    pub fn is_ready(&self) -> bool {
        self.ready.is_some()
    }

    pub fn notice(&self) -> Option<Time> {
        self.notice
    }

    /// The notice of all its workers counts as the host's while their processes exit. After that, new workers may attach.
    pub fn has_notice(&self, now: Time) -> bool {
        self.notice.is_some() || self.workers_noticed.is_some_and(|at| now.saturating_sub(at) < LINGER)
    }

    fn handle_ready(&mut self, now: Time) {
        if self.has_notice(now) {
            self.notice.get_or_insert(now);
        }
        self.ready = Some(now);
    }

    pub fn handle_needed(&mut self, now: Time, why: KeepReason, is_moving: bool) {
        let Some(ready) = self.ready else { return };
        self.held_and_moved = Some(if is_moving { now } else { self.held_and_moved.unwrap_or(ready) });
        self.told_reason = Some(why);
    }

    fn awaits_successor(&self, now: Time, reason: Option<KeepReason>) -> bool {
        reason == Some(KeepReason::LastCopy) && self.notice.is_some_and(|at| now.saturating_sub(at) < DEADLINE)
    }

    fn exit(&self, reason: Option<KeepReason>) -> Exit {
        reason.map_or(Exit::Done, |why| Exit::KeepDisk { why, is_failure: why.is_failure(self.notice.is_some()) })
    }

    fn handle_dismissed(&mut self, now: Time, keep: Option<KeepReason>) -> Option<Exit> {
        let waited = now.saturating_sub(self.ready?);
        self.told_reason = keep;
        let awaits_store = keep == Some(KeepReason::StoreDamaged) && waited < LINGER;
        (!awaits_store && !self.awaits_successor(now, keep)).then(|| self.exit(keep))
    }

    /// The exit of a host that no leader has dismissed, once that is due.
    fn poll(&self, now: Time, situation: Situation) -> Option<Exit> {
        let waited = now.saturating_sub(self.ready?);
        let reason = self.told_reason.or(situation.own_reason);
        let may_be_last = reason == Some(KeepReason::LastCopy) && situation.is_among_last_members;
        let patience = if self.held_and_moved.is_some_and(|at| now.saturating_sub(at) < COPY_STANDSTILL) {
            LONGEST_STAY
        } else if situation.is_alone && may_be_last && self.notice.is_some() {
            COPY_STANDSTILL
        } else if situation.is_alone && reason.is_none() {
            Duration::ZERO
        } else if self.notice.is_some_and(|at| now >= at + DEADLINE) {
            LINGER_ALONE
        } else {
            LINGER + LINGER_ALONE
        };
        (waited >= patience && !self.awaits_successor(now, reason)).then(|| self.exit(reason))
    }

    /// The reason to warn of, once.
    fn take_warning(&mut self, now: Time, situation: Situation) -> Option<KeepReason> {
        let is_due = self.notice.is_some() && !self.has_warned && now.saturating_sub(self.ready?) >= WARN_AFTER;
        let reason = self.told_reason.or(situation.own_reason.filter(|_| situation.is_alone)).filter(|_| is_due)?;
        self.has_warned = true;
        Some(reason)
    }
}

impl Host {
    /// The host has had its preemption notice.
    pub fn handle_notice(&mut self) {
        let at = *self.departure.notice.get_or_insert(self.cx.now);
        self.workers.values_mut().for_each(|worker| worker.give_notice(at));
        self.handle_leaving();
    }

    pub fn time_since_notice(&self) -> Option<Duration> {
        self.departure.notice.map(|at| self.cx.since(at))
    }

    /// All of the host's workers leave at the next boundary.
    pub fn handle_leaving(&mut self) {
        self.leaving = true;
        self.workers.values_mut().for_each(Worker::dismiss);
    }

    /// No worker is left, or to come. [`Action::Exit`] follows once the job can do without this host.
    pub fn handle_departing(&mut self) {
        if !self.departure.is_ready() {
            self.departure.handle_ready(self.cx.now);
            self.tend_workers();
            self.cx.send(ToLeader::Goodbye);
        }
    }

    pub(super) fn follow_workers_notices(&mut self) {
        if !self.workers.is_empty() && !self.leaving {
            let do_all_go = self.starting == 0 && self.workers.values().all(Worker::is_leaving);
            self.departure.workers_noticed = do_all_go.then_some(self.cx.now);
        }
    }

    pub(super) fn handle_dismissed(&mut self, keep: Option<KeepReason>) {
        // The store may yet take the record of the end.
        if self.unsaved_end().is_some() {
            return;
        }
        let Some(exit) = self.departure.handle_dismissed(self.cx.now, keep) else { return };
        if exit == Exit::Done && std::mem::take(&mut self.departure.has_warned) {
            self.cx
                .out
                .push_back(Action::Warn("the job's data is safe elsewhere, and this disk is no longer needed".into()));
        }
        self.cx.out.push_back(Action::Exit(exit));
    }

    pub(super) fn handle_over_budget(&mut self, why: String) {
        if let Some(reason) = self.own_keep_reason().filter(|_| !self.cx.job.is_at_its_beginning()) {
            self.cx.out.push_back(Action::Warn(format!("keep this disk: {reason}")));
        }
        self.cx.out.push_back(Action::Exit(Exit::TurnedAway(why)));
    }

    pub(super) fn advance_departure(&mut self) {
        if !self.departure.is_ready() {
            return;
        }
        self.cx.send(ToLeader::Goodbye);
        let (has_followed, membership) = (self.begun != AttemptId::default(), &self.cx.job.membership);
        let situation = Situation {
            own_reason: self.own_keep_reason(),
            is_alone: self.cx.since(self.last_heard) > LINGER_ALONE || !has_followed,
            is_among_last_members: has_followed && (membership.is_empty() || membership.host(self.cx.id()).is_some()),
        };
        if let Some(why) = self.departure.take_warning(self.cx.now, situation) {
            let warning = format!("staying for the job's data. If this host is killed first, keep this disk: {why}");
            self.cx.out.push_back(Action::Warn(warning));
        }
        if !self.is_writing_reserve() {
            self.cx.out.extend(self.departure.poll(self.cx.now, situation).map(Action::Exit));
        }
    }

    /// Why the disk must be kept unless a leader says otherwise.
    fn own_keep_reason(&self) -> Option<KeepReason> {
        let commit = self.witness.newest()?;
        if commit.store.is_some() && self.keep_mark.is_set() {
            return Some(KeepReason::LastCopy);
        }
        if commit.store.is_some() {
            let job = &self.cx.job;
            let has_ended = job.has_ended() || job.is_over() || self.finished_by == Some(job.last_agreed);
            // Only a leader knows whether the store has got the state and the kept steps from before a move.
            let inherited = commit.kept.iter().filter(|kept| kept.owner.generation != commit.id.generation);
            let mut holders = inherited.flat_map(|kept| kept.replicas.iter().flatten());
            let has_inherited = holders.any(|host| host.disk == self.cx.id().disk);
            let is_state_unchecked = commit.snapshot.is_some() && (has_ended || commit.has_inherited_pieces());
            let is_unchecked = has_inherited || is_state_unchecked;
            return self.unsaved_end().or(is_unchecked.then_some(KeepReason::StoreUnchecked));
        }
        let has_a_piece =
            commit.needed_replicas().chain(commit.kept.replicas()).flatten().any(|host| host.disk == self.cx.id().disk);
        (has_a_piece || self.has_reserve()).then_some(KeepReason::LastCopy)
    }

    fn unsaved_end(&self) -> Option<KeepReason> {
        let job = &self.cx.job;
        let is_unsaved = !self.leaving && job.has_ended() && job.unsaved_end(&self.cx.committed).is_some();
        is_unsaved.then_some(KeepReason::EndUnsaved(job.agreed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEEP: Exit = Exit::KeepDisk { why: KeepReason::LastCopy, is_failure: false };

    #[derive(Clone, Copy)]
    enum Told {
        Nothing,
        Needed { is_moving: bool },
        Dismissed(Option<KeepReason>),
    }

    /// When and how a host exits that is ready at second 0. `told` gives what a leader says in each second.
    fn exit(has_notice: bool, situation: Situation, told: impl Fn(u64) -> Told) -> (u64, Exit) {
        let mut departure = Departure { notice: has_notice.then_some(Time::ZERO), ..Departure::default() };
        departure.handle_ready(Time::ZERO);
        let exit = (0..1_000).find_map(|second| {
            let (now, mut exit) = (ms(second * 1_000), None);
            match told(second) {
                Told::Nothing => {}
                Told::Needed { is_moving } => departure.handle_needed(now, KeepReason::LastCopy, is_moving),
                Told::Dismissed(keep) => exit = departure.handle_dismissed(now, keep),
            }
            Some((second, exit.or(departure.poll(now, situation))?))
        });
        exit.expect("it stays for ever")
    }

    #[test]
    fn a_host_with_a_last_copy_stays_for_twenty_seconds_after_its_notice() {
        let dismissed = |has_notice, keep| exit(has_notice, Situation::default(), |_| Told::Dismissed(keep));
        assert_eq!(dismissed(true, Some(KeepReason::LastCopy)), (20, KEEP));
        assert_eq!(dismissed(false, Some(KeepReason::LastCopy)), (0, KEEP));
        assert_eq!(dismissed(true, None), (0, Exit::Done));
    }

    #[test]
    fn a_host_is_held_while_a_copy_moves_and_never_for_ever() {
        let moves_until = |end| exit(false, Situation::default(), |second| Told::Needed { is_moving: second <= end });
        assert_eq!([0, 300, 1_000].map(moves_until), [(40, KEEP), (340, KEEP), (600, KEEP)]);
    }

    #[test]
    fn a_host_that_hears_no_leader_stays_according_to_what_it_may_have() {
        let alone = |has_notice, has_a_piece: bool, is_among_last_members| {
            let own_reason = has_a_piece.then_some(KeepReason::LastCopy);
            exit(has_notice, Situation { own_reason, is_alone: true, is_among_last_members }, |_| Told::Nothing)
        };
        assert_eq!(alone(true, true, true), (40, KEEP));
        assert_eq!(alone(true, true, false), (20, KEEP));
        assert_eq!(alone(false, true, true), (13, KEEP));
        assert_eq!(alone(true, false, true), (0, Exit::Done));
    }
}
