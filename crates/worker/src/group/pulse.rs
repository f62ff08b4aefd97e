//! The thread that each process of a group has while it is in a job. It works while the loop is stuck in a collective.
//!
//! A follower's beats, passes its notice on, and ends a process that is stuck without its head. The head's takes that
//! notice, tells the agent of excuses, and takes the worker out of the job as soon as a follower has hung up.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use instep_protocol::local::ToAgent;

use super::Group;
use crate::link::{BEAT, Voice, die};
use crate::shm::Arena;
use crate::status::StatusPage;
use crate::{Error, notice};

/// The launcher ends the rest of a group sooner, but it may be gone, and can't find a process whose script has ended.
const WITHOUT_HEAD: Duration = Duration::from_secs(5);

/// The thread ends soon after this is dropped.
pub struct Pulse(Arc<AtomicBool>);

impl Pulse {
    pub fn of_follower(group: &'static Group, arena: Arc<Arena>, status: Arc<StatusPage>) -> Result<Self, Error> {
        let mut alone = Duration::ZERO;
        Self::start(move || {
            arena.header().followers[group.process() - 1].beat.fetch_add(1, Relaxed);
            share_notice(group);
            std::thread::sleep(BEAT);
            // Work after the loop may outlast a head that has ended well.
            if group.has_unnoticed_hang_up() && (status.is_in_loop(group.process() as u32) || !status.has_ended_well())
            {
                alone += BEAT;
            }
            if alone >= WITHOUT_HEAD {
                die(&format!("process 0 of this worker is gone, and so is process {}", group.process()));
            }
            true
        })
    }

    pub fn of_head(group: &'static Group, voice: Arc<Voice>, status: Arc<StatusPage>) -> Result<Self, Error> {
        let mut end_of_excuses = group.board.end_of_excuses();
        Self::start(move || {
            if group.watch_peers(BEAT).is_err() {
                voice.close();
                return false;
            }
            share_notice(group);
            if std::mem::replace(&mut end_of_excuses, group.board.end_of_excuses()) != end_of_excuses {
                status.note_activity();
                // The head's next call reports a lost agent.
                voice.say(&ToAgent::Excuse(group.board.excuse())).ok();
            }
            true
        })
    }

    /// `turn` says whether to go on.
    fn start(mut turn: impl FnMut() -> bool + Send + 'static) -> Result<Self, Error> {
        let is_dropped = Arc::new(AtomicBool::new(false));
        let pulse = Self(is_dropped.clone());
        let thread = std::thread::Builder::new().name("instep-pulse".into());
        let started = thread.spawn(move || while !is_dropped.load(SeqCst) && turn() {});
        started.map(|_| pulse).map_err(|error| Error::System(format!("can't start a thread: {error}")))
    }
}

impl Drop for Pulse {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

/// A notice to one process is a notice to all.
pub fn share_notice(group: &Group) {
    if group.board.flags().has_notice.fetch_or(notice::is_given(), SeqCst) {
        notice::give();
    }
}
