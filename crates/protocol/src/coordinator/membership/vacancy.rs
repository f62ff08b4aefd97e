//! The wait for a worker of a proved version, while only workers without a vote could go on. See journal/votes.md.
//!
//! Meanwhile nothing is agreed, and only voters are admitted. The others get the vote by the first row that applies.
//!
//! | case | they get it |
//! | --- | --- |
//! | the job is over, or has no room for a voter | at once |
//! | a host of a proved version is heard, and stays | after [`LONGEST_PAUSE`] |
//! | all such hosts are leaving, or have ended their loops | at once |
//! | one is silent, or none is connected in the middle of a trial | [`LONGEST_ABSENCE`] after one was last heard |
//! | the same, and this leader has never heard one | after [`FINDING_A_LEADER`] |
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

/// How long a host may take to wake, or to be started again. It may also be gone for good.
const LONGEST_ABSENCE: Duration = ms(15_000);
/// How long a host may take to connect to a new leader.
const FINDING_A_LEADER: Duration = ms(5_000);

/// Whether a host of a proved version may bring a worker back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outlook {
    Hopeless,
    Away,
    Heard,
}

#[derive(Clone, Debug, Default)]
pub struct Vacancy {
    since: Option<Time>,
    /// When a host of a proved version was last heard, during a trial or this wait.
    last_heard: Option<Time>,
}

impl Vacancy {
    /// Called at every tick at which no other entry is due. `has_gathered`: no more hosts are about to connect.
    pub fn add_end(&mut self, cx: &Context, has_gathered: bool, proposal: &mut Proposal) {
        self.since = do_non_voters_wait(cx).then(|| self.since.unwrap_or(cx.now));
        if self.since.is_some() || !cx.job.trials.is_empty() {
            self.last_heard = self.last_heard.max(hosts_of_voters(cx).map(|peer| peer.heard).max());
        }
        let Some(waited) = self.since.map(|since| cx.since(since)) else { return };
        let is_over = match outlook(cx) {
            Outlook::Heard => false,
            Outlook::Away => self.last_heard.map_or(waited >= FINDING_A_LEADER, |at| cx.since(at) >= LONGEST_ABSENCE),
            Outlook::Hopeless => has_gathered || !cx.job.membership.is_empty(),
        };
        if is_over || waited >= LONGEST_PAUSE {
            proposal.ends_standing = true;
            proposal.because("no worker of an earlier version is left");
        }
    }
}

/// What the job waits for meanwhile.
pub fn describe(cx: &Context) -> Option<String> {
    let seconds = LONGEST_PAUSE.as_secs();
    (do_non_voters_wait(cx) && outlook(cx) != Outlook::Hopeless).then(|| {
        format!("a worker of the earlier version, for up to {seconds} s, since the new one has not passed its trial")
    })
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

fn outlook(cx: &Context) -> Outlook {
    let job = &cx.job;
    let of_host = |peer: &Peer| match stays(cx, peer) {
        false => Outlook::Hopeless,
        true if cx.since(peer.heard) < GONE => Outlook::Heard,
        true => Outlook::Away,
    };
    match hosts_of_voters(cx).map(of_host).max() {
        _ if job.is_over() || job.membership.len() >= job.max_members() => Outlook::Hopeless,
        Some(best) => best,
        None if job.trials.is_empty() || job.has_ended() => Outlook::Hopeless,
        None => Outlook::Away,
    }
}

fn hosts_of_voters(cx: &Context) -> impl Iterator<Item = &Peer> {
    cx.fleet.iter().filter(|peer| Electorate::of(&cx.job).admits(peer.info().version))
}

fn stays(cx: &Context, peer: &Peer) -> bool {
    let has_ended = |roster: &Roster| {
        roster.finished_by == Some(cx.job.last_agreed) || roster.resting.iter().any(|(_, rest)| *rest != Rest::Aside)
    };
    let is_evicted = cx.job.is_evicted(WorkerId::all_on(peer.info().id));
    !peer.is_departing() && !is_evicted && !peer.roster.as_ref().is_some_and(has_ended)
}
