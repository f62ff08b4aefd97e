//! When bytes that some hosts move are progress for every worker's `timeout`.

use crate::HostId;
use crate::coordinator::Context;

/// Whether the job is waiting for a transfer that is moving.
///
/// | the job waits for | while |
/// | --- | --- |
/// | writes | an agreed step or a snapshot is being saved |
/// | downloads | it has too few members to take a step |
/// | the downloads of `reader` | that host [reads the saved data](crate::coordinator::integrity::unconfirmed_result) |
///
/// Other traffic, such as a learner's download beside a member that hangs, must not keep a timeout from ending.
pub fn is_job_advancing(cx: &Context, is_taking_snapshot: bool, reader: Option<HostId>) -> bool {
    let awaits_writes = cx.committed.step < cx.job.agreed || is_taking_snapshot;
    cx.fleet.heard(cx.now).any(|peer| {
        let awaits_downloads = !cx.job.can_step() || reader == Some(peer.info().id);
        (awaits_writes && peer.beat.advancing.writes) || (awaits_downloads && peer.beat.advancing.downloads)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Step;
    use crate::membership::HostInfo;
    use crate::message::Advancing;

    #[test]
    fn only_bytes_that_the_job_waits_for_are_progress() {
        let is_advancing = |members, agreed, is_taking_snapshot| {
            let mut cx = Context::default();
            cx.connect(HostInfo::default());
            (cx.job.assignment.by_rank, cx.job.agreed) = (vec![Default::default(); members], Step(agreed));
            [(true, false), (false, true)].map(|(downloads, writes)| {
                cx.fleet.get_mut(HostId::default()).unwrap().beat.advancing = Advancing { downloads, writes };
                is_job_advancing(&cx, is_taking_snapshot, None)
            })
        };
        assert_eq!(is_advancing(1, 0, false), [false, false]);
        assert_eq!(is_advancing(0, 0, false), [true, false]);
        assert_eq!([is_advancing(1, 1, false), is_advancing(1, 0, true)], [[false, true]; 2]);
    }
}
