//! Putting lost or damaged slices of the last snapshot back in the store, from the hosts' memory or disks.
//!
//! The usual repair is a new snapshot. Workers whose loops have ended can save none, since the program may have changed
//! the state, for instance by loading its best weights. But some hosts have kept each slice, and the
//! commit record has its checksum. So it is written again under its own name, and counts once the scrub has listed it.
//! A part of the log is put back in the same way, for a job that has ended without a snapshot of its last step.
//! Members that wait for a commit can save none either, which matters if their step [has come with a move](is_awaited).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::members;
use crate::coordinator::shared::store_health::Fault;
use crate::membership::HostInfo;
use crate::message::{CopiedPiece, CopyError, CopyId, CopyOrder, Sink, ToHost};
use crate::piece::{Location, ObjectName, is_on_disk};
use crate::{HostId, Time};

/// The pause before a slice is tried again.
const AFTER_FAILURE: Duration = ms(1_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Ordered(CopyId),
    Written,
    /// The listing that is in progress began after the write.
    Listing,
    Failed(Time),
}

#[derive(Clone, Debug)]
struct Upload {
    writer: HostId,
    sources: Vec<HostId>,
    stage: Stage,
}

/// Whether every member waits for the commit of a step that may have been agreed before the job moved to its store.
/// No leader closes the old place with such a step, but one on another ledger may have agreed it, and even committed it.
pub fn is_awaited(cx: &Context) -> bool {
    let commit = &cx.job.commit;
    let has_moved = commit.store.is_some() && commit.last_loss < commit.id.generation;
    let mut carried = cx.job.pending.iter().take_while(|it| Some(it.step) <= commit.lineage.current().kept);
    has_moved && carried.any(|step| !step.finishes.advance) && commit.has_inherited_pieces()
}

/// The slices that are being put back.
#[derive(Clone, Debug, Default)]
pub struct Restoring {
    uploads: BTreeMap<ObjectName, Upload>,
    /// The objects that this term has put back.
    restored: BTreeSet<ObjectName>,
    /// Those that no host could give at the last try, or that give errors although they were put back.
    hopeless: BTreeSet<ObjectName>,
    /// Names this term's orders.
    id: Option<u64>,
}

impl Restoring {
    /// Orders the uploads that are due. `is_replacing` says that a new snapshot is being saved.
    pub fn advance(&mut self, cx: &mut Context, is_replacing: bool) {
        self.uploads.retain(|object, upload| {
            let has_lost_writer =
                matches!(upload.stage, Stage::Ordered(_)) && !cx.fleet.is_heard(cx.now, upload.writer);
            cx.store_health.fault_of(*object).is_some() && !has_lost_writer
        });
        self.hopeless.retain(|object| cx.store_health.fault_of(*object).is_some());
        if !cx.store_health.has_faults() || !(is_awaited(cx) || (!is_replacing && have_loops_ended(cx))) {
            return;
        }
        for (object, pieces) in damaged_objects(cx) {
            let is_due = match self.uploads.get(&object).map(|upload| upload.stage) {
                None => true,
                Some(Stage::Failed(at)) => cx.since(at) >= AFTER_FAILURE,
                Some(_) => false,
            };
            if self.was_restored_in_vain(cx, object) {
                self.hopeless.insert(object);
            } else if is_due {
                self.order(cx, object, &pieces);
            }
        }
    }

    /// A host that has the slice is asked first. If it can't write to the store, any other fetches the slice from it.
    fn order(&mut self, cx: &mut Context, object: ObjectName, pieces: &[Location]) {
        let Some(first) = pieces.first() else { return };
        let is_retry = self.uploads.contains_key(&object);
        let has_slice = |host: HostId| is_on_disk(&first.replicas, host.disk);
        let heard = || cx.fleet.heard(cx.now);
        let sources: Vec<HostInfo> = heard().map(Peer::info).filter(|host| has_slice(host.id)).cloned().collect();
        let writers: Vec<HostId> = heard().filter(|peer| peer.can_write(Sink::Store)).map(|it| it.info().id).collect();
        if sources.is_empty() {
            self.hopeless.insert(object);
        }
        if sources.is_empty() || writers.is_empty() {
            return;
        }
        let writer = match writers.iter().find(|host| has_slice(**host)) {
            Some(holder) if !is_retry => *holder,
            _ => writers[(cx.random() % writers.len() as u64) as usize],
        };
        // Parts of different segments have the same index, but the lower bits of their ids are random.
        let part = object.index ^ object.id as u32;
        let id = CopyId::new(first.key.kind, *self.id.get_or_insert_with(|| cx.random()), part);
        let upload =
            Upload { writer, sources: sources.iter().map(|host| host.id).collect(), stage: Stage::Ordered(id) };
        self.uploads.insert(object, upload);
        let pieces = pieces.iter().map(CopiedPiece::saved_at).collect();
        cx.send(writer, ToHost::Copy(CopyOrder { id, pieces, sources, to_store: Some(object) }));
    }

