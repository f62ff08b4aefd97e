//! A member that is left alone in a job that has had two. See journal/drift-of-a-lone-member.md.
//!
//! Nobody compares its steps, and a snapshot of it is proved against its own hash. Only a replay shows whether it has drifted.
//!
//! | event | rule | decided in |
//! | --- | --- | --- |
//! | a snapshot is due only because the log is old or long | It is put off while the steps [are few](JobState::has_few_lone_steps), unless the store hides its free room. | `coordinator/durability/snapshots/mod.rs` |
//! | a step is agreed under `--save-every` | It is logged meanwhile. | `coordinator/shared/context.rs` |
//! | a joiner's replay fails a saved hash twice | The member replays too. If it fails as well, the job waits for `instep recover`. | `coordinator/integrity/lone_member.rs` |

use super::JobState;
use crate::Step;
use crate::held_log::most_held_bytes;

impl JobState {
    /// The first step since the job last had several members, if it has had those and has one at most now.
    pub fn alone_since(&self) -> Option<Step> {
        let last_with_several = self.history.iter().rposition(|note| note.members >= 2)?;
        self.history.get(last_with_several + 1).map(|note| note.step)
    }

    /// Whether the steps since then may stay in the log. They get as much room as a learner's hold.
    pub fn has_few_lone_steps(&self) -> bool {
        let first = (self.membership.len() == 1).then(|| self.alone_since()).flatten();
        first.zip(self.commit.snapshot.as_ref()).is_some_and(|(first, snapshot)| {
            let bytes = self.agreed.0.saturating_sub(first.0).saturating_mul(self.step_bytes().unwrap_or(0));
            bytes < most_held_bytes(snapshot.bytes, &self.commit)
        })
    }
}
