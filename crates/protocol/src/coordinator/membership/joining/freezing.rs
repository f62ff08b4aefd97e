//! Frozen states: members copy slices of a step's result into their hosts' memory, for joiners to download.
//!
//! One serves all hosts that were waiting when its step was agreed. Those are passed every later result, so they need no log.
//! Nothing is saved, no step waits for it, and its failure shows nothing about any member.
//!
//! One is also made while the job [stands at a kept step](crate::job_state::JobState::stands_at_kept_step).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::herd::{self, Herd, Tickets};
use crate::coordinator::Context;
use crate::electorate::Electorate;
use crate::local::{Copied, SliceHashes};
use crate::message::{FreezeOrder, FrozenUse, JoinMessage, ToHost};
use crate::saved::{MOST_PARTS, Manifest, slice_count};
use crate::{HostId, Serial};

/// A joiner with a slow link must not keep later ones waiting. Each costs a donor its share of the state in memory.
const MOST_AT_ONCE: usize = 2;
/// A relay passes a slice on only once it has all of it.
const SLICE_BYTES: u64 = 4 << 20;
/// Among so many donors one is often lost, and a second copy of each slice is a quarter of the state at most.
const DONORS_FOR_TWO_COPIES: usize = 8;
/// A worker finishes its copy before its next `apply`, so slices that are missing after so many steps never come.
const COPIED_WITHIN_STEPS: u64 = 3;

#[derive(Clone, Debug, Default)]
pub struct Freezing {
    waiting: BTreeSet<HostId>,
    states: Vec<Frozen>,
    /// A copy has had the wrong hash, perhaps because the loop borrows the state. From then on the loop waits for the copy.
    holds_loop: bool,
}

#[derive(Clone, Debug)]
struct Frozen {
    /// As far as it is known.
    manifest: Manifest,
    slices: Vec<Option<SliceHashes>>,
    /// How many slices each donor has yet to report.
    donors: BTreeMap<HostId, usize>,
    readers: BTreeSet<HostId>,
    is_offered: bool,
}

impl Freezing {
    pub fn handle_use(&mut self, cx: &mut Context, host: HostId, usage: Option<FrozenUse>) {
        for frozen in self.states.iter_mut().filter(|it| usage != Some(FrozenUse::Reading(it.manifest.id))) {
            frozen.readers.remove(&host);
        }
        self.release(cx, |_, frozen| frozen.readers.is_empty());
        match usage {
            Some(FrozenUse::Wanted(_)) => self.waiting.insert(host),
            Some(FrozenUse::Reading(_)) | None => self.waiting.remove(&host),
        };
    }

    pub fn bytes_per_donor(&self, cx: &Context) -> u64 {
        let states = self.states.len() + usize::from(self.is_wanted(cx));
        let donors = cx.job.membership.hosts.len().clamp(1, MOST_PARTS as usize);
        state_bytes(cx).saturating_mul((states * copies(cx, donors)) as u64) / donors as u64
    }

    fn is_wanted(&self, cx: &Context) -> bool {
        let has_donors = || (cx.job.can_step() && cx.job.may_copy_from_members()) || cx.job.stands_at_kept_step();
        !self.waiting.is_empty() && self.states.len() < MOST_AT_ONCE && has_donors()
    }

    pub fn begin_if_wanted(&mut self, cx: &mut Context, has_room: bool) {
        self.holds_loop |= self.states.iter().any(|frozen| frozen.is_refuted(cx));
        self.release(cx, |cx, frozen| frozen.is_refuted(cx));
        self.waiting.retain(|host| cx.fleet.get(*host).is_some());
        if !self.is_wanted(cx) || !has_room {
            return;
        }
        let listeners = BTreeSet::from_iter(cx.job.listeners.iter().map(|host| host.id));
        let needs_none = cx.job.stands_at_kept_step();
        let gets_results =
            |host: &HostId| needs_none || listeners.contains(host) || cx.job.membership.host(*host).is_some();
        let readers = BTreeSet::from_iter(self.waiting.iter().copied().filter(gets_results));
        let donors = if readers.is_empty() { Vec::new() } else { choose_donors(cx) };
        if !donors.is_empty() {
            self.waiting.retain(|host| !readers.contains(host));
            self.states.push(Frozen::begin(cx, donors, readers, self.holds_loop));
        }
    }

