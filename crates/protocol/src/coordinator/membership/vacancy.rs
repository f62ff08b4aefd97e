//! The wait for a worker of a proved version, while only workers without a vote could go on. See journal/votes.md.
//!
//! Meanwhile nothing is agreed, and only voters are admitted. The others get the vote by the first row that applies.
//!
//! | case | they get it |
//! | --- | --- |
//! | the job is over, or has no room for a voter | at once |
//! | a host of a proved version is heard, and stays | after [`LONGEST_PAUSE`] |
//! | such a host is silent | after [`RECONNECTING`] |
//! | all such hosts are leaving, or have ended their loops | at once |
//! | none is connected, in the middle of a trial | after [`RECONNECTING`], since they may be cut off or restarting |
//! | none is connected, as when a job is run again with a new version | once the hosts have gathered |

use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::{GONE, Peer};
use crate::coordinator::shared::limits::LONGEST_PAUSE;
use crate::electorate::Electorate;
use crate::membership::Proposal;
use crate::message::{Rest, Roster};
use crate::{Time, WorkerId};

/// How long a host may take to wake, to be started again, or to find a new leader. It may also be gone for good.
const RECONNECTING: Duration = ms(15_000);

#[derive(Clone, Debug, Default)]
pub struct Vacancy {
    since: Option<Time>,
}

impl Vacancy {
    /// Called at every tick at which no other entry is due. `has_gathered`: no more hosts are about to connect.
    pub fn add_end(&mut self, cx: &Context, has_gathered: bool, proposal: &mut Proposal) {
        self.since = do_non_voters_wait(cx).then(|| self.since.unwrap_or(cx.now));
        let Some(since) = self.since else { return };
        let has_gathered = has_gathered || !cx.job.membership.is_empty();
        if longest_wait(cx).map_or(has_gathered, |longest| cx.since(since) >= longest) {
            proposal.ends_standing = true;
            proposal.because("no worker of an earlier version is left");
        }
    }
}

/// What the job waits for meanwhile.
pub fn describe(cx: &Context) -> Option<String> {
    let seconds = do_non_voters_wait(cx).then(|| longest_wait(cx))??.as_secs();
    Some(format!("a worker of the earlier version, for up to {seconds} s, since the new one has not passed its trial"))
}

fn do_non_voters_wait(cx: &Context) -> bool {
    let electorate = Electorate::of(&cx.job);
    // A worker outside the membership may wait for a snapshot, which its own hash can't prove, or may have ended the job.
    let (job, last) = (&cx.job, Some(cx.job.last_agreed));
    let waits = |(peer, roster): (&Peer, &Roster)| {
        let has_ended = (roster.finished_by == last && !job.finished) || (roster.closed_by == last && !job.closed);
        !electorate.admits(peer.info().version)
            && (has_ended || !roster.candidates.is_empty() || !roster.flushing.is_empty())
    };
    electorate.is_vacant() || (cx.job.membership.is_empty() && cx.fleet.awake(cx.now).any(waits))
}

/// `None` if no voter can return.
fn longest_wait(cx: &Context) -> Option<Duration> {
    let job = &cx.job;
    let hosts = cx.fleet.iter().filter(|peer| Electorate::of(job).admits(peer.info().version));
    let wait =
        |peer: &Peer| stays(cx, peer).then(|| if cx.since(peer.heard) < GONE { LONGEST_PAUSE } else { RECONNECTING });
    let longest = hosts.map(wait).max().unwrap_or((!job.trials.is_empty() && !job.has_ended()).then_some(RECONNECTING));
    longest.filter(|_| !job.is_over() && job.membership.len() < job.max_members())
}

fn stays(cx: &Context, peer: &Peer) -> bool {
    let has_ended = |roster: &Roster| {
        roster.finished_by == Some(cx.job.last_agreed) || roster.resting.iter().any(|(_, rest)| *rest != Rest::Aside)
    };
    let is_evicted = cx.job.is_evicted(WorkerId::all_on(peer.info().id));
    !peer.is_departing() && !is_evicted && !peer.roster.as_ref().is_some_and(has_ended)
}
