//! The host's part in a herd. It asks its relays for each piece first, and passes pieces on to its own followers.
//!
//! A follower may be ahead of this host's workers in the log, so a step is also fetched on a follower's behalf. What has been
//! downloaded is kept for a while, for followers that are behind.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Supply;
use crate::clock::ms;
use crate::host::learning::log_copy::LEAST_STEP_BYTES;
use crate::host::{Context, Wanted};
use crate::message::{RelayList, Ticket};
use crate::piece::{PieceKey, PieceKind};
use crate::saved::{AgreedStep, Manifest};
use crate::transfer::{FetchFailure, MOST_LINGERING_BYTES, time_to_linger};
use crate::{Step, Time};

/// What a follower has asked for is kept this long after its last request.
pub const FOLLOWER_STAYS: Duration = ms(2_000);

#[derive(Clone, Debug, Default)]
pub struct Relaying {
    pub list: RelayList,
    is_in_herd: bool,
    stage: Stage,
    requests: u32,
    /// When a follower last asked for each step, and for each snapshot by its id.
    asked_steps: BTreeMap<Step, Time>,
    asked_snapshots: BTreeMap<u64, Time>,
    /// When a worker here last needed the saved snapshot, and the last committed step then.
    last_needed: (Time, Step),
}

/// Where the download of the saved snapshot stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Begun,
    AwaitsRelays,
    HasRelays,
}

impl Relaying {
    /// The saved snapshot is to be downloaded. In a herd, the leader first says from whom.
    pub fn prepare_download(&mut self) {
        self.stage = if self.is_in_herd { Stage::AwaitsRelays } else { Stage::HasRelays };
        (self.list, self.requests) = (RelayList::default(), self.requests.wrapping_add(1));
    }

    pub fn request(&self) -> Option<u32> {
        (self.stage == Stage::AwaitsRelays).then_some(self.requests)
    }

    pub fn is_asked_for(&self, snapshot: u64) -> bool {
        self.asked_snapshots.contains_key(&snapshot)
    }

    /// `is_behind`: a worker here has yet to catch up.
    pub fn end_pass(&mut self, cx: &Context, is_image_needed: bool, is_behind: bool) {
        self.asked_steps.retain(|_, at| cx.since(*at) < FOLLOWER_STAYS);
        self.asked_snapshots.retain(|_, at| cx.since(*at) < FOLLOWER_STAYS);
        if is_image_needed {
            self.last_needed = (cx.now, cx.committed.step);
        } else {
            self.stage = Stage::Begun;
        }
        if !is_image_needed && !is_behind && self.asked_steps.is_empty() {
            self.list = RelayList { ticket: self.list.ticket, ..RelayList::default() };
        }
    }

    /// Whether a saved snapshot that has arrived is kept for followers.
    pub fn keeps_image(&self, cx: &Context, image: &Manifest) -> bool {
        let lingers = self.list.ticket.is_some()
            && cx.committed.snapshot_id() == Some(image.id)
            && cx.since(self.last_needed.0) < time_to_linger(&cx.job);
        lingers || self.is_asked_for(image.id)
    }

    /// The steps that are asked for get half of the followers' memory, and those that linger the other half.
    fn has_room_for(&self, cx: &Context, step: &AgreedStep) -> bool {
        let steps = self.asked_steps.len() as u64 + u64::from(!self.asked_steps.contains_key(&step.step));
        steps.saturating_mul(step.bytes()) <= cx.extra_memory() / 2
    }

    /// Whether a step is kept for followers. `image` is the saved snapshot that the host holds.
    pub fn keeps_step(&self, cx: &Context, image: Option<&Manifest>, step: Step) -> bool {
        let follows = |image: &Manifest| {
            let most = MOST_LINGERING_BYTES.min(cx.extra_memory() / 2)
                / cx.job.step_bytes().unwrap_or(0).max(LEAST_STEP_BYTES);
            image.step < step && step <= self.last_needed.1 && step.0 - image.step.0 <= most
        };
        self.asked_steps.contains_key(&step) || image.is_some_and(|it| self.keeps_image(cx, it) && follows(it))
    }
}

impl Supply {
    pub fn handle_welcome(&mut self, is_in_herd: bool) {
        self.relaying.is_in_herd = is_in_herd;
    }

    pub fn handle_relays(&mut self, cx: &Context, relays: RelayList) {
        if self.relaying.stage == Stage::AwaitsRelays {
            (self.relaying.stage, self.relaying.list) = (Stage::HasRelays, relays);
            self.note_progress(cx.now);
        }
    }

    /// Begins the download of the saved snapshot, if that is due. Without a leader, nobody would name any relays.
    pub(super) fn begin_image_if_due(&mut self, cx: &mut Context) {
        let is_due = match self.relaying.stage {
            Stage::Begun => false,
            Stage::AwaitsRelays => cx.leader.is_none(),
            Stage::HasRelays => true,
        };
        if let Some((manifest, _)) = self.image.clone().filter(|_| is_due) {
            self.relaying.stage = Stage::Begun;
            self.fetch(cx, Wanted::Snapshot(manifest));
        }
    }

    /// Returns whether the piece is here or on its way. After a failure it is not, since the fault may be this host's own.
    pub fn handle_follower(&mut self, cx: &mut Context, ticket: Ticket, key: PieceKey) -> bool {
        // The leader has answered this host first, and that message is about to arrive.
        if self.relaying.stage == Stage::AwaitsRelays {
            return true;
        }
        let is_ahead = self.relaying.list.ticket.is_some_and(|own| own < ticket);
        if key.kind == PieceKind::Slice {
            let is_sound = self.image_failure.as_ref().is_none_or(FetchFailure::is_only_slow);
            let has_image = self.image.as_ref().is_some_and(|(image, _)| image.id == key.origin) && is_sound;
            if !has_image && self.from_members.frozen_id() != Some(key.origin) {
                return self.from_members.may_be_offered(cx, key.step);
            }
            self.relaying.asked_snapshots.insert(key.origin, cx.now);
            return is_ahead;
        }
        let step = cx.committed.logged(key.step).filter(|step| step.attempt.hash == key.origin);
        let Some(step) = step.filter(|_| is_ahead && !self.gaps.contains(&key.step)).cloned() else { return false };
        if !self.relaying.has_room_for(cx, &step) {
            return self.steps.contains_key(&key.step);
        }
        self.relaying.asked_steps.insert(key.step, cx.now);
        self.need_step(cx, step);
        true
    }
}
