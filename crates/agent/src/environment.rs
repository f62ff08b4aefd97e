//! What a worker's environment says about its place, and the reminder for a program that has not joined.

use std::time::Duration;

/// A program may take minutes to load its model, so it is only reminded. The first reminder comes after this long.
const FIRST_REMINDER: Duration = Duration::from_secs(10);
/// Each later one comes after this many times as long.
const BACKOFF: u32 = 6;

/// The variables that torchrun sets, for a process group of this worker alone.
///
/// Libraries that see `LOCAL_RANK` make a process group from the others, and take their device from it. A fixed group of
/// several workers would not survive a resize. Values that a scheduler has set for the host are replaced for that reason.
pub fn of_worker(slot: u32, workers: u32) -> [(&'static str, String); 6] {
    [
        ("LOCAL_RANK", slot.to_string()),
        ("LOCAL_WORLD_SIZE", workers.to_string()),
        ("RANK", "0".into()),
        ("WORLD_SIZE", "1".into()),
        ("MASTER_ADDR", "127.0.0.1".into()),
        // The kernel chooses a free port.
        ("MASTER_PORT", "0".into()),
    ]
}

/// A program that never joins trains a separate copy in each worker, and looks healthy until it exits.
pub struct JoinReminder {
    waited: Duration,
    due: Duration,
}

impl Default for JoinReminder {
    fn default() -> Self {
        Self { waited: Duration::ZERO, due: FIRST_REMINDER }
    }
}

impl JoinReminder {
    /// The workers have run for this much longer, and none has ever joined.
    pub fn wait(&mut self, time: Duration) {
        self.waited += time;
        if self.waited >= self.due {
            self.due *= BACKOFF;
            tracing::warn!(
                "no worker has joined the job after {} s. That is fine if the program is still starting, but whatever it \
                 trains before it joins is not averaged or saved. It joins by instep.join, instep.torch.join, \
                 instep.transformers.Trainer or instep.lightning.InstepStrategy",
                self.waited.as_secs()
            );
        }
    }
}
