//! Reading a job's snapshots from outside the job, for `instep export` and `instep fork`.

mod hold;
mod older;
pub mod transfer;

use std::cmp::Reverse;
use std::io;
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use instep_agent::fetch::Fetcher;
use instep_coordinator::Client;
use instep_net::{Security, SecurityArgs};
use instep_protocol::Step;
use instep_protocol::commit::CommitRecord;
use instep_protocol::message::{Answer, Command};
use instep_protocol::piece::ExportHold;
use instep_protocol::reserve::KeptReserve;
use instep_protocol::saved::Manifest;
use instep_storage::{Disk, Store};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use self::hold::{Hold, Route};
pub use self::older::Unrecorded;

/// How long a leader is waited for while only standbys answer.
const ELECTION: Duration = Duration::from_secs(60);
/// How long a leader that is starting is waited for, and how often it is asked meanwhile.
const TAKEOVER: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(100);
/// With a store, a host's disk has a commit record a moment after its workers have the receipts.
const RECORD_ON_DISKS: Duration = Duration::from_secs(2);
/// The most time between two looks for a step that is being saved. Each may list a store.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// How long such a step is waited for, in seconds.
pub const DEFAULT_WAIT_S: u64 = 600;

pub enum Failure {
    /// This slice can't be had, so another snapshot is worth a try.
    Missing(String),
    Write(io::Error),
    Other(anyhow::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Write(error)
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Other(error)
    }
}

/// Runs a command's `work`, or drops it at a signal. `if_dropped` tells the user what that has left.
pub fn run<T>(if_dropped: &str, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    // Every file of every directory's snapshots is kept open, and so is a connection to every host.
    crate::raise_limit_on_open_files();
    instep_agent::malloc::limit_arenas(1);
    crate::block_on(async {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            outcome = work => outcome,
            _ = interrupt.recv() => bail!("interrupted, so {if_dropped}"),
            _ = terminate.recv() => bail!("terminated, so {if_dropped}"),
        }
    })
}

/// Where a job's saved data is looked for.
pub struct Source {
    coordinators: Vec<String>,
    client: Client,
    dirs: Vec<PathBuf>,
    store: Option<Store>,
    /// The directories are read in full, which also finds the pieces behind a damaged one.
    is_thorough: bool,
    has_warned: bool,
}

impl Source {
    pub fn new(
        coordinators: &[String],
        dirs: Vec<PathBuf>,
        store: Option<&str>,
        security: &SecurityArgs,
    ) -> anyhow::Result<Self> {
        let store = store.map(Store::open_patiently).transpose()?;
        let client = Client::new(if coordinators.is_empty() { Default::default() } else { security.load()? });
        Ok(Self { coordinators: coordinators.to_vec(), client, dirs, store, is_thorough: false, has_warned: false })
    }

    pub async fn look(&mut self) -> anyhow::Result<Found> {
        let found = if self.coordinators.is_empty() {
            look_at(&self.dirs, self.store.clone(), self.is_thorough).await?
        } else {
            ask_leader(&self.coordinators, &self.client, self.store.clone()).await?
        };
        if !std::mem::replace(&mut self.has_warned, true) {
            found.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        }
        Ok(found)
    }

    /// The same, once the job is not about to keep `step`. A receipt comes before the snapshot of its step is saved.
    pub async fn look_for(&mut self, step: Step, patience: Duration) -> anyhow::Result<Found> {
        let (began, mut has_said_so) = (Instant::now(), false);
        loop {
            let has_exited = self.has_exited();
            let found = self.look().await?;
            let (record, waited) = (&found.newest, began.elapsed());
            let is_saved = record.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == step);
            let is_coming = record.step == step || (record.step < step && waited < RECORD_ON_DISKS);
            if !record.kept.lacks(step) || is_saved || !is_coming || has_exited {
                return Ok(found);
            }
            ensure!(
                waited < patience,
                "step {step} is not kept yet, after {} s\nhint: `instep status` says what the job waits for. If it is not \
                 running, start it, which saves that step first",
                waited.as_secs()
            );
            if waited >= RECORD_ON_DISKS && !std::mem::replace(&mut has_said_so, true) {
                eprintln!("waiting for the job to save step {step}");
            }
            sleep((waited / 4).clamp(ASK_EVERY, LONGEST_PAUSE)).await;
        }
    }

    /// Whether this is the directory of a job on one machine that is not running.
    fn has_exited(&self) -> bool {
        matches!(&self.dirs[..], [dir] if matches!(crate::local_job::address(dir), Ok(None)))
    }

    /// A slice is missing. Returns whether the next look may find more.
    pub fn look_closer(&mut self) -> bool {
        !self.dirs.is_empty() && !std::mem::replace(&mut self.is_thorough, true)
    }
}

