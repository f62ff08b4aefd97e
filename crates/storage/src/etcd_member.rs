//! Commands that start real etcd members, and the safe way to bring one back.
//!
//! A member's disk may be old, and it can't know. If it voted with such a disk it could elect a leader that lacks
//! confirmed entries. So whenever the others have a quorum, it comes back as a new member that learns before it votes.
//!
//! The caller spawns and owns the processes. Every function here blocks, and those that talk to etcd must be able to
//! reach the members' client addresses.
//!
//! ```no_run
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # use {instep_storage::etcd_member::Cluster, std::time::Duration};
//! # let cluster = Cluster::new(vec![])?;
//! let mut child = cluster.fresh(0).spawn()?; // and likewise the others
//! child.kill()?;
//! child.wait()?;
//! child = cluster.restart(0, Duration::from_secs(30))?.spawn()?;
//! cluster.admit(0, Duration::from_secs(30))?;
//! # Ok(()) }
//! ```

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, io};

use etcd_client::{Client, MemberAddOptions};
use futures_util::future::{join_all, select_ok};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::error::{Doing, Error, Result};
use crate::ledger::endpoints::describe;

/// How long members that are up get to elect a leader, before we conclude that they can't.
const ELECTION_GRACE: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A refusal takes one round trip.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(200);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_EVERY: Duration = Duration::from_millis(50);

const FLAGS: &[&str] = &[
    "--heartbeat-interval=50",
    "--election-timeout=500",
    // A member that was cut off doesn't depose the leader when it returns.
    "--pre-vote=true",
    // This check refuses any change for five seconds after a connection is made. `restart` proves the quorum itself.
    "--strict-reconfig-check=false",
    // Bounds the entries that are kept in memory, and replayed at a start.
    "--snapshot-count=10000",
    "--logger=zap",
    "--log-level=warn",
];

#[derive(Clone, Debug)]
pub struct Member {
    pub name: String,
    /// Where it serves coordinators.
    pub client: SocketAddr,
    /// Where it serves the other members.
    pub peer: SocketAddr,
    /// Its data. [`Cluster::restart`] may delete this, so keep nothing else in it.
    pub dir: PathBuf,
}

impl Member {
    pub fn client_url(&self) -> String {
        format!("http://{}", self.client)
    }

    fn peer_url(&self) -> String {
        format!("http://{}", self.peer)
    }

    fn has_disk(&self) -> bool {
        let logs = crate::files::names(&self.dir.join("member/wal"));
        logs.is_ok_and(|names| names.iter().any(|name| name.ends_with(".wal")))
    }

    fn wipe(&self) -> Result<()> {
        match fs::remove_dir_all(self.dir.join("member")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other.doing("wipe", &self.dir),
        }
    }

    /// A linearizable read succeeds only through a quorum.
    async fn with_quorum(&self) -> Result<Client> {
        let mut client = ask(PROBE_TIMEOUT, Client::connect([self.client_url()], None)).await?;
        ask(PROBE_TIMEOUT, client.get("quorum", None)).await?;
        Ok(client)
    }

    /// Only a refusal proves that it is down. Silence may be a busy machine.
    async fn may_be_up(&self) -> bool {
        !matches!(timeout(REFUSAL_TIMEOUT, TcpStream::connect(self.client)).await, Ok(Err(_)))
    }

    fn is(&self, listed: &etcd_client::Member) -> bool {
        listed.peer_urls().contains(&self.peer_url())
    }
}

/// A fixed set of members, which the methods name by index.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub binary: PathBuf,
    pub members: Vec<Member>,
}

impl Cluster {
    /// Fails if there is no etcd to run.
    pub fn new(members: Vec<Member>) -> Result<Self> {
        Ok(Self { binary: binary()?, members })
    }

    /// What `--etcd` takes.
    pub fn client_urls(&self) -> Vec<String> {
        self.members.iter().map(Member::client_url).collect()
    }

    /// The command for a member's first start, when the whole cluster is new.
    pub fn fresh(&self, index: usize) -> Command {
        self.command(index, "new", self.members.iter())
    }

    /// Waits until the cluster serves.
    pub fn wait_ready(&self, patience: Duration) -> Result<()> {
        block_on(retry(patience, async || quorum(self.members.iter()).await.map(drop)))
    }

    /// The command for a member whose disk is known to be as it left it, so that it keeps its vote. `None` if it has no disk.
    pub fn resume(&self, index: usize) -> Option<Command> {
        self.members[index].has_disk().then(|| self.command(index, "existing", self.members.iter()))
    }

    /// Prepares the return of a member that is not running, and gives its command. Spawn it, then call [`Self::admit`].
    ///
    /// If the others have a quorum, it is wiped, removed and added as a learner. If not, it starts on its disk, since
    /// they may need its vote. If it has no disk either, this waits for their quorum, for up to `patience`.
    pub fn restart(&self, index: usize, patience: Duration) -> Result<Command> {
        let member = &self.members[index];
        if self.members.len() == 1 {
            return Ok(self.fresh(index));
        }
        block_on(async {
            if member.has_disk() && !self.others_have_quorum(index).await {
                return Ok(self.command(index, "existing", self.members.iter()));
            }
            retry(patience, async || self.add_as_learner(index).await).await
        })
    }

