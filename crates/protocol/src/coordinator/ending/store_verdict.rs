//! What the store needs of a departing host. Exit code 0 claims that the store has the job's committed steps.
//!
//! The first row that applies decides. A host that is released still stays for [`LINGER`](crate::departure::LINGER), in
//! case the store is found whole by then. See journal/verifying-the-store.md.
//!
//! | the store | the host |
//! | --- | --- |
//! | has passed its verification since the host's goodbye, or members go on that can repair it | is free |
//! | is whole by a listing, at an end that another loop may follow | is free if it has a notice: at once if a member stays, and otherwise once it has lingered |
//! | has a fault that no host can repair | is released, and must keep its disk |
//! | is being read or repaired after the job's end, and that has moved within [`STANDSTILL`] | is held, unless it has a notice |
//! | is in any other state | is released, and must keep its disk |

use std::time::Duration;

use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::store::verification::{Depth, time_to_list_kept_steps};
use crate::coordinator::durability::{Durability, Snapshots};
use crate::coordinator::shared::members;
use crate::departure::{KeepReason, LINGER, Verdict};
use crate::{HostId, Time};

/// It outlasts a stalled request and its repetition. A host that gives up too early only costs a second run.
const STANDSTILL: Duration = ms(20_000);
/// A read shows no progress until it ends, so it gets another millisecond for every so many bytes. One that stalls fails.
const SLOWEST_READ: u64 = 1_000;

/// The state of the store, as it concerns one host.
#[derive(Clone, Copy, Debug, Default)]
struct Facts {
    is_safe: bool,
    has_faults: bool,
    can_repair: bool,
    /// The job has ended, and the store has a record that says so.
    has_ended: bool,
    is_moving: bool,
    has_notice: bool,
}

impl Facts {
    fn verdict(self) -> Verdict {
        let why = if self.has_faults { KeepReason::StoreDamaged } else { KeepReason::StoreUnchecked };
        if self.is_safe {
            Verdict::Free
        } else if self.has_ended && self.is_moving && !self.has_notice && (self.can_repair || !self.has_faults) {
            Verdict::Hold { why, is_moving: true }
        } else {
            Verdict::Release(why)
        }
    }
}

/// The verdict on a host that said goodbye at this time.
pub fn judge(cx: &Context, durability: &Durability, snapshots: &Snapshots, host: HostId, goodbye: Time) -> Verdict {
    let (verification, depth) = (durability.verification(), Depth::of(cx));
    let has_faults = cx.store_health.has_faults();
    let bytes_under_way = if cx.store_calls.is_failing(cx.now) { 0 } else { verification.bytes_under_way() };
    let patience = STANDSTILL + ms(bytes_under_way / SLOWEST_READ) + time_to_list_kept_steps(cx);
    let has_notice = cx.fleet.get(host).and_then(|peer| peer.roster.as_ref()).is_some_and(|roster| roster.has_notice);
    let is_preempted = has_notice && !cx.job.is_run_complete();
    let facts = Facts {
        is_safe: match depth {
            Some(_) if is_preempted && (does_a_member_stay(cx) || cx.since(goodbye) >= LINGER) => {
                verification.has_passed(cx, Depth::Listing, goodbye)
            }
            Some(depth) => verification.has_passed(cx, depth, goodbye),
            None => !has_faults || members::has_state(cx),
        },
        has_faults,
        has_notice,
        can_repair: durability.can_restore() || snapshots.is_taking(),
        has_ended: depth == Some(Depth::Everything) && cx.job.unsaved_end(&cx.committed).is_none(),
        is_moving: cx.since(goodbye.max(verification.last_progress())) < patience,
    };
    facts.verdict()
}

/// Whether a member is alive on a host that has no notice. The store is verified in full before that host exits.
fn does_a_member_stay(cx: &Context) -> bool {
    cx.fleet.awake(cx.now).any(|(peer, roster)| {
        let mut members = cx.job.membership.host(peer.info().id).into_iter().flat_map(|crew| &crew.members);
        !peer.is_departing() && members.any(|member| roster.alive.contains(&member.serial))
    })
}

#[cfg(test)]
mod tests {
    use super::KeepReason::{StoreDamaged, StoreUnchecked};
    use super::*;

    #[test]
    fn each_row_of_the_table() {
        let reading = Facts { has_ended: true, is_moving: true, ..Facts::default() };
        let repairing = Facts { has_faults: true, can_repair: true, ..reading };
        let rows = [
            (Facts { is_safe: true, ..reading }, Verdict::Free),
            (Facts { can_repair: false, ..repairing }, Verdict::Release(StoreDamaged)),
            (reading, Verdict::Hold { why: StoreUnchecked, is_moving: true }),
            (repairing, Verdict::Hold { why: StoreDamaged, is_moving: true }),
            (Facts { is_moving: false, ..reading }, Verdict::Release(StoreUnchecked)),
            (Facts { is_moving: false, ..repairing }, Verdict::Release(StoreDamaged)),
            (Facts { has_notice: true, ..reading }, Verdict::Release(StoreUnchecked)),
            (Facts { has_ended: false, ..reading }, Verdict::Release(StoreUnchecked)),
        ];
        for (facts, expected) in rows {
            assert_eq!(facts.verdict(), expected, "{facts:?}");
        }
    }
}