    pub fn handle_copied(&mut self, host: HostId, id: u64, copied: Copied) {
        let Some(frozen) = self.states.iter_mut().find(|it| it.manifest.id == id && !it.is_offered) else { return };
        let Some(unreported) = frozen.donors.get_mut(&host) else { return };
        *unreported = unreported.saturating_sub(copied.slices.len());
        (frozen.manifest.bytes, frozen.manifest.model) = (copied.state_bytes, copied.model);
        for hashes in copied.slices {
            if let Some(slice) = frozen.slices.get_mut(hashes.index as usize) {
                slice.get_or_insert(hashes);
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context, tickets: &mut Tickets) {
        for frozen in &mut self.states {
            // A host that has connected anew may have missed the offer, and asks again.
            let uses_one = |host: &HostId| cx.fleet.get(*host)?.roster.as_ref()?.join_requests.frozen;
            frozen.readers.retain(|host| uses_one(host).is_some());
            if !frozen.is_offered && !frozen.is_being_copied(cx) && frozen.offer(cx, tickets).is_none() {
                self.waiting.append(&mut frozen.readers);
            }
        }
        self.release(cx, |_, frozen| frozen.readers.is_empty());
    }

    /// One that has been offered stays until the next step has shown whether it was right.
    fn release(&mut self, cx: &mut Context, is_over: impl Fn(&Context, &Frozen) -> bool) {
        let is_due = |it: &mut Frozen| is_over(cx, it) && !(it.is_offered && it.awaits_next_step(cx));
        for frozen in Vec::from_iter(self.states.extract_if(.., is_due)) {
            for donor in frozen.donors.into_keys() {
                cx.send(donor, ToHost::Join(JoinMessage::Release(frozen.manifest.id)));
            }
        }
    }
}

fn state_bytes(cx: &Context) -> u64 {
    cx.job.commit.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes)
}

/// At a kept step the joiner has dropped another download, so the loss of a donor would cost it both.
fn copies(cx: &Context, donors: usize) -> usize {
    if donors >= DONORS_FOR_TWO_COPIES || (donors > 2 && cx.job.stands_at_kept_step()) { 2 } else { 1 }
}

/// Hosts that stay, with their veterans, or with all members if a saved hash proves the copy.
/// The first is drawn at random, so that a wide fleet shares the work.
fn choose_donors(cx: &mut Context) -> Vec<(HostId, Vec<Serial>)> {
    let random = cx.random() as usize;
    let (job, hosts) = (&cx.job, &cx.job.membership.hosts);
    let stays = |host| cx.fleet.is_heard(cx.now, host) && cx.fleet.get(host).is_some_and(|peer| !peer.is_departing());
    let all = (0..hosts.len()).map(|turn| &hosts[(random % hosts.len() + turn) % hosts.len()]);
    let donors = all.filter(|crew| stays(crew.host.id)).map(|crew| {
        let veterans =
            crew.workers().filter(|worker| job.stands_at_kept_step() || Electorate::of(job).is_veteran(*worker));
        (crew.host.id, Vec::from_iter(veterans.map(|worker| worker.serial)))
    });
    donors.filter(|(_, veterans)| !veterans.is_empty()).take(MOST_PARTS as usize).collect()
}

impl Frozen {
    fn begin(cx: &mut Context, donors: Vec<(HostId, Vec<Serial>)>, readers: BTreeSet<HostId>, hold: bool) -> Self {
        let random = cx.random();
        let (id, step) = (Manifest::new_id(cx.job.commit.id.generation, random), cx.job.agreed);
        let bytes = state_bytes(cx);
        let count = slice_count(bytes, (bytes / SLICE_BYTES).max(donors.len() as u64));
        let copies = copies(cx, donors.len());
        let holders = |part: usize| (0..copies).map(|copy| donors[(part * copies + copy) % donors.len()].0).collect();
        let replicas = Vec::from_iter((0..donors.len().min(count as usize)).map(holders));
        let manifest = Manifest {
            replicas,
            farewell_hashes: Vec::new(),
            epoch_ends: Default::default(),
            ..Manifest::begin(&cx.job, id, step)
        };

        let mut unreported = BTreeMap::new();
        for (host, from) in donors {
            let holds = |index: &u32| manifest.replicas[*index as usize % manifest.replicas.len()].contains(&host);
            let slices = Vec::from_iter((0..count).filter(holds));
            if !slices.is_empty() {
                unreported.insert(host, slices.len());
                cx.send(host, ToHost::Join(JoinMessage::Freeze(FreezeOrder { id, step, count, slices, from, hold })));
            }
        }
        Self { manifest, slices: vec![None; count as usize], donors: unreported, readers, is_offered: false }
    }

    fn is_being_copied(&self, cx: &Context) -> bool {
        let is_awaited =
            |(host, unreported): (&HostId, &usize)| *unreported > 0 && cx.job.membership.host(*host).is_some();
        cx.job.agreed.0 < self.manifest.step.0 + COPIED_WITHIN_STEPS && self.donors.iter().any(is_awaited)
    }

    /// `None` if a slice is missing.
    fn offer(&mut self, cx: &mut Context, tickets: &mut Tickets) -> Option<()> {
        let slices: Vec<SliceHashes> = self.slices.iter().copied().collect::<Option<_>>()?;
        self.manifest.hashes = slices.iter().map(|slice| slice.checksum).collect();
        self.manifest.state_hash = slices.iter().map(|slice| slice.blocks).fold(0, u64::wrapping_add);
        self.is_offered = true;
        let (manifest, mut herd) = (Arc::new(self.manifest.clone()), Herd::default());
        let roots = herd::roots(cx, &manifest);
        for &reader in &self.readers {
            let relays = herd.add(cx, tickets, reader, roots);
            cx.send(reader, ToHost::Join(JoinMessage::Offer(manifest.clone(), relays)));
        }
        Some(())
    }

    fn awaits_next_step(&self, cx: &Context) -> bool {
        cx.job.agreed == self.manifest.step && cx.job.can_step() && !cx.job.finished && !cx.job.stands_at_kept_step()
    }

    fn is_refuted(&self, cx: &Context) -> bool {
        self.is_offered && cx.job.hash_after(self.manifest.step).is_some_and(|hash| hash != self.manifest.state_hash)
    }
}
