//! What a coordinator with a page keeps in its directory: the log of the scalars, and the page's other charts.
//!
//! It is no part of the job's truth. A thread of its own does the writing, so a slow or full disk costs only lines of the log.

pub mod log;

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::{Duration, Instant};

use instep_protocol::{JobId, Step};
use tokio::sync::oneshot;

use self::log::{Log, Mark};

/// Tasks that may wait for a stuck disk. Later ones are dropped.
const QUEUE: usize = 4096;
/// A power loss may take this much, which the hosts or a replay report again.
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// The page must go on answering if the disk doesn't.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

type Task = Box<dyn FnOnce(&mut Files) + Send>;

#[derive(Clone)]
pub struct Archive(SyncSender<Task>);

impl Archive {
    pub fn start(dir: PathBuf) -> io::Result<Self> {
        let (sender, tasks) = mpsc::sync_channel(QUEUE);
        let files = Files { dir, log: None, unsynced_since: None, has_warned: false };
        std::thread::Builder::new().name("instep-archive".into()).spawn(move || files.serve(&tasks))?;
        Ok(Self(sender))
    }

    pub(crate) fn merge(&self, job: JobId, lines: String) {
        self.post(move |files| {
            files.unsynced_since.get_or_insert_with(Instant::now);
            files.with_log(job, |log| log.merge(&lines));
        });
    }

    /// The job stands at this step. After a restore its epochs repeat, so they don't show that later lines are void.
    pub(crate) fn cut_after(&self, job: JobId, step: Step) {
        self.post(move |files| _ = files.with_log(job, |log| log.cut_after(step)));
    }

    pub(crate) fn keep_until_written(&self, token: impl Send + 'static) {
        self.post(move |_| drop(token));
    }

    pub(crate) async fn last(&self, job: JobId) -> Option<Mark> {
        self.ask(move |files| files.with_log(job, |log| Ok(log.last))).await
    }

    /// See [`Log::read_after`].
    pub(crate) async fn read_after(&self, job: JobId, mark: Mark, is_last_page: bool) -> Option<String> {
        self.ask(move |files| files.with_log(job, |log| log.read_after(mark, is_last_page))).await
    }

    pub(crate) fn save_charts(&self, job: JobId, json: String) {
        self.post(move |files| {
            let (path, draft) = (files.charts(job), files.charts(job).with_extension("new"));
            let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft);
            file.and_then(|mut file| file.write_all(json.as_bytes())).and_then(|()| std::fs::rename(draft, path)).ok();
        });
    }

    pub(crate) async fn load_charts(&self, job: JobId) -> Option<String> {
        self.ask(move |files| std::fs::read_to_string(files.charts(job)).ok()).await
    }

    fn post(&self, task: impl FnOnce(&mut Files) + Send + 'static) {
        self.0.try_send(Box::new(task)).ok();
    }

    async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Files) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.post(move |files| drop(reply.send(question(files))));
        tokio::time::timeout(ANSWER_WITHIN, answer).await.ok()?.ok()?
    }
}

/// They are named by the job, since a directory may serve one job after another.
struct Files {
    dir: PathBuf,
    log: Option<(JobId, Log)>,
    unsynced_since: Option<Instant>,
    has_warned: bool,
}

impl Files {
    fn serve(mut self, tasks: &Receiver<Task>) {
        loop {
            match tasks.recv_timeout(SYNC_EVERY) {
                Ok(task) => task(&mut self),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if self.unsynced_since.take_if(|since| since.elapsed() >= SYNC_EVERY).is_some()
                && let Some(&(job, _)) = self.log.as_ref()
            {
                self.with_log(job, |log| log.sync());
            }
        }
    }

    fn charts(&self, job: JobId) -> PathBuf {
        self.dir.join(format!("charts-{job}.json"))
    }

    /// After an error the log is opened anew, which cuts a torn line off.
    fn with_log<T>(&mut self, job: JobId, work: impl FnOnce(&mut Log) -> io::Result<T>) -> Option<T> {
        let path = self.dir.join(format!("scalars-{job}.jsonl"));
        let log = match self.log.take() {
            Some((open, log)) if open == job => Ok(log),
            _ => std::fs::create_dir_all(&self.dir).and_then(|()| Log::open(&path)),
        };
        match log.and_then(|mut log| Ok((work(&mut log)?, log))) {
            Ok((outcome, log)) => {
                self.log = Some((job, log));
                Some(outcome)
            }
            Err(error) => {
                if !std::mem::replace(&mut self.has_warned, true) {
                    tracing::warn!("{} may lack some steps: {error}", path.display());
                }
                None
            }
        }
    }
}
