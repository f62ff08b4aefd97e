//! The limits after which a member is removed, and the cap of each one that adapts. docs/fleet.md has the same table.
//!
//! A limit grows only by evidence, never by a wait that the leader itself has caused, and never beyond its cap.

use std::time::Duration;

use crate::clock::ms;

/// A limit that adapts.
#[derive(Clone, Copy, Debug)]
pub struct Limit {
    pub usual: Duration,
    pub cap: Duration,
}

const fn limit(usual: u64, cap: u64) -> Limit {
    Limit { usual: ms(usual), cap: ms(cap) }
}

/// The silence of a host or a worker that others wait for. It grows once several hosts have stalled and returned.
pub const SILENCE: Limit = limit(300, 2_000);
/// The cap on what one host earns by its own silences. That is the longest silence of a healthy machine, and waiting out
/// anything longer costs more than removing it again.
pub const OWN_SILENCE: Duration = ms(800);
/// The extra wait of a leader that finds most of the fleet silent.
pub const SELF_DOUBT: Duration = ms(700);
/// A member is late when most have waited this many typical steps, and at least this long.
pub const LATE: (u32, Duration) = (3, ms(1_000));
/// Removals for lateness double that limit for the rest of their step, and for their samples, at most so many times.
pub const MOST_DOUBLINGS: u32 = 16;
/// The least grace for a first step when at least half of the members have finished theirs, and when fewer have.
pub const GRACE_OF_MAJORITY: Duration = ms(5_000);
pub const GRACE_OF_MINORITY: Duration = ms(30_000);
/// A worker's limit for its first step doubles at each return, up to so many times the limit for a late member, or this long.
pub const RETURNING: (u32, Duration) = (2, ms(30_000));
/// How long a job in which nobody has finished waits before it first removes a member, who may well be healthy, to make room
/// for a spare.
pub const SWAP_AFTER: Duration = ms(60_000);
/// Each swap doubles that, at most so many times.
pub const MOST_SWAP_DOUBLINGS: u32 = 8;
/// How long a member with a notice may keep others waiting, even if the job can't go on without it. Its host then has the
/// time to kill it and be out within 25 s.
pub const AFTER_A_NOTICE: Duration = crate::notice::LONGEST_HOLDUP;
/// The least time that members whose loops have ended wait for the others.
pub const AT_THE_END: Duration = ms(10_000);
/// How long the job waits for a silent host before it does what can't be undone: it ends the workers with an error that the
/// host might spare them, or lets an unproved version go on alone.
pub const LONGEST_PAUSE: Duration = ms(35_000);
/// How long workers without a vote may hold a step up by an evaluation or an excuse.
pub const EXCUSE_WITHOUT_A_VOTE: Duration = ms(60_000);
/// Stragglers and hosts with thin lines are let go if the job is this many times as quick without them.
pub const GAIN: f64 = 1.2;
/// How long a fleet may be split before its largest part goes on alone. The cap holds while the hosts' reports keep changing.
pub const SPLIT: Limit = limit(10_000, 30_000);
/// The cap on what an overload adds to every limit.
pub const SLACK: Duration = ms(10_000);
/// The same once the overload has been over for this long. With it, a silence stays within its own cap.
pub const SLACK_AFTERWARDS: (Duration, Duration) = (ms(1_600), ms(2_000));
/// What a host gets for each link that a new membership gives it. It is a hundred times the handshakes on an idle core.
pub const FOR_A_NEW_LINK: Duration = ms(300);
/// How long a member stays out after its third removal in a row. Each further one doubles that.
pub const ABSENCE: Limit = limit(1_000, 64_000);
/// That cap rises to so many times the longest wait for the member's first step, and at most to this.
pub const ABSENCE_AFTER_LONG_WAITS: (u32, Duration) = (32, ms(512_000));

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_manual_has_these_figures() {
        let manual = std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/fleet.md")).unwrap();
        let s = |time: Duration| format!("{} s", time.as_secs_f64());
        let times = |count: u32| format!("{count} times");
        let rows = [
            ("a silence", vec![s(SILENCE.usual), s(OWN_SILENCE), s(SILENCE.cap)]),
            ("most hosts' silence", vec![s(SELF_DOUBT)]),
            ("a late member", vec![times(LATE.0), s(LATE.1), times(MOST_DOUBLINGS)]),
            ("a joiner's first step", vec![s(RETURNING.1), times(RETURNING.0)]),
            ("a first step with", vec![s(GRACE_OF_MAJORITY), s(GRACE_OF_MINORITY)]),
            ("a step that nobody finishes", vec![s(SWAP_AFTER), times(MOST_SWAP_DOUBLINGS)]),
            ("a late member with a notice", vec![s(AFTER_A_NOTICE)]),
            ("a loop that goes on", vec![s(AT_THE_END)]),
            ("a step with stragglers", vec![format!("{GAIN} times")]),
            ("a split fleet", vec![s(SPLIT.usual), s(SPLIT.cap)]),
            ("an overload", vec![s(SLACK), s(SLACK_AFTERWARDS.0), s(SLACK_AFTERWARDS.1)]),
            ("new links", vec![s(FOR_A_NEW_LINK)]),
            ("an absence", vec![s(ABSENCE.usual), s(ABSENCE.cap)]),
            ("an absence", vec![times(ABSENCE_AFTER_LONG_WAITS.0), s(ABSENCE_AFTER_LONG_WAITS.1)]),
        ];
        for (name, figures) in rows {
            let row = manual.lines().find(|line| line.starts_with(&format!("| {name}"))).expect(name);
            for figure in figures {
                assert!(row.contains(&format!(" {figure}")), "the manual's row for {name} lacks {figure}");
            }
        }
    }
}
