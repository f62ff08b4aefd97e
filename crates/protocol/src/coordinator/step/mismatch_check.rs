//! When to ask members what they have done, and when to pronounce a mismatch.
//!
//! The leader hears only what is ready on whole hosts. That is enough until someone is kept waiting; only then, and
//! only then can anyone be given an error, does it ask for each member's conduct.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::catalogue::Catalogue;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::message::{Cadence, ToHost};
use crate::mismatch::{Case, Conduct, Kind, Mismatch, Posture};
use crate::{HostId, Time};

/// How long members may wait before they are asked. Ordinary stragglers arrive sooner.
const FIRST_ASK: Duration = ms(250);
/// Once a mismatch is proved, how long late members have to show their hand, so that the blame is right.
const CONFLICT_GRACE: Duration = ms(300);
const ABSENCE_GRACE: Duration = ms(2_000);
/// The same while the late members could still change who is named. Being named usually ends a worker's process.
const UNSETTLED_GRACE: Duration = ms(2_000);

#[derive(Clone, Debug, Default)]
pub struct Inquest {
    ask_at: Option<Time>,
    /// `Some` while a question is out.
    testimony: Option<BTreeMap<HostId, Vec<Conduct>>>,
    proved: Option<Time>,
    pub mismatch: Option<Mismatch>,
}

impl Inquest {
    /// Something is known to be wrong.
    pub fn hurry(&mut self, now: Time) {
        if self.proved.is_none() {
            self.ask_at = Some(now);
        }
    }

    /// `blocked`: some member waits, and the attempt is not sealed.
    pub fn handle_tick(&mut self, cx: &mut Context, blocked: bool) {
        if self.testimony.is_some() || self.mismatch.is_some() {
            return;
        }
        let wait = FIRST_ASK + Cadence::of(cx.record.membership.crews.len()).batching;
        match self.ask_at {
            Some(at) if at <= cx.now => {
                self.ask_at = None;
                if blocked {
                    self.testimony = Some(BTreeMap::new());
                    cx.send_to_members(ToHost::Inquire(cx.record.attempt));
                }
            }
            None if blocked => self.ask_at = Some(cx.now + wait),
            _ => {}
        }
    }

    pub fn handle_testimony(&mut self, cx: &mut Context, catalogue: &Catalogue, host: HostId, conduct: Vec<Conduct>) {
        let expected = cx.record.membership.crew(host).map(|crew| crew.members.len());
        let Some(testimony) = self.testimony.as_mut().filter(|_| expected == Some(conduct.len())) else { return };
        let mut unknown: Vec<_> = conduct.iter().flat_map(|member| &member.submitted).copied().collect();
        unknown.retain(|key| catalogue.get(*key).is_none());
        unknown.sort_unstable();
        unknown.dedup();
        if !unknown.is_empty() {
            cx.send(host, ToHost::Describe(unknown));
        }
        testimony.insert(host, conduct);
        self.deliberate(cx, catalogue);
    }

    /// Judges, once all testimony and all signatures are in.
    pub fn deliberate(&mut self, cx: &Context, catalogue: &Catalogue) {
        let membership = &cx.record.membership;
        let Some(testimony) = self.testimony.as_ref().filter(|all| all.len() == membership.crews.len()) else { return };
        let conduct: Vec<&Conduct> = membership.crews.iter().flat_map(|crew| &testimony[&crew.host.id]).collect();
        let step = cx.record.agreed.next();
        let Some(case) = Case::new(step, membership, &cx.record.newcomers, &conduct, catalogue) else { return };
        self.ask_at = None;
        if let Some(mismatch) = case.judge() {
            let computing = conduct.iter().any(|member| member.posture == Posture::Computing);
            let (complete, grace) = match mismatch.kind {
                Kind::Shape | Kind::DType | Kind::Op | Kind::Twice => (mismatch.covers(conduct.len()), CONFLICT_GRACE),
                Kind::Name | Kind::Missing | Kind::Extra | Kind::Cycle => (false, ABSENCE_GRACE),
                Kind::Overflow | Kind::Results => (true, CONFLICT_GRACE),
            };
            let grace = if case.is_settled(&mismatch) { grace } else { UNSETTLED_GRACE };
            if complete || !computing || cx.since(*self.proved.get_or_insert(cx.now)) >= grace {
                self.mismatch = Some(mismatch);
            }
            self.ask_at = Some(cx.now + ms(50));
        }
        self.testimony = None;
    }
}
