//! How long a host keeps a snapshot's slices in memory after they are in the store.
//!
//! The store and the disks may all lose a slice. While steps run, a new snapshot repairs that. After the last step none can be
//! taken, since the program may have changed the state. So the slices stay until a further step is agreed.
//!
//! | the snapshot | its slices |
//! | --- | --- |
//! | is not of the newest step | are released |
//! | is the job's | are kept |
//! | has just been ended | are kept until the next entry, which may record it, or the next order |
//! | is any other | are released |

use crate::Step;
use crate::host::{Action, Context};

/// A snapshot that is no longer being saved, and whose slices are still in memory.
#[derive(Clone, Copy, Debug)]
pub struct KeptSnapshot {
    pub id: u64,
    pub step: Step,
}

/// The leader has recorded the snapshot or given it up. Its entry, if there is one, follows.
pub fn handle_ended(cx: &mut Context, snapshot: KeptSnapshot) {
    if snapshot.step == cx.job.agreed {
        cx.kept_snapshots.push(snapshot);
    } else {
        cx.out.push_back(Action::ReleaseSlices(snapshot.id));
    }
}

/// Releases all but the job's snapshot of the newest step.
pub fn release_unneeded(cx: &mut Context) {
    let (newest, recorded) = (cx.job.agreed, cx.job.commit.snapshot_id());
    let unneeded = cx.kept_snapshots.extract_if(.., |it| it.step != newest || Some(it.id) != recorded);
    cx.out.extend(unneeded.map(|it| Action::ReleaseSlices(it.id)));
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::saved::Manifest;

    #[test]
    fn each_row_of_the_table() {
        let mut cx = Context::default();
        cx.job.agreed = Step(5);
        for (id, step) in [(1, 4), (2, 5), (3, 5)] {
            handle_ended(&mut cx, KeptSnapshot { id, step: Step(step) });
        }
        assert_eq!(std::mem::take(&mut cx.out), [Action::ReleaseSlices(1)]);

        Arc::make_mut(&mut cx.job.commit).snapshot = Some(Manifest { id: 3, ..Manifest::default() }.into());
        release_unneeded(&mut cx);
        assert_eq!(std::mem::take(&mut cx.out), [Action::ReleaseSlices(2)]);

        cx.job.agreed = Step(6);
        release_unneeded(&mut cx);
        assert_eq!(cx.out, [Action::ReleaseSlices(3)]);
    }
}
