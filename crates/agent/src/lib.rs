//! The shell on each host. It runs the host's machine, and decides nothing itself.
//!
//! Three groups of threads keep out of each other's way. The control thread has the machine, the links to the
//! coordinators and the workers' sockets, and never touches a tensor or a disk, so heartbeats don't queue. The data
//! threads fetch, and the lanes sum and exchange. Four more write to the disk.

mod aside;
mod child;
mod collective;
mod control;
mod coordinator_list;
mod coordinators;
mod delegates;
mod disk_scheduler;
mod disk_writer;
pub mod environment;
mod event_sender;
pub mod fetch;
mod hangs;
mod kept_slices;
mod launcher;
mod lent_slices;
mod limits;
mod locals;
pub mod malloc;
mod memory;
mod message;
mod notices;
mod priority;
pub mod process_tree;
mod processes;
mod restarts;
mod result_buffers;
mod saver;
mod signals;
mod traffic;
mod worker_listener;

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use instep_net::{Listener, Security};
use instep_protocol::departure::KeepReason;
use instep_protocol::membership::HostInfo;
use instep_protocol::{HostId, Step};
use instep_storage::Disk;
use instep_worker::heap::Heap;
use tokio::runtime;
use tokio::sync::mpsc;

use self::control::Control;
use self::launcher::JobStage;
pub use self::launcher::Outcome;
pub use self::message::{PieceAnswer, PieceRequest, Purpose, ToPeer};
pub use self::notices::Notices;
pub use self::priority::raise_thread_priority;
pub use self::restarts::RestartPolicy;

/// The longest that the exit waits for the disk, and for the agent's threads to let go of shared memory.
const SHUTDOWN_WAIT: Duration = Duration::from_secs(2);

pub struct Options {
    pub coordinators: Vec<String>,
    pub security: Security,
    /// Where the host keeps its pieces.
    pub dir: PathBuf,
    /// `HOST:PORT` to listen on for peers, and the host by which they reach that.
    pub listen: String,
    pub advertise: String,
    pub name: Option<String>,
    pub zone: Option<String>,
    pub program_version: Option<String>,
    pub workers: u32,
    pub source: Source,
    /// Where to watch for a notice of preemption, besides signals.
    pub notices: Option<Notices>,
    /// The operator says that the program no longer changes the state after this step.
    pub mended_after: Option<instep_protocol::Step>,
    /// `--memory` and `--disk`, in bytes.
    pub memory: Option<u64>,
    pub disk: Option<u64>,
}

