//! Changing the job's store, for `instep store`: stop, copy, and close the source with a record.
//!
//! The leader agrees no further step. Once the table's condition holds, it writes a closing record that names the new
//! store and commits nothing, and then begins a term under that store. So whoever later reads the old one learns that
//! the job has left. Until then nothing has changed for the hosts, and an interrupted command leaves nothing to undo.
//!
//! | from | to | the closing record waits until |
//! | --- | --- | --- |
//! | a store | a store | the leader has copied every object that the newest record needs, and has then found no other job in the new store |
//! | a store that lacks objects, and is not soon mended | a store | the same for those that it has, and the next row's condition too |
//! | a store | none | the hosts have copied those objects to their disks, with as many copies as a job without a store needs, on hosts that have not said goodbye |
//! | none | a store | nothing more: the disks keep what they have |
//!
//! In the second and third rows, every host must also have acknowledged that it is to keep its disk, since the leader may be
//! lost before it can tell them of that record.
//!
//! In the last three rows the new term commits no step until the members have saved a snapshot in the new place. That is
//! the ordinary repair, as after a lost store. A store that is itself lost is left by recovery, not here.

use std::time::Duration;

use super::copy::{DiskCopier, ObjectCopier};
use super::gathering::Gathering;
use super::scan::StoreScan;
use crate::Step;
use crate::clock::ms;
use crate::commit::{CommitRecord, CommitUpdate, StoreChange, store_name};
use crate::coordinator::durability::replication::handover;
use crate::coordinator::shared::fleet::{Peer, VANISHED};
use crate::coordinator::shared::members;
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::{Action, Context, StoreRequest};
use crate::loss::Forecast;
use crate::message::{Answer, Decision, DecisionKind, ToHost};

/// How long agreed steps get to be committed in the old place. The operator may be leaving it because they can't be.
const DRAINING: Duration = ms(5_000);

#[derive(Clone, Debug)]
enum Stage {
    /// The new store is tested, and must hold no other job. Steps go on.
    Testing(StoreScan),
    Gathering(Gathering),
    /// Steps go on while those that were kept at first are copied. Later ones wait for the next stage, so that this ends.
    CopyingKeptToStore(ObjectCopier),
    CopyingKeptToDisks {
        up_to: Step,
    },
    CopyingToStore {
        copier: ObjectCopier,
        /// A second test, begun once the store has our objects. Of two jobs that copy at once, one at least sees the other.
        retest: Option<Box<StoreScan>>,
        /// The old store lacks objects, and has not been mended. So the hosts' disks carry the job over.
        through_disks: Option<Box<DiskCopier>>,
    },
    CopyingToDisks(DiskCopier),
    NothingToCopy,
    /// The closing record is on its way, and the change can't be called off any more.
    Closing,
}

impl Stage {
    fn copying_to_disks(cx: &Context) -> Self {
        match cx.job.commit.kept.iter().next() {
            Some(_) => Self::CopyingKeptToDisks { up_to: cx.job.commit.step },
            None => Self::CopyingToDisks(DiskCopier::default()),
        }
    }

    fn copying_to_store(cx: &mut Context, mut copier: ObjectCopier) -> Self {
        copier.copy_kept_steps(cx);
        if copier.is_queue_empty() {
            Self::CopyingToStore { copier, retest: None, through_disks: None }
        } else {
            Self::CopyingKeptToStore(copier)
        }
    }
}

/// A change of the store that an operator has asked for.
#[derive(Clone, Debug)]
pub struct PendingChange {
    decision: u64,
    /// The new store, with its options.
    pub url: Option<String>,
    stage: Stage,
}

impl PendingChange {
    /// Begins the change that an operator is asking for, if any.
    pub fn begin(cx: &mut Context) -> Option<Self> {
        let Decision { id, kind: DecisionKind::Store(url), is_dry_run: false, .. } = cx.decisions.current()?.clone()
        else {
            return None;
        };
        if url.as_deref().map(store_name) == cx.job.commit.store {
            return None;
        }
        let stage = match &url {
            Some(url) => Stage::Testing(StoreScan::begin(cx, url, true)),
            None if handover::has_ended(cx) => Stage::Gathering(Gathering::default()),
            None => Stage::copying_to_disks(cx),
        };
        Some(Self { decision: id, url, stage })
    }

    pub fn pauses_steps(&self) -> bool {
        !matches!(
            self.stage,
            Stage::Testing(_) | Stage::Gathering(_) | Stage::CopyingKeptToStore(_) | Stage::CopyingKeptToDisks { .. }
        )
    }