    /// Waits until a running member has caught up and votes, promoting it if it is a learner.
    pub fn admit(&self, index: usize, patience: Duration) -> Result<()> {
        let member = &self.members[index];
        block_on(retry(patience, async || {
            let mut client = quorum(self.members.iter()).await?;
            let list = ask(PROBE_TIMEOUT, client.member_list()).await?;
            if let Some(learner) = list.members().iter().find(|listed| member.is(listed) && listed.is_learner()) {
                // etcd refuses this until the learner has caught up.
                ask(CHANGE_TIMEOUT, client.member_promote(learner.id())).await?;
            }
            member.with_quorum().await.map(drop)
        }))
    }

    fn others(&self, index: usize) -> impl Iterator<Item = &Member> {
        self.members.iter().enumerate().filter(move |(other, _)| *other != index).map(|(_, member)| member)
    }

    async fn others_have_quorum(&self, index: usize) -> bool {
        let start = Instant::now();
        while start.elapsed() < ELECTION_GRACE {
            let up = join_all(self.others(index).map(Member::may_be_up)).await.into_iter().filter(|up| *up).count();
            if up <= self.members.len() / 2 {
                return false;
            }
            if quorum(self.others(index)).await.is_ok() {
                return true;
            }
            sleep(RETRY_EVERY).await;
        }
        false
    }

    /// Safe to repeat after failing at any point.
    async fn add_as_learner(&self, index: usize) -> Result<Command> {
        let member = &self.members[index];
        let mut client = quorum(self.others(index)).await?;
        // Wiped first, so that no later start finds the disk of a member that has been removed.
        member.wipe()?;
        let list = ask(PROBE_TIMEOUT, client.member_list()).await?;
        for old in list.members().iter().filter(|listed| member.is(listed)) {
            ask(CHANGE_TIMEOUT, client.member_remove(old.id())).await?;
        }
        let as_learner = Some(MemberAddOptions::new().with_is_learner());
        let added = ask(CHANGE_TIMEOUT, client.member_add([member.peer_url()], as_learner)).await?;
        // The newcomer asks any one member for the list, and exits if it isn't on it. A read brings each up to date.
        join_all(self.others(index).map(Member::with_quorum)).await;
        let listed = self.members.iter().filter(|member| added.member_list().iter().any(|listed| member.is(listed)));
        Ok(self.command(index, "existing", listed))
    }

    fn command<'a>(&self, index: usize, state: &str, cluster: impl Iterator<Item = &'a Member>) -> Command {
        let member = &self.members[index];
        let cluster: Vec<_> = cluster.map(|member| format!("{}={}", member.name, member.peer_url())).collect();
        let mut command = Command::new(&self.binary);
        command.args(["--name", &member.name, "--data-dir"]).arg(&member.dir);
        command.args(["--listen-client-urls", &member.client_url(), "--advertise-client-urls", &member.client_url()]);
        command.args(["--listen-peer-urls", &member.peer_url(), "--initial-advertise-peer-urls", &member.peer_url()]);
        command.args(["--initial-cluster", &cluster.join(","), "--initial-cluster-state", state]);
        command.args(FLAGS).stdin(Stdio::null());
        command
    }
}

/// The etcd to run: `$INSTEP_ETCD`, else `.tools/bin/etcd` in a folder above this executable, else the one on `PATH`.
pub fn binary() -> Result<PathBuf> {
    if let Some(path) = env::var_os("INSTEP_ETCD") {
        return Ok(path.into());
    }
    let (executable, path) = (env::current_exe().unwrap_or_default(), env::var_os("PATH").unwrap_or_default());
    let folders = executable.ancestors().map(|dir| dir.join(".tools/bin")).chain(env::split_paths(&path));
    let found = folders.map(|dir| dir.join("etcd")).find(|file| file.is_file());
    found
        .ok_or_else(|| Error::Config("etcd was not found; put it on PATH, set INSTEP_ETCD, or run `make tools`".into()))
}

/// A client of whichever of `members` first shows that it has a quorum.
async fn quorum(members: impl Iterator<Item = &Member>) -> Result<Client> {
    Ok(select_ok(members.map(|member| Box::pin(member.with_quorum()))).await?.0)
}

async fn ask<T>(limit: Duration, request: impl Future<Output = Result<T, etcd_client::Error>>) -> Result<T> {
    let answer = timeout(limit, request).await.map_err(|_| Error::Etcd("no quorum answered".into()))?;
    answer.map_err(|error| Error::Etcd(describe(&error)))
}

async fn retry<T, F: Future<Output = Result<T>>>(patience: Duration, attempt: impl Fn() -> F) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt().await {
            Err(Error::Etcd(_)) if start.elapsed() < patience => sleep(RETRY_EVERY).await,
            outcome => return outcome,
        }
    }
}

/// Runs `work` on a thread of its own, so that the caller may be inside a runtime or not.
fn block_on<T: Send>(work: impl Future<Output = Result<T>> + Send) -> Result<T> {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map_err(|error| Error::Interrupted(error.to_string()))?.block_on(work)
    };
    std::thread::scope(|scope| scope.spawn(run).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