/// Where workers come from.
pub enum Source {
    /// The agent starts them, and restarts those that fail.
    Launch {
        command: Vec<OsString>,
        /// Of each worker.
        processes: u32,
        policy: RestartPolicy,
        /// The step after which the job takes its optimizers' settings from this program.
        adopt_settings: Option<u64>,
    },
    /// Others start them, pointed at this socket. `ephemeral`: the agent ends with its standard input.
    Attach { socket: String, ephemeral: bool },
    /// There are none: the host only offers its disk, and signals are left to the caller.
    Absent,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Storage(#[from] instep_storage::Error),
    #[error(transparent)]
    Net(#[from] instep_net::Error),
    #[error("can't {0}: {1}")]
    System(String, std::io::Error),
    #[error("the job turned this host away: {0}")]
    TurnedAway(String),
    #[error("keep this disk ({dir}): {1}", dir = .0.display())]
    KeepDisk(PathBuf, KeepReason),
}

fn failed_to(what: impl Into<String>) -> impl FnOnce(std::io::Error) -> Error {
    |error| Error::System(what.into(), error)
}

/// Runs a host until its workers are done and the job can do without it.
pub fn run(options: Options) -> Result<Outcome, Error> {
    let disk = Arc::new(Disk::open(&options.dir)?);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // rustls allocates for each record, so lanes that shared an arena would wait for its lock.
    malloc::limit_arenas(4 + cores.min(instep_reduce::MOST_LANES) as i32);
    let mut data = runtime::Builder::new_multi_thread();
    // These encrypt all that goes to a bucket or to a joiner.
    let threads = cores.div_ceil(4).min(2).max(cores / 16);
    let data = data.worker_threads(threads).thread_name("instep-data").enable_all().build();
    let data = data.map_err(failed_to("start threads"))?;
    data.spawn(malloc::manage_freed_memory());
    let listener = data.block_on(Listener::bind(&options.listen, &options.security))?;
    let host = introduce(&options, &disk, listener.local_addr().port());
    tracing::debug!("host {} is {} at {}", host.id, host.name, host.address);

    let socket = match &options.source {
        Source::Attach { socket, .. } => socket.clone(),
        Source::Launch { .. } | Source::Absent => format!("@instep-{}", host.id),
    };
    let door = worker_listener::open(&socket).map_err(failed_to(format!("listen for workers on {socket}")))?;
    let (tidings, heard) = mpsc::unbounded_channel();
    let control = Control::new(host, &options, disk.clone(), listener, data.handle().clone(), tidings)?;
    let (event_sender, heap) = (control.event_sender(), control.heap());
    let (coordinators, security) = (options.coordinators.clone(), options.security.clone());
    let thread = std::thread::Builder::new().name("instep-control".into());
    let control_runtime = single_threaded()?;
    let control_thread = thread
        .spawn(move || {
            raise_thread_priority();
            control_runtime.block_on(control.run(door, coordinators, security))
        })
        .map_err(failed_to("start threads"))?;

    // Children die with the thread that started them, so that is this one, which lasts.
    let mut stage = JobStage::Other;
    let outcome = single_threaded()?.block_on(launcher::supervise(&options, &socket, &event_sender, heard, &mut stage));
    if let (
        Ok(Outcome::Succeeded | Outcome::Preempted | Outcome::Evicted) | Err(Error::KeepDisk(..)),
        JobStage::Ended(end),
    ) = (&outcome, stage)
    {
        mark_end(disk, end.last);
    }
    data.shutdown_background();
    let are_workers_gone = match outcome {
        Ok(outcome) => outcome != Outcome::Interrupted,
        Err(ref error) => matches!(error, Error::KeepDisk(..)),
    };
    if are_workers_gone && matches!(options.source, Source::Launch { .. }) {
        event_sender.post(event_sender::Event::Shutdown);
        free_shared_memory(heap, &control_thread);
    }
    outcome
}

/// Notes for `instep export` that the job has ended after `step`. A disk that hangs must not hold up the exit.
fn mark_end(disk: Arc<Disk>, step: Step) {
    let (done, saved) = std::sync::mpsc::channel();
    std::thread::Builder::new().spawn(move || done.send(disk.save_end(step)).ok()).ok();
    if let Ok(Err(error)) = saved.recv_timeout(SHUTDOWN_WAIT) {
        tracing::warn!("can't note that the job has ended after step {step}: {error}");
    }
}

/// Empties the heap, but only once no thread can read it: a write that is still going on must never save zeros.
fn free_shared_memory(heap: Arc<Heap>, control_thread: &JoinHandle<()>) {
    let deadline = Instant::now() + SHUTDOWN_WAIT;
    while (Arc::strong_count(&heap) > 1 || !control_thread.is_finished()) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(2));
    }
    Arc::into_inner(heap).into_iter().for_each(Heap::discard);
}

fn single_threaded() -> Result<runtime::Runtime, Error> {
    runtime::Builder::new_current_thread().enable_all().build().map_err(failed_to("start threads"))
}

fn introduce(options: &Options, disk: &Disk, port: u16) -> HostInfo {
    let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
    HostInfo {
        id: HostId { disk: disk.id(), boot: random() as u32 % HostId::LOST_BOOT },
        address: format!("{}:{port}", options.advertise),
        name: options.name.clone().unwrap_or_else(|| format!("{machine}:{port}")),
        zone: options.zone.clone().unwrap_or_default(),
        cores: std::thread::available_parallelism().map_or(1, |cores| cores.get().try_into().unwrap_or(u16::MAX)),
        ..HostInfo::default()
    }
}

/// Different in every call of every process.
pub fn random() -> u64 {
    std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), std::process::id())
}

/// Locks state that every holder leaves whole at each point where it could panic.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A task that ends when this is dropped.
struct Task(tokio::task::JoinHandle<()>);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}