    /// Whether workers wait for it: for their next step, or to be let go after the job's end.
    pub fn holds_workers(&self) -> bool {
        self.pauses_steps() || matches!(self.stage, Stage::Gathering(_))
    }

    /// Whether it can't be called off any more.
    pub fn is_closing(&self) -> bool {
        matches!(self.stage, Stage::Closing)
    }

    /// Whether the job may have left its store for none already, so that no host may count on that store.
    pub fn is_closing_for_no_store(&self) -> bool {
        self.url.is_none() && self.is_closing()
    }

    /// Whether the hosts' disks are to carry the job over.
    fn needs_disks(&self) -> bool {
        matches!(self.stage, Stage::CopyingToDisks(_) | Stage::CopyingToStore { through_disks: Some(_), .. })
    }

    /// A host that may have a copy which the closing record counts on, and that would not ask for its disk.
    fn unwarned_host<'a>(&self, cx: &'a Context) -> Option<&'a Peer> {
        let may_count =
            |peer: &&Peer| peer.roster.is_some() && peer.goodbye.is_none() && cx.since(peer.heard) < VANISHED;
        let mut hosts = cx.fleet.iter().filter(may_count);
        self.needs_disks().then(|| hosts.find(|peer| peer.beat.keeps_disk_for != Some(self.decision)))?
    }

    /// Tells the hosts whether they are to keep their disks for a `change`, until their heartbeats show that they know.
    pub fn warn_hosts(change: Option<&Self>, cx: &mut Context) {
        if change.is_some_and(Self::is_closing) {
            return;
        }
        let decision = change.filter(|it| it.needs_disks()).map(|it| it.decision);
        let untold = cx.fleet.heard(cx.now).filter(|peer| peer.beat.keeps_disk_for != decision);
        let hosts = Vec::from_iter(untold.map(|peer| peer.info().id));
        if !hosts.is_empty() {
            cx.out.push_back(Action::Send(hosts, ToHost::KeepDiskFor(decision)));
        }
    }

    /// What it is waiting for.
    pub fn describe(&self, cx: &Context) -> String {
        match &self.stage {
            Stage::Testing(_) => "the new store, to be tested".into(),
            Stage::Gathering(_) => Gathering::describe(cx),
            Stage::CopyingKeptToStore(_) | Stage::CopyingKeptToDisks { .. } => "the kept steps, to be copied".into(),
            Stage::CopyingToStore { copier, through_disks, .. } if is_copied(cx, copier, through_disks) => {
                "the new store, to be tested again".into()
            }
            Stage::CopyingToStore { through_disks: Some(copier), .. } => copier.describe(cx),
            Stage::CopyingToStore { copier, .. } => copier.describe(cx),
            Stage::CopyingToDisks(copier) if copier.is_complete_on_staying_hosts(cx) => match self.unwarned_host(cx) {
                Some(peer) => format!("{}, to acknowledge that its disk must be kept", peer.info().name),
                None => "the last steps, to be saved on the disks".into(),
            },
            Stage::CopyingToDisks(copier) => copier.describe(cx),
            Stage::NothingToCopy | Stage::Closing if cx.committed.store.is_none() => {
                "the last hosts, to save the record that changes the store".into()
            }
            Stage::NothingToCopy | Stage::Closing => "the closing record, to change the store".into(),
        }
    }

    /// An answer from the new store.
    pub fn handle_store(&mut self, cx: &mut Context, answered: Answered) {
        match &mut self.stage {
            Stage::Testing(scan) => scan.handle(cx, answered),
            Stage::CopyingToStore { copier, .. } if matches!(answered.request, StoreRequest::CopyObject { .. }) => {
                copier.handle_store(cx, answered);
                copier.advance(cx);
            }
            Stage::CopyingKeptToStore(copier) => {
                copier.handle_store(cx, answered);
                copier.copy_kept_steps(cx);
            }
            Stage::CopyingToStore { retest: Some(scan), .. } => scan.handle(cx, answered),
            _ => {}
        }
    }

    pub fn disk_copier(&mut self) -> Option<&mut DiskCopier> {
        match &mut self.stage {
            Stage::CopyingToDisks(copier) => Some(copier),
            Stage::CopyingToStore { through_disks, .. } => through_disks.as_deref_mut(),
            _ => None,
        }
    }

    /// Returns the change for as long as it goes on. `oldest_uncopied` is a kept step that the disks have yet to get.
    pub fn advance(mut self, cx: &mut Context, oldest_uncopied: Option<Step>) -> Option<Self> {
        let is_wanted = cx.decisions.current().is_some_and(|decision| decision.id == self.decision);
        match &mut self.stage {
            Stage::Closing => {}
            _ if !is_wanted => {
                self.url.iter().for_each(|url| cx.store_calls.abandon_store(url));
                return None;
            }
            Stage::Testing(scan) => match (judge(cx, scan), cx.config.store.clone()) {
                (None, _) => {}
                (Some(Ok(())), Some(from)) => {
                    let mut copier = ObjectCopier::new(from, scan.url.clone());
                    copier.queue_kept_steps(cx);
                    self.stage = Stage::copying_to_store(cx, copier);
                }
                (Some(Ok(())), None) => self.stage = Stage::NothingToCopy,
                (Some(Err(why)), _) => {
                    cx.decisions.conclude(self.decision, Answer::Refused(why));
                    return None;
                }
            },
            Stage::Gathering(gathering) => match gathering.poll(cx) {
                None => {}
                Some(Ok(())) => self.stage = Stage::copying_to_disks(cx),
                Some(Err(why)) => {
                    cx.decisions.conclude(self.decision, Answer::Refused(why));
                    return None;
                }
            },
            Stage::CopyingKeptToStore(copier) => self.stage = Stage::copying_to_store(cx, std::mem::take(copier)),
            Stage::CopyingKeptToDisks { .. } | Stage::CopyingToDisks(_) if has_ended_without_workers(cx) => {
                self.stage = Stage::Gathering(Gathering::default());
            }
            Stage::CopyingKeptToDisks { up_to } if oldest_uncopied.is_some_and(|step| step <= *up_to) => {}
            Stage::CopyingKeptToDisks { .. } => self.stage = Stage::CopyingToDisks(DiskCopier::default()),
            Stage::CopyingToStore { copier, retest, through_disks } => {
                if let Some(Err(why)) = retest.as_ref().and_then(|scan| judge(cx, scan)) {
                    cx.decisions.conclude(self.decision, Answer::Refused(why));
                    self.url.iter().for_each(|url| cx.store_calls.abandon_store(url));
                    return None;
                }
                copier.advance(cx);
                if copier.is_stuck(cx) {
                    through_disks.get_or_insert_default().advance(cx);
                } else {
                    *through_disks = None;
                }
                if retest.is_none() && is_copied(cx, copier, through_disks) {
                    *retest = self.url.as_deref().map(|url| Box::new(StoreScan::begin(cx, url, true)));
                }
            }
            Stage::CopyingToDisks(copier) => copier.advance(cx),
            Stage::NothingToCopy => {}
        }
        Some(self)
    }

    /// The closing record, if it may follow the newest record.
    pub fn closing_update(&self, cx: &Context) -> Option<CommitUpdate> {
        let has_everything = match &self.stage {
            Stage::Testing(_)
            | Stage::Gathering(_)
            | Stage::CopyingKeptToStore(_)
            | Stage::CopyingKeptToDisks { .. }
            | Stage::Closing => false,
            Stage::CopyingToStore { copier, retest, through_disks } => {
                is_copied(cx, copier, through_disks)
                    && retest.as_ref().is_some_and(|scan| judge(cx, scan) == Some(Ok(())))
            }
            Stage::CopyingToDisks(copier) => copier.is_complete_on_staying_hosts(cx),
            Stage::NothingToCopy => true,
        };
        // The next term saves the steps that are left. It would commit one that members wait for without looking at the
        // new place, since the old one was found sound before the step was agreed.
        let (pending, lag) = (&cx.job.pending, cx.ages.commit_lag());
        let is_drained = pending.is_empty() || (lag >= DRAINING && !pending.iter().any(|step| step.finishes.commit));
        let is_settled = is_drained && cx.committed.id == cx.job.commit.id;
        let store = StoreChange::Move(self.url.as_deref().map(store_name));
        (has_everything && is_settled && self.unwarned_host(cx).is_none())
            .then(|| CommitUpdate { store, ..CommitUpdate::default() })
    }

    /// Once a job has left its store for none, nothing could bring back the kept steps that are `uncopied`. So the `closing`
    /// record gives them up if the operator has accepted their loss, and otherwise the change is refused.
    pub fn leave_behind(&self, cx: &mut Context, closing: CommitUpdate, uncopied: Vec<Step>) -> Option<CommitUpdate> {
        let decision = cx.decisions.current().filter(|it| it.id == self.decision)?;
        if uncopied.is_empty() {
            return Some(closing);
        }
        let bound = decision.bound.as_ref().filter(|bound| bound.job == cx.committed.job);
        let Some(how) = how_to_give_up(cx, decision.accept_data_loss, bound, &uncopied) else {
            if bound.is_some() {
                return Some(CommitUpdate { missed_steps: uncopied, ..closing });
            }
            // The operator's machine may remember a dry run that the ledger has lost.
            let forecast = Forecast::of_kept_steps(&cx.committed, &uncopied);
            let text = format!("The job's newest state has been copied.{}", forecast.loss.describe_kept_steps());
            cx.decisions.announce(self.decision, text, forecast);
            return None;
        };
        let steps = Vec::from_iter(uncopied.iter().map(ToString::to_string)).join(", ");
        let why = format!(
            "neither the store nor a running host has all of the kept step {steps}, so the job stays in its store\n\
             hint: start the stopped hosts that may have it. To give it up, {how}"
        );
        cx.decisions.conclude(self.decision, Answer::Refused(why));
        None
    }

    pub fn handle_closing(&mut self) {
        self.stage = Stage::Closing;
    }
}