/// Where snapshots are, and how far the job is known to have got.
pub struct Found {
    /// Newest first.
    pub manifests: Vec<Arc<Manifest>>,
    pub fetcher: Fetcher,
    route: Route,
    pub committed: Step,
    /// The newest commit record, which not every host may have saved.
    pub newest: Arc<CommitRecord>,
    /// The job's last step, if its leader, a host's directory or the store says that it has ended.
    pub ended_at: Option<Step>,
    warnings: Vec<String>,
    /// The newest records of the store and of each disk, and those of the older states that disks keep.
    records: Vec<Arc<CommitRecord>>,
    reserves: Vec<KeptReserve>,
}

impl Found {
    /// The snapshot of a kept step, or the newest if that is of this step. An old disk or a backup may have one that the
    /// job no longer keeps.
    pub async fn of_step(&self, step: Step) -> anyhow::Result<Arc<Manifest>> {
        let newest = self.newest.snapshot.as_ref();
        if let Some(snapshot) = newest.filter(|it| it.step == step).or(self.newest.kept.of_step(step)) {
            return Ok(snapshot.clone());
        }
        let Some(newest) = newest else { bail!("no snapshot was found") };
        for older in self.all_states().await?.into_iter().filter(|older| older.step == step) {
            if self.fetcher.slices(Vec::from_iter(older.location(0)), |_, _| async {}).await.is_ok() {
                return Ok(older);
            }
        }
        let kept = Vec::from_iter(self.newest.kept.iter().map(|kept| kept.step.to_string()));
        let others = match kept.join(", ") {
            list if list.is_empty() && self.newest.kept.policy.every > 0 => "the job has kept no step yet".into(),
            list if list.is_empty() => "the job keeps no steps, which takes --keep-every or `instep keep`".into(),
            list => format!("the kept steps are {list}"),
        };
        let is_missed = self.newest.kept.missed().contains(&step);
        let why = if is_missed { ", since every copy of one of its slices was lost" } else { "" };
        bail!("step {step} is not kept{why}\nhint: {others}. The newest snapshot is of step {}", newest.step)
    }

    /// The newest step that the store's objects show, if neither the store nor a disk has its record.
    pub async fn unrecorded(&self) -> anyhow::Result<Option<Unrecorded>> {
        match self.route.store() {
            Some(store) => older::unrecorded(store, &self.newest).await,
            None => Ok(None),
        }
    }

    /// Reads a snapshot, while a running job is asked to keep it. A job that has ended needs no hold, so the reading never
    /// waits for one.
    pub async fn holding(
        &self,
        manifest: &Manifest,
        read: impl Future<Output = Result<(), Failure>>,
    ) -> Result<(), Failure> {
        let (job, export) = (manifest.owner.job, instep_agent::random());
        let hold = ExportHold { job, export, snapshot: manifest.id, step: manifest.step, bytes_read: 0 };
        let mut hold = Hold::new(self.route.clone(), hold);
        let outcome = hold.during(&self.fetcher, read).await;
        if let (Err(Failure::Missing(_)), Some(why)) = (&outcome, &hold.refusal) {
            eprintln!("warning: the job could not be asked to keep its snapshot: {why}");
            eprintln!("hint: to export a running job, use --join, or allow writes to `holds/` in its store");
        }
        outcome
    }
}

/// A standby may wait for many seconds before it takes over, as on a starved machine.
async fn first_answer(coordinators: &[String], client: &Client) -> Result<Answer, instep_coordinator::Error> {
    let began = Instant::now();
    loop {
        let outcome = client.ask(coordinators, &Command::Snapshot).await;
        let may_wait = matches!(outcome, Err(instep_coordinator::Error::NoLeader(_))) && began.elapsed() < ELECTION;
        if !may_wait || client.ask(coordinators, &Command::Status).await.is_err() {
            return outcome;
        }
    }
}

