//! A page of shared memory in which a worker's process tells the launcher where it is, and how it has ended.
//!
//! Unlike the socket, it can be read while the process hangs, and written after the job is closed. Unlike an exit
//! status, it gets past a shell script. Only the launcher acts on it, and no step depends on it.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::local::Ending;

use crate::shm::Mapping;

const PAGE_BYTES: u64 = 4096;
const ERROR_BYTES: usize = 1024;
const ELSEWHERE: u64 = 0;
const COMPUTING: u64 = 1;
const AFTER_STEP: u64 = 2;
const REPLAYING: u64 = 3;
const LONG_WORK: u64 = 4;

/// The page of this process's latest `join`, and the process that made that call. A forked child leaves it alone.
static LATEST: Mutex<Option<Arc<StatusPage>>> = Mutex::new(None);
static OWNER: AtomicU32 = AtomicU32::new(0);
/// This process's number in its group.
static PROCESS: AtomicUsize = AtomicUsize::new(0);

/// Where a worker is in its loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoopPhase {
    /// It is outside the loop, is aside, or waits for its next step.
    Elsewhere,
    /// It has been offered this step, and has not called `advance` or `commit`.
    Computing(Step),
    /// It has called one of them for this step, and has not asked for the next.
    AfterStep(Step),
    /// It is in `apply`, for a step that others computed.
    Replaying,
    /// It loads the state, or its loop is in a shared evaluation. A member may take any time for those.
    LongWork,
}

#[repr(C)]
struct Fields {
    phase: AtomicU64,
    step: AtomicU64,
    activity: AtomicU64,
    timeout_seconds: AtomicU64,
    has_changed_state: AtomicU64,
    is_program_wrong: AtomicU64,
    is_apply_wrong: AtomicU64,
    are_arguments_wrong: AtomicU64,
    has_left: AtomicU64,
    had_notice: AtomicU64,
    has_finished_loop: AtomicU64,
    was_preempted: AtomicU64,
    /// One more than the exit code, or zero if there is none.
    exit_code: AtomicU64,
    /// In a group, a bit for each process that is in the loop.
    in_loop: AtomicU64,
    /// The first step that the worker was offered, or zero.
    first_step: AtomicU64,
    /// The length of `error`, which the first process to fail claims.
    error_bytes: AtomicU64,
    error: [AtomicU8; ERROR_BYTES],
}

#[derive(Debug)]
pub struct StatusPage(Mapping);

impl StatusPage {
    pub fn create() -> io::Result<Self> {
        Mapping::create("worker-status", PAGE_BYTES).map(Self)
    }

    /// Maps the page in a worker, and keeps it until the process ends or joins again.
    pub(crate) fn open(file: OwnedFd) -> io::Result<Arc<Self>> {
        let page = Self::map(file)?;
        #[cfg(target_env = "gnu")]
        record_exit_code();
        Ok(page)
    }

    /// A group has one page. Any process may note a mistake in it, but its phase and its exit code are the head's.
    pub(crate) fn open_in_follower(file: OwnedFd, process: usize) -> io::Result<Arc<Self>> {
        PROCESS.store(process, SeqCst);
        Self::map(file)
    }

    fn map(file: OwnedFd) -> io::Result<Arc<Self>> {
        let mapping = Mapping::open(file, true)?;
        mapping.get(0, PAGE_BYTES).ok_or(io::ErrorKind::InvalidData)?;
        let page = Arc::new(Self(mapping));
        *LATEST.lock().unwrap_or_else(PoisonError::into_inner) = Some(page.clone());
        OWNER.store(std::process::id(), SeqCst);
        Ok(page)
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.0.file()
    }

    fn fields(&self) -> &Fields {
        // SAFETY: the mapping is page-aligned and longer than the fields, which are atomics valid at any value.
        unsafe { self.0.base().cast().as_ref() }
    }

    pub fn phase(&self) -> LoopPhase {
        let step = || Step(self.fields().step.load(SeqCst));
        match self.fields().phase.load(SeqCst) {
            COMPUTING => LoopPhase::Computing(step()),
            AFTER_STEP => LoopPhase::AfterStep(step()),
            REPLAYING => LoopPhase::Replaying,
            LONG_WORK => LoopPhase::LongWork,
            _ => LoopPhase::Elsewhere,
        }
    }

