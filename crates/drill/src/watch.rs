//! Asks the coordinators for the job's status, as an operator would, and listens for Ctrl-C.

use std::io;
use std::sync::mpsc::Sender;
use std::time::Duration;

use instep_net::{Frame, Security};
use instep_protocol::message::{Answer, Command, Greeting};
use instep_protocol::status::{Phase, Status};
use instep_workload::During;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::init::NewJob;
use crate::news::News;

/// A leader on a crowded machine can be slow, and asking the next one wouldn't help.
pub const PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(100);

/// Whom to ask, and how often.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Wish {
    /// The control machines under no fault. One that is cut off would still answer us, and claim to lead.
    pub controls: Vec<(u32, String)>,
    pub every: Duration,
}

/// The thread ends when the wish is dropped. It also creates `new_job`.
pub fn start(security: Security, new_job: Option<NewJob>, news: Sender<News>) -> io::Result<watch::Sender<Wish>> {
    let (wish, wishes) = watch::channel(Wish::default());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (mut signals, news) = (runtime.block_on(async { signal(kind) })?, news.clone());
        runtime.spawn(async move { while signals.recv().await.is_some() && news.send(News::Interrupted).is_ok() {} });
    }
    if let Some(new_job) = new_job {
        runtime.spawn(new_job.create(security.clone()));
    }
    let thread = std::thread::Builder::new().name("watch".to_owned());
    thread.spawn(move || {
        runtime.block_on(keep_asking(wishes, &security, &news));
        // The handlers stay installed, so a signal would now be lost, and the report might take a while.
        for number in [libc::SIGINT, libc::SIGTERM] {
            // SAFETY: the default action involves no code of ours.
            unsafe { libc::signal(number, libc::SIG_DFL) };
        }
    })?;
    Ok(wish)
}

async fn keep_asking(mut wishes: watch::Receiver<Wish>, security: &Security, news: &Sender<News>) {
    let mut leader = 0;
    loop {
        let mut wish = wishes.borrow_and_update().clone();
        wish.controls.sort_by_key(|&(control, _)| control != leader);
        let round = async {
            let began = Instant::now();
            for (control, address) in &wish.controls {
                if let Ok(Some(status)) = timeout(PATIENCE, ask(address, security)).await {
                    leader = *control;
                    news.send(News::Status(leader, status)).ok();
                    return sleep_until(began + wish.every).await;
                }
            }
            sleep_until(began + if wish.controls.is_empty() { PATIENCE } else { RETRY }).await;
        };
        tokio::select! {
            () = round => {}
            changed = wishes.changed() => if changed.is_err() { return },
        }
    }
}

/// `None` unless the leader is at that address.
pub async fn ask(address: &str, security: &Security) -> Option<Box<Status>> {
    let (mut reader, mut writer) = instep_net::dial(address, security).await.ok()?;
    writer.send(Frame::of(&Greeting::Operator(Command::Status))).await.ok()?;
    match reader.recv().await.ok()? {
        (Answer::Status(status), _) if status.leader.as_deref() == Some(address) => Some(status),
        _ => None,
    }
}

/// The moments that a fault can be held for, and that the job is in.
pub fn moments(status: &Status) -> Vec<During> {
    // The leader's "commit" begins with a step's last round, and a small model has hardly any other.
    let few_rounds = status.steps.last().is_none_or(|times| times.rounds <= 2);
    let all = [
        (During::Round, status.phase == Phase::Round || (status.phase == Phase::Commit && few_rounds)),
        (During::Commit, status.phase == Phase::Commit),
        (During::Snapshot, status.snapshotting),
        (During::CatchUp, !status.learners.is_empty()),
    ];
    all.into_iter().filter_map(|(moment, now)| now.then_some(moment)).collect()
}

/// Often enough not to miss the moment.
pub fn period(moment: During) -> Duration {
    Duration::from_millis(if matches!(moment, During::Round | During::Commit) { 1 } else { 5 })
}