async fn ask_leader(coordinators: &[String], client: &Client, store: Option<Store>) -> anyhow::Result<Found> {
    let mut answer = first_answer(coordinators, client).await?;
    let began = Instant::now();
    while matches!(answer, Answer::Waiting(_)) && began.elapsed() < TAKEOVER {
        sleep(ASK_EVERY).await;
        answer = client.ask(coordinators, &Command::Snapshot).await?;
    }
    match answer {
        Answer::Snapshot { record, hosts, store: url, ended_at } => {
            let mut fetcher = Fetcher::new(client.security().clone(), []);
            fetcher.peers = Arc::new(hosts);
            // The hosts may well be enough on a machine that can't open the job's store.
            fetcher.store = store.or_else(|| Store::open_patiently(&url?).ok());
            Ok(Found {
                manifests: Vec::from_iter(record.snapshot.clone()),
                fetcher,
                route: Route::Coordinators(coordinators.to_vec(), Box::new(client.clone())),
                committed: record.step,
                newest: record,
                ended_at,
                warnings: Vec::new(),
                records: Vec::new(),
                reserves: Vec::new(),
            })
        }
        Answer::Refused(why) => bail!(why),
        Answer::Waiting(reason) => bail!("the leader is still waiting for {reason}"),
        _ => bail!("the leader's answer makes no sense"),
    }
}

async fn look_at(dirs: &[PathBuf], store: Option<Store>, is_thorough: bool) -> anyhow::Result<Found> {
    let open = |dir: &PathBuf| {
        ensure!(dir.join("pieces").is_dir(), "no host has run in {}", dir.display());
        let open = if is_thorough { Disk::open_read_only } else { Disk::open_unverified };
        Ok(Arc::new(open(&dir.join("pieces"))?))
    };
    // All at once, so that running hosts have the same snapshot.
    let disks = std::thread::scope(|scope| {
        let openings: Vec<_> = dirs.iter().map(|dir| scope.spawn(move || open(dir))).collect();
        let join = |opening: std::thread::ScopedJoinHandle<_>| opening.join().unwrap_or_else(|it| resume_unwind(it));
        openings.into_iter().map(join).collect::<anyhow::Result<Vec<_>>>()
    })?;
    let mut warnings = Vec::new();
    let mut records: Vec<Arc<CommitRecord>> =
        disks.iter().flat_map(|disk| [disk.record(), disk.older_record()]).flatten().collect();
    if let Some(store) = &store
        && let Some(found) = store.repeat(|| store.newest_record()).await?
    {
        if found.is_followed_by_damage {
            warnings.push("the store's newest commit record is damaged, so an earlier one is used".into());
        }
        records.push(found.record);
    }
    records.sort_by_key(|record| Reverse(record.id));
    // A backup on which a leader has merely started has a later term than the job itself.
    let has_all = |record: &Arc<CommitRecord>| !records.iter().any(|other| record.lacks_steps_of(other, None));
    match records.iter().position(has_all) {
        Some(place) => records[..=place].rotate_right(1),
        None => ensure!(
            records.is_empty(),
            "these hold two histories of the job, and both have committed steps\nhint: give the directories or the store of only one"
        ),
    }
    let newest = records.first().cloned().unwrap_or_default();
    ensure!(records.iter().all(|record| record.job == newest.job), "these hold snapshots of different jobs");
    if newest.is_closing {
        let store = newest.store.as_deref().unwrap_or("its hosts' disks alone");
        warnings.push(format!("after step {} the job moved to {store}, where it may have gone further", newest.step));
    }

    // An older record's snapshot will do if the newest can't be read, unless its step has since been given up.
    let kept_snapshot = |record: &Arc<CommitRecord>| {
        record.snapshot.clone().filter(|snapshot| newest.contains(record, Some(snapshot.step)))
    };
    let mut manifests = Vec::from_iter(records.iter().filter_map(kept_snapshot));
    manifests.sort_by_key(|manifest| Reverse(manifest.step));
    let mut ended_at = newest.is_of_an_end().then_some(newest.step);
    for disk in &disks {
        ended_at = ended_at.max(disk.last_step(&newest)?);
    }
    let reserves = disks.iter().filter_map(|disk| disk.reserve()).collect();
    let mut fetcher = Fetcher::new(Security::default(), disks);
    let route = store.clone().map_or(Route::None, Route::Store);
    fetcher.store = store;
    let committed = newest.confirmed.unwrap_or_default();
    Ok(Found { manifests, fetcher, route, committed, newest, ended_at, warnings, records, reserves })
}
