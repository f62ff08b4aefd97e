//! When to ask members what they have done, and when to pronounce a mismatch.
//!
//! The leader hears only what is ready on whole hosts. That is enough until someone is kept waiting; only then, and
//! only then can anyone be given an error, does it ask for each member's submissions.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::catalogue::Catalogue;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::message::{Cadence, ToHost};
use crate::mismatch::{Case, Kind, Mismatch, Submissions, WorkerPhase};
use crate::tensor::Signature;
use crate::{HostId, Time};

/// How long members may wait before they are asked. Ordinary stragglers arrive sooner.
const FIRST_ASK: Duration = ms(250);
/// Every host answers with all of its tensors, and a wide job has later stragglers.
const LATER_PER_HOST: Duration = Duration::from_micros(600);
/// Once a mismatch is proved, how long late members have to show their hand, so that the blame is right.
const CONFLICT_GRACE: Duration = ms(300);
const ABSENCE_GRACE: Duration = ms(2_000);
/// The same while the late members could still change who is named. Being named usually ends a worker's process.
const UNSETTLED_GRACE: Duration = ms(2_000);

#[derive(Clone, Debug, Default)]
pub struct MismatchCheck {
    ask_at: Option<Time>,
    /// `Some` while a question is out.
    reported: Option<BTreeMap<HostId, Vec<Submissions>>>,
    proved: Option<Time>,
    mismatch: Option<Mismatch>,
}

impl MismatchCheck {
    /// Something is known to be wrong.
    pub fn hurry(&mut self, now: Time) {
        if self.proved.is_none() {
            self.ask_at = Some(now);
        }
    }

    /// `blocked`: some member waits, and the attempt is not sealed.
    pub fn handle_tick(&mut self, cx: &mut Context, blocked: bool) {
        if self.reported.is_some() || self.mismatch.is_some() {
            return;
        }
        let hosts = cx.job.membership.hosts.len();
        let wait = FIRST_ASK + Cadence::of(hosts).batching.max(LATER_PER_HOST * hosts as u32);
        match self.ask_at {
            Some(at) if at <= cx.now => {
                self.ask_at = None;
                if blocked {
                    self.reported = Some(BTreeMap::new());
                    cx.send_to_members(ToHost::Inquire(cx.job.attempt));
                }
            }
            None if blocked => self.ask_at = Some(cx.now + wait),
            _ => {}
        }
    }

    pub fn handle_submissions(
        &mut self,
        cx: &mut Context,
        catalogue: &Catalogue,
        host: HostId,
        submissions: Vec<Submissions>,
    ) {
        let expected = cx.job.membership.host(host).map(|crew| crew.members.len());
        let Some(reported) = self.reported.as_mut().filter(|_| expected == Some(submissions.len())) else { return };
        let mut unknown: Vec<_> = submissions.iter().flat_map(|member| &member.submitted).copied().collect();
        unknown.retain(|key| catalogue.get(*key).is_none());
        unknown.sort_unstable();
        unknown.dedup();
        if !unknown.is_empty() {
            cx.send(host, ToHost::Describe(unknown));
        }
        reported.insert(host, submissions);
        self.deliberate(cx, catalogue);
    }

    /// Judges, once all reports and all signatures are in.
    pub fn deliberate(&mut self, cx: &Context, catalogue: &Catalogue) {
        let membership = &cx.job.membership;
        let Some(reported) = self.reported.as_ref().filter(|all| all.len() == membership.hosts.len()) else { return };
        let submissions: Vec<&Submissions> =
            membership.hosts.iter().flat_map(|crew| &reported[&crew.host.id]).collect();
        let Some(case) = Case::new(&cx.job, &submissions, catalogue) else { return };
        self.ask_at = None;
        if let Some(mismatch) = case.judge() {
            let computing = submissions.iter().any(|member| member.phase == WorkerPhase::Computing);
            let (complete, grace) = match mismatch.kind {
                Kind::Shape | Kind::DType | Kind::Op | Kind::Twice => {
                    (mismatch.covers(submissions.len()), CONFLICT_GRACE)
                }
                Kind::Name | Kind::Missing | Kind::Extra | Kind::Cycle => (false, ABSENCE_GRACE),
                Kind::Overflow | Kind::Results | Kind::NonFinite => (true, CONFLICT_GRACE),
            };
            let grace = if case.is_settled(&mismatch) { grace } else { UNSETTLED_GRACE };
            if complete || !computing || cx.since(*self.proved.get_or_insert(cx.now)) >= grace {
                self.mismatch = Some(mismatch);
            }
            self.ask_at = Some(cx.now + ms(50));
        }
        self.reported = None;
    }

    /// A host has found that the sum of this tensor is too large for its type.
    pub fn handle_overflow(&mut self, cx: &Context, tensor: &Signature) {
        self.mismatch.get_or_insert_with(|| Mismatch::overflow(&cx.job, tensor));
    }

    pub fn take_mismatch(&mut self) -> Option<Mismatch> {
        self.mismatch.take()
    }
}
