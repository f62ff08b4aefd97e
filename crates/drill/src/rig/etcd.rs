//! Brings a control machine's etcd member back, on a thread of its own.
//!
//! Rejoining waits for the other members, maybe for ever, and meanwhile the machine must go on taking faults.

use std::io;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use instep_storage::etcd_member::Cluster;

/// How long one try lasts, and so how long a try can outlive the start that it belongs to.
const TRY: Duration = Duration::from_millis(300);

/// Counts a machine's starts and ends. Work for an earlier life is dropped.
#[derive(Clone, Default)]
pub struct Rejoiner {
    life: Arc<AtomicU64>,
    /// Two tries at once could wipe the disk of a member that the other has just started.
    busy: Arc<Mutex<()>>,
}

impl Rejoiner {
    pub fn cancel(&self) {
        self.life.fetch_add(1, Ordering::SeqCst);
    }

    /// Whether the machine is past its first life.
    pub fn has_begun(&self) -> bool {
        !self.is_current(0)
    }

    pub fn is_current(&self, life: u64) -> bool {
        self.life.load(Ordering::SeqCst) == life
    }

    /// Calls `ready` with the command once the member may be started, and then sees to it that it gets a vote, and calls `voting`.
    /// A sound disk is kept, since wiping it would add the loss of a disk to the workload's faults.
    pub fn begin(
        &self,
        cluster: Cluster,
        index: usize,
        is_disk_sound: bool,
        ready: impl FnOnce(u64, Command) + Send + 'static,
        voting: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        self.cancel();
        let (this, life) = (self.clone(), self.life.load(Ordering::SeqCst));
        let rejoin = move || {
            let _alone = this.busy.lock().unwrap_or_else(PoisonError::into_inner);
            let resumed = cluster.resume(index).filter(|_| is_disk_sound);
            let command = resumed.or_else(|| this.persist(life, || cluster.restart(index, TRY).ok()))?;
            ready(life, command);
            this.persist(life, || cluster.admit(index, TRY).ok()).map(|()| voting())
        };
        std::thread::Builder::new().name("etcd rejoin".to_owned()).spawn(rejoin).map(drop)
    }

    fn persist<T>(&self, life: u64, attempt: impl Fn() -> Option<T>) -> Option<T> {
        while self.is_current(life) {
            match attempt() {
                None => std::thread::sleep(Duration::from_millis(50)),
                success => return success,
            }
        }
        None
    }
}
