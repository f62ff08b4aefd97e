//! When a standby claims the office. See journal/takeover-time.md.
//!
//! | the leader | the ledger must have stood still |
//! | --- | --- |
//! | has exited, as most of the members' hosts have seen | for one read |
//! | may be lost, paused or only busy | for [`TAKEOVER`] |

use std::collections::BTreeMap;
use std::time::Duration;

use crate::clock::ms;
use crate::commit::store_name;
use crate::coordinator::shared::overload::PeakDelay;
use crate::coordinator::{Context, Page};
use crate::{HostId, Term, Time};

/// A standby takes over when the ledger has stood still for this long, and for this many reads.
pub const TAKEOVER: (Duration, u32) = (ms(550), 3);
/// A host's word that the leader has exited counts for this long. A firewall may have refused it, and the leader be alive.
const EXIT_REPORT_LASTS: Duration = ms(1_000);
/// A standby begins to read the store this long before it would claim the office.
const HEAD_START: Duration = ms(250);
/// A standby with another store than the job's can only say so, and leaves the office to any other.
const LAST_RESORT: Duration = ms(3_000);
/// A healthy leader moves the ledger at least this often, as a standby sees it.
const USUAL_PULSE_GAP: Duration = ms(250);
/// A standby waits longer by this many times the recent delay of the pulse, up to a limit. A takeover is such a delay too,
/// so a successor, which has to hear every host first, is given longer than the leader that it replaced.
const PULSE_MARGIN: u32 = 4;
const MOST_PULSE_DELAY: Duration = ms(1_000);
/// A pulse and an append may still be on their way when their leader dies.
const MOVES_OF_A_DEAD_LEADER: u32 = 2;

/// A standby's view of the leader.
#[derive(Clone, Debug, Default)]
pub struct Watch {
    pulse: Option<u64>,
    moved: Time,
    /// How often it has moved since the first read.
    moves: u32,
    quiet_reads: u32,
    /// How much later than usual the ledger has lately moved.
    late_pulses: PeakDelay,
    /// The delay of the last move, if the read that showed it was slow itself. It counts once the ledger moves again.
    unproven_delay: Duration,
    /// The hosts that have seen a term's leader exit, and when they said so.
    exit_reports: BTreeMap<HostId, (Term, Time)>,
}

impl Watch {
    pub fn has_read(&self) -> bool {
        self.pulse.is_some()
    }

    fn has_seen_live_leader(&self) -> bool {
        self.moves > MOVES_OF_A_DEAD_LEADER
    }

    /// Returns whether the ledger has moved since the last page. The pulse of a leader that lacks hosts counts only until
    /// this standby hears one. The page was `asked` for at that time.
    pub fn handle_page(&mut self, cx: &Context, page: &Page, asked: Time) -> bool {
        let seen = self.pulse.replace(page.pulse);
        let could_do_better = page.leader_lacks_hosts && cx.fleet.iter().any(|peer| peer.heard > self.moved);
        if seen.is_none_or(|seen| seen != page.pulse && !could_do_better) || !page.items.is_empty() {
            if seen.is_some() {
                self.moves = (self.moves + 1).min(MOVES_OF_A_DEAD_LEADER + 1);
                // If etcd's leader is lost with ours, the last pulse shows only after etcd's election, and was not late.
                let delay_at = |time: Time| time.saturating_sub(self.moved + USUAL_PULSE_GAP).min(MOST_PULSE_DELAY);
                let proven = if cx.since(asked) < USUAL_PULSE_GAP { delay_at(cx.now) } else { delay_at(asked) };
                let earlier = std::mem::replace(&mut self.unproven_delay, delay_at(cx.now));
                self.late_pulses.add(cx.now, proven.max(earlier));
            }
            (self.moved, self.quiet_reads) = (cx.now, 0);
            return true;
        }
        self.quiet_reads += 1;
        false
    }

    pub fn handle_leader_exited(&mut self, cx: &Context, host: HostId, term: Term) {
        self.exit_reports.retain(|_, (_, at)| cx.since(*at) < EXIT_REPORT_LASTS);
        self.exit_reports.insert(host, (term, cx.now));
    }

    fn has_leader_exited(&self, cx: &Context) -> bool {
        let is_current = |(term, at): &(Term, Time)| *term == cx.job.term && cx.since(*at) < EXIT_REPORT_LASTS;
        let hosts = &cx.job.membership.hosts;
        let witnesses = hosts.iter().filter(|crew| self.exit_reports.get(&crew.host.id).is_some_and(is_current));
        !self.exit_reports.is_empty() && 2 * witnesses.count() > hosts.len()
    }

    /// For the log, if this standby has seen the leader at work.
    pub fn describe_takeover(&self, cx: &Context, hears_more_hosts: bool) -> Option<String> {
        let why = match hears_more_hosts {
            true => "it lacks hosts that this coordinator hears".into(),
            false if self.has_leader_exited(cx) => "the hosts have seen it exit".into(),
            false => format!("it has not written to the ledger for {} ms", cx.since(self.moved).as_millis()),
        };
        self.has_seen_live_leader().then(|| format!("taking over from {}: {why}", cx.job.leader))
    }

    /// For how long, and for how many reads, the ledger must stand still.
    fn patience(&self, cx: &Context) -> (Duration, u32) {
        let Context { job, config, .. } = cx;
        // Standbys wait for slightly different times, so that they seldom race. The order changes with every term.
        let jitter = ms(config.seed.rotate_left(job.term.0 as u32 % 64) % 100);
        let deference = if is_misconfigured(cx) { LAST_RESORT } else { Duration::ZERO };
        if deference.is_zero() && self.has_leader_exited(cx) {
            return (jitter, 1);
        }
        let margin = cx.fleet.slack() + self.late_pulses.at(cx.now) * PULSE_MARGIN;
        (TAKEOVER.0 + jitter + deference + margin, TAKEOVER.1)
    }

    /// Whether the ledger has stood still for so long that this standby is likely to claim the office.
    pub fn expects_office(&self, cx: &Context) -> bool {
        self.quiet_reads > 0 && cx.since(self.moved) + HEAD_START >= self.patience(cx).0
    }

    /// `own_claim` is the nonce of the last claim that this process made.
    pub fn wants_office(&self, cx: &Context, own_claim: Option<u64>, is_better_placed: bool) -> bool {
        let Context { job, config, .. } = cx;
        // An address proves nothing: another coordinator may have the same one, and so did our own earlier run.
        let is_ours = own_claim.is_some_and(|nonce| job.claims.back() == Some(&nonce));
        let vacant = !config.shared_ledger || job.leader.is_empty() || is_ours;
        let (patience, reads) = self.patience(cx);
        let is_silent = cx.since(self.moved) >= patience && self.quiet_reads >= reads;
        vacant || is_silent || (is_better_placed && !is_misconfigured(cx))
    }
}

fn is_misconfigured(cx: &Context) -> bool {
    cx.job.job.is_some() && cx.config.store.as_deref().map(store_name) != cx.job.commit.store
}