    /// Changes with the phase, and all the time while the worker waits in this library.
    pub fn activity(&self) -> u64 {
        self.fields().activity.load(SeqCst)
    }

    /// The `timeout` of `join`, rounded up to seconds.
    pub fn timeout(&self) -> Duration {
        Duration::from_secs(self.fields().timeout_seconds.load(SeqCst))
    }

    /// Whether [`note_changed_state`] was called since the worker was last offered a step.
    pub fn has_changed_state(&self) -> bool {
        self.fields().has_changed_state.load(SeqCst) != 0
    }

    /// The same for [`note_wrong_program`].
    pub fn is_program_wrong(&self) -> bool {
        self.fields().is_program_wrong.load(SeqCst) != 0
    }

    /// The same for [`note_wrong_arguments`].
    pub fn are_arguments_wrong(&self) -> bool {
        self.fields().are_arguments_wrong.load(SeqCst) != 0
    }

    /// The same for [`note_wrong_apply`].
    pub fn is_apply_wrong(&self) -> bool {
        self.fields().is_apply_wrong.load(SeqCst) != 0
    }

    /// For a process that has ended: whether its exit code was 0. If it had no time to record one, as after a signal
    /// or `_exit`, whether it had left the job cleanly.
    pub fn has_ended_well(&self) -> bool {
        match self.fields().exit_code.load(SeqCst).checked_sub(1) {
            Some(code) => code == 0,
            None => self.fields().has_left.load(SeqCst) != 0,
        }
    }

    /// Whether the worker has left the job cleanly after a notice to its own process.
    pub fn has_left_on_notice(&self) -> bool {
        self.fields().had_notice.load(SeqCst) != 0
    }

    /// Whether the worker's latest loop has reached its end.
    pub fn has_finished_loop(&self) -> bool {
        self.fields().has_finished_loop.load(SeqCst) != 0
    }

    /// Whether a notice has ended that loop before its end.
    pub fn was_preempted(&self) -> bool {
        self.fields().was_preempted.load(SeqCst) != 0
    }

    /// Whether the worker has been offered another step than its first.
    pub fn has_taken_a_step(&self) -> bool {
        self.fields().step.load(SeqCst) != self.fields().first_step.load(SeqCst)
    }

    /// For a process that has ended: what it has given to [`note_error`].
    pub fn last_error(&self) -> Option<String> {
        let length = self.fields().error_bytes.load(SeqCst) as usize;
        let bytes = Vec::from_iter(self.fields().error.iter().take(length).map(|byte| byte.load(SeqCst)));
        (length > 0).then(|| String::from_utf8_lossy(&bytes).into())
    }

    /// Whether this process of a group is in the loop, where it may be waiting for the others in a collective.
    pub fn is_in_loop(&self, process: u32) -> bool {
        self.fields().in_loop.load(SeqCst) >> process & 1 == 1
    }

    pub(crate) fn set_all_in_loop(&self, are_in_loop: bool) {
        self.fields().in_loop.store(if are_in_loop { u64::MAX } else { 0 }, SeqCst);
    }

    /// `None` while the loop runs.
    pub(crate) fn set_ending(&self, ending: Option<Ending>) {
        self.fields().has_finished_loop.store((ending == Some(Ending::Finished)).into(), SeqCst);
        self.fields().was_preempted.store((ending == Some(Ending::Preempted)).into(), SeqCst);
    }

    pub(crate) fn set_phase(&self, phase: LoopPhase) {
        let fields = self.fields();
        self.note_activity();
        match phase {
            LoopPhase::Elsewhere => fields.phase.store(ELSEWHERE, SeqCst),
            LoopPhase::Replaying => fields.phase.store(REPLAYING, SeqCst),
            LoopPhase::LongWork => fields.phase.store(LONG_WORK, SeqCst),
            LoopPhase::Computing(step) => {
                fields.step.store(step.0, SeqCst);
                fields.first_step.compare_exchange(0, step.0, SeqCst, SeqCst).ok();
                fields.has_changed_state.store(0, SeqCst);
                fields.is_program_wrong.store(0, SeqCst);
                fields.is_apply_wrong.store(0, SeqCst);
                fields.are_arguments_wrong.store(0, SeqCst);
                fields.phase.store(COMPUTING, SeqCst);
            }
            LoopPhase::AfterStep(step) => {
                fields.step.store(step.0, SeqCst);
                fields.phase.store(AFTER_STEP, SeqCst);
            }
        }
    }