/// What the operator has yet to do to give up these kept steps. `None` if their loss is accepted.
pub fn how_to_give_up(cx: &Context, has_flag: bool, bound: Option<&Forecast>, steps: &[Step]) -> Option<&'static str> {
    if bound.into_iter().chain(&cx.job.forecast).any(|printed| printed.omits_any(cx.job.commit.job, steps)) {
        Some(
            "run the command with --dry-run and then with --accept-data-loss, since this is more than was printed before",
        )
    } else {
        (!has_flag).then_some("add --accept-data-loss")
    }
}

/// Whether the job's end has overtaken a move to no store, and has left no worker to save a snapshot on the disks.
fn has_ended_without_workers(cx: &Context) -> bool {
    let has_workers = !cx.job.membership.is_empty() || members::awaits_last_snapshot(cx);
    handover::has_ended(cx) && cx.job.commit.snapshot.is_some() && !has_workers
}

fn is_copied(cx: &Context, copier: &ObjectCopier, through_disks: &Option<Box<DiskCopier>>) -> bool {
    copier.is_complete(cx) || through_disks.as_ref().is_some_and(|disks| disks.is_complete(cx))
}

/// Whether the job may move to the store, once that is known. It may go back to one that it has left.
fn judge(cx: &Context, scan: &StoreScan) -> Option<Result<(), String>> {
    if let Some(why) = scan.why_unsuitable() {
        return Some(Err(why.into()));
    }
    let (listing, ours) = (scan.result()?, &cx.job.commit);
    let name = store_name(&scan.url);
    Some(match listing.record.as_ref().filter(|record| record.job == ours.job) {
        Some(record) if is_left(record, ours) => {
            let is_accepted = cx.decisions.current().is_some_and(|decision| decision.accept_data_loss);
            if record.is_closing || ours.given_up_stores.contains(&name) || is_accepted {
                return Some(Ok(()));
            }
            Err(format!(
                "the store {name} has records of this job, and the job has given up no store of that name, so nothing was \
                 moved. Another run may still need them\nhint: choose an empty place, or add --accept-data-loss to take it over"
            ))
        }
        Some(record) if record.id.generation < ours.id.generation => Err(format!(
            "the store {name} has records of this job that another run of it may still need, so nothing was moved\n\
             hint: choose an empty place"
        )),
        Some(_) => Err(format!(
            "the store {name} has this job's present records, so nothing was moved. It is the job's store under another \
             name, or a copy of it\nhint: choose an empty place"
        )),
        None if listing.highest.is_none() => scan.describe_foreign_data(ours.job).map_or(Ok(()), Err),
        None => Err(format!("the store {name} holds another job")),
    })
}

/// Whether the job may have left the store whose newest record is `stored`. A lower generation alone doesn't show that, since a
/// job that was started from a copy of a store has the same id as the original.
///
/// | that record | the store is left if |
/// | --- | --- |
/// | is a closing record | it is older than ours |
/// | is any other | an operator has since accepted a loss, which giving up a store takes, and we have all of its steps |
fn is_left(stored: &CommitRecord, ours: &CommitRecord) -> bool {
    if stored.is_closing {
        return stored.id < ours.id;
    }
    stored.id.generation < ours.last_loss && ours.contains(stored, stored.state())
}