    /// Whether this is the id of one of its orders.
    pub fn has_ordered(&self, id: CopyId) -> bool {
        self.id == Some(id.of)
    }

    fn was_restored_in_vain(&self, cx: &Context, object: ObjectName) -> bool {
        self.restored.contains(&object) && cx.store_health.fault_of(object) == Some(Fault::Unreadable)
    }

    /// Whether an object gives errors although it was put back, and nothing else is being put back.
    pub fn has_failed(&self, cx: &Context) -> bool {
        self.uploads.is_empty() && self.hopeless.iter().any(|object| self.was_restored_in_vain(cx, *object))
    }

    pub fn may_succeed(&self) -> bool {
        self.hopeless.is_empty()
    }

    pub fn handle_copied(&mut self, now: Time, host: HostId, id: CopyId, error: Option<&CopyError>) {
        for (object, upload) in &mut self.uploads {
            if upload.writer != host || upload.stage != Stage::Ordered(id) {
                continue;
            }
            upload.stage = if error.is_none() { Stage::Written } else { Stage::Failed(now) };
            if let Some(CopyError::Fetch(_)) = error {
                self.hopeless.insert(*object);
            } else {
                self.hopeless.remove(object);
            }
        }
    }

    /// An order or its answer may have been lost with the host's old link.
    pub fn handle_reconnected(&mut self, host: HostId) {
        self.uploads.retain(|_, upload| upload.writer != host || !matches!(upload.stage, Stage::Ordered(_)));
    }

    /// Whether every order is answered, and only a listing is missing.
    pub fn awaits_listing(&self) -> bool {
        let stages = || self.uploads.values().map(|upload| upload.stage);
        stages().any(|stage| stage == Stage::Written) && !stages().any(|stage| matches!(stage, Stage::Ordered(_)))
    }

    pub fn handle_listing_begun(&mut self) {
        for upload in self.uploads.values_mut().filter(|upload| upload.stage == Stage::Written) {
            upload.stage = Stage::Listing;
        }
    }

    /// The listing has ended. Returns whether it has shown a slice to be back.
    pub fn handle_listed(&mut self, cx: &mut Context, is_missing: impl Fn(&ObjectName) -> bool) -> bool {
        let mut restored = 0;
        self.uploads.retain(|object, upload| {
            if upload.stage != Stage::Listing {
                return true;
            }
            if is_missing(object) {
                upload.stage = Stage::Failed(cx.now);
                return true;
            }
            cx.store_health.handle_restored(*object);
            self.restored.insert(*object);
            restored += 1;
            false
        });
        if restored > 0 {
            cx.note(format!("the hosts have put {restored} object(s) of committed steps back in the store"));
        }
        restored > 0
    }

    /// The hosts that should stay until their slices are back.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        self.uploads.values().flat_map(|upload| upload.sources.iter().copied().chain([upload.writer]))
    }
}

/// The pieces of each damaged object, in order. A part of the log includes its steps from before the snapshot.
fn damaged_objects(cx: &Context) -> BTreeMap<ObjectName, Vec<Location>> {
    let slices = cx.committed.snapshot.iter().flat_map(|snapshot| snapshot.locations());
    let log = cx.committed.log_since_snapshot().flat_map(|segment| segment.locations());
    let mut objects = BTreeMap::<_, Vec<_>>::new();
    for piece in slices.chain(log).filter(|piece| cx.store_health.fault_of(piece.object).is_some()) {
        objects.entry(piece.object).or_default().push(piece);
    }
    objects
}

/// Whether programs have left their loops, and no member is there to save a new snapshot.
pub fn have_loops_ended(cx: &Context) -> bool {
    let has_ended = |peer: &Peer| {
        let is_resting = peer.roster.as_ref().is_some_and(|it| !it.resting.is_empty() && it.flushing.is_empty());
        is_resting || peer.goodbye.is_some()
    };
    let is_idle = cx.job.membership.is_empty() || (cx.job.finished && !members::has_member_in_a_loop(cx));
    is_idle && cx.fleet.heard(cx.now).any(has_ended)
}
