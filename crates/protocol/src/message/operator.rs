//! An operator's commands, and the answers to them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Step;
use crate::commit::CommitRecord;
use crate::demand::Demand;
use crate::loss::Forecast;
use crate::membership::HostInfo;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    Status,
    /// Where the newest snapshot is, for `instep export`.
    Snapshot,
    /// Begins or renews an export's hold. Answered with [`Answer::Done`].
    Hold(crate::piece::ExportHold),
    Resize {
        min_workers: Option<u32>,
        max_workers: Option<u32>,
    },
    /// A worker, or a host by name or id.
    Evict(String),
    Stop,
    /// The traces of some steps from this one on.
    Timeline(Step),
    /// The lines of a coordinator's log of the scalars that follow the line of this step and epoch.
    ScalarLog(crate::JobId, Step, crate::Epoch),
    /// Makes a demand again, unless it is met. The leader that took it may be gone.
    Insist(Demand),
    /// The client repeats this until it is answered with [`Answer::Done`] or [`Answer::Refused`].
    Decide(Decision),
    /// Whether a stopped job has its final snapshot. Answered with [`Answer::Waiting`] or with [`Answer::Done`], whose text
    /// is empty or says why no snapshot is coming.
    FinalSnapshot,
    Resume,
    /// A version of the program.
    Require(String),
    /// Keeps the next step. The client repeats this with the step of each [`Answer::Keeping`], until [`Answer::Kept`].
    Keep(Option<Step>),
}

/// An operator's decision about the job's data. It lapses a few seconds after the client last repeated it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision {
    /// Drawn at random by the client, so that a repetition is not taken for a second decision.
    pub id: u64,
    pub kind: DecisionKind,
    /// Committed steps may be given up.
    pub accept_data_loss: bool,
    /// The leader only says what would be given up if that were accepted.
    pub is_dry_run: bool,
    /// The most that may be given up: what the operator's last dry run printed, or else what this command was first
    /// [announced](Answer::Announced). Nothing is given up without it.
    pub bound: Option<Forecast>,
    /// A fleet's job may be created without a store.
    pub allows_no_store: bool,
    /// An `Init` that is repeated at every start, and succeeds if there is a job.
    pub if_missing: bool,
}

impl Decision {
    /// A command as it is first sent. `Recover` is a dry run unless it accepts a loss.
    pub fn new(id: u64, kind: DecisionKind, accept_data_loss: bool) -> Self {
        let is_dry_run = kind == DecisionKind::Recover && !accept_data_loss;
        Self { id, kind, accept_data_loss, is_dry_run, bound: None, allows_no_store: false, if_missing: false }
    }

    /// The answer to an `Init` that finds a job which it has not created.
    pub fn answer_for_existing(&self, job: crate::JobId) -> Answer {
        if self.if_missing {
            Answer::Done(format!("job {job} exists already"))
        } else {
            Answer::Refused(format!("there is a job already, {job}"))
        }
    }

    /// Takes the bound for the job of an `announced` loss, unless it has one. `dry_run` is what the operator's machine
    /// has kept.
    pub fn bind(&mut self, announced: &Forecast, dry_run: Option<Forecast>) {
        let earlier = self.bound.take().into_iter().chain(dry_run).find(|it| it.job == announced.job);
        self.bound = earlier.or_else(|| Some(announced.clone()));
    }

    /// Whether it gives up a store that is of no use, or asks what that would cost.
    pub fn may_give_up_store(&self) -> bool {
        matches!(self.kind, DecisionKind::Store(_)) && (self.accept_data_loss || self.is_dry_run)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DecisionKind {
    /// Create the job, with the decision's id as its own.
    Init,
    /// Go on from the newest step that can be rebuilt from what is there.
    Recover,
    /// Move the job to the store with this URL, or to none.
    Store(Option<String>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<crate::status::Status>),
    Snapshot {
        /// The newest that is committed. It names a snapshot.
        record: Arc<CommitRecord>,
        hosts: Vec<HostInfo>,
        store: Option<String>,
        /// The job's last step, if it has ended.
        ended_at: Option<crate::Step>,
    },
    /// The demand is in the ledger.
    Met(Demand),
    Refused(String),
    /// Ask the leader, if there is one.
    NotLeader(Option<String>),
    Timeline(crate::trace::Timeline),
    /// Whole lines. There may be more.
    ScalarLog(String),
    /// The demand is only in a leader's memory so far.
    Pending(Demand),
    /// The decision is carried out, with this outcome.
    Done(String),
    /// The decision is carried out, but some data has stayed behind, so the command must not report success.
    Incomplete(String),
    /// The decision is under way, and waits for this.
    Waiting(String),
    /// The decision would give this up, and waits to be repeated with a [`Decision::bound`].
    Announced(String, Forecast),
    /// The dry run has ended, with this outcome.
    Forecast(String, Forecast),
    /// This step is to be kept.
    Keeping(Step),
    /// It can be exported.
    Kept(Step),
}
