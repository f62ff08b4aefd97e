//! What a host reports about the open attempt.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::audit::Audit;
use crate::mismatch::Submissions;
use crate::plan::StepProfile;
use crate::saved::Finishes;
use crate::tensor::{Key, Signature};
use crate::{HostId, Serial};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Report {
    Progress(Progress),
    /// What each member has done, in rank order.
    Submissions(Vec<Submissions>),
    Vote {
        digest: u64,
        /// Members that are not listed have added finite gradients.
        gradients: Vec<(Serial, Gradients)>,
        /// Some sum or mean may not be finite, whether or not a member is to blame.
        has_non_finite: bool,
    },
    Trouble(Trouble),
    Links(LinkReport),
    /// The sum of this tensor is too large for its integer type.
    Overflow(Arc<Signature>),
}

/// Why a member has not added finite gradients to a step. [`crate::tensor::GradientSign`] says which tensors count.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Gradients {
    NonFinite {
        tensor: String,
    },
    Weightless,
    /// They are finite, and so were its last, but the results of that step were not.
    AfterSkip,
}

/// What changed on a host since its last report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    /// Tensors that all its members have submitted.
    pub ready: Vec<Key>,
    /// Tensors that a member waits for.
    pub wanted: Vec<Key>,
    /// It has started this many rounds of the plan, and will start no more. `ready` has all its other tensors.
    pub left_plan: Option<u32>,
    /// Its members contradict each other.
    pub suspect: bool,
    /// All its members have called `commit` with the same tensors.
    pub closed: Option<Closing>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closing {
    pub audit: Audit,
    /// Members that want to leave once this step is committed.
    pub leaving: Vec<Serial>,
    pub finishes: Finishes,
    /// From one host in each attempt.
    pub profile: Option<StepProfile>,
    /// In an additive job, how long each member has worked on the step, in rank order.
    pub work_times: Vec<Duration>,
}

/// How a host's links are doing in the open attempt. It replaces that host's last report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LinkReport {
    /// The peers that owe a chunk and have been silent for too long, or that can't be dialled although they are owed one.
    pub failed: BTreeSet<HostId>,
    pub survey: Option<LinkSurvey>,
}

/// What has come of a ping to each of a host's peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LinkSurvey {
    pub answered: BTreeSet<HostId>,
    pub unanswered: BTreeSet<HostId>,
}

/// Why an attempt can't finish although nobody is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Trouble {
    /// A chunk from this host had to be dropped.
    Peer(HostId),
    /// This member went on with its loop without calling `commit`.
    Abandoned(Serial),
    /// This member called `abort`.
    Aborted(Serial),
}