    pub(crate) fn note_activity(&self) {
        self.fields().activity.fetch_add(1, SeqCst);
    }

    pub(crate) fn set_timeout(&self, timeout: Duration) {
        self.fields().timeout_seconds.store(timeout.as_secs_f64().ceil() as u64, SeqCst);
    }

    pub(crate) fn note_left(&self, has_notice: bool) {
        self.fields().had_notice.store(has_notice.into(), SeqCst);
        self.fields().has_left.store(1, SeqCst);
    }
}

/// To be called with any error that says that the loop has changed the state. If the process then fails, it is not
/// restarted: a new one would load the state without the change, and train on as if the program had never made it.
pub fn note_changed_state() {
    with_latest(|page| page.fields().has_changed_state.store(1, SeqCst));
}

/// To be called beside [`note_changed_state`] for a mistake that no fault of one machine can cause, and that the other
/// members have made too if they have not seen it yet. If the process then fails, they don't go on either.
pub fn note_wrong_program() {
    with_latest(|page| page.fields().is_program_wrong.store(1, SeqCst));
}

/// To be called with an error for too many skipped steps. It is saved with the job, since new processes would count from
/// zero, and use up samples until the job had finished.
pub fn note_skipped_steps() {
    note_wrong_program();
    note_changed_state();
}

/// To be called with an error for arguments that don't suit the job, such as a loop's end at which it can't finish. If
/// the process then fails, it is not restarted, since it would have the same arguments again.
pub fn note_wrong_arguments() {
    with_latest(|page| page.fields().are_arguments_wrong.store(1, SeqCst));
}

/// To be called beside [`note_changed_state`] if the mistake is in `apply`. Every replay of the step then shows it
/// again, so the job need not remember it, and a mended program just goes on.
pub fn note_wrong_apply() {
    with_latest(|page| page.fields().is_apply_wrong.store(1, SeqCst));
}

/// To be called with the error that ends the process, so that `instep status` can say why a joiner was refused.
pub fn note_error(text: &str) {
    with_latest(|page| {
        let Fields { error_bytes, error, .. } = page.fields();
        if error_bytes.compare_exchange(0, text.len().min(ERROR_BYTES) as u64, SeqCst, SeqCst).is_ok() {
            error.iter().zip(text.bytes()).for_each(|(place, byte)| place.store(byte, SeqCst));
        }
    });
}

/// To be called when the program breaks out of its loop, so that long work after that is not taken for a hang.
pub fn note_loop_left() {
    let process = PROCESS.load(SeqCst);
    with_latest(|page| {
        page.fields().in_loop.fetch_and(!(1 << process), SeqCst);
        if process == 0 {
            page.set_phase(LoopPhase::Elsewhere);
        }
    });
}

/// Whether these processes of our group are known to be outside the loop, where the job doesn't count their time.
pub(crate) fn are_outside_loop(processes: &[usize]) -> bool {
    let mut are_outside = false;
    with_latest(|page| are_outside = processes.iter().all(|process| !page.is_in_loop(*process as u32)));
    are_outside
}

fn with_latest(write: impl FnOnce(&StatusPage)) {
    if OWNER.load(SeqCst) == std::process::id()
        && let Some(page) = LATEST.lock().unwrap_or_else(PoisonError::into_inner).as_deref()
    {
        write(page);
    }
}

#[cfg(target_env = "gnu")]
fn record_exit_code() {
    use libc::{c_int, c_void};
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn record(code: c_int, _: *mut c_void) {
        with_latest(|page| page.fields().exit_code.store(u64::from(code as u8) + 1, SeqCst));
    }
    static REGISTER: std::sync::Once = std::sync::Once::new();
    // SAFETY: the handler ignores its argument, and its code stays mapped, since Python never unloads a module.
    REGISTER.call_once(|| _ = unsafe { on_exit(record, std::ptr::null_mut()) });
}
