//! `--http`: the live page, metrics, health and timelines.
//!
//! All of it runs on a thread of its own, from a status that is fetched twice a second. So what the leader's loop pays
//! doesn't depend on how many are looking. Only a timeline is a question of its own. Each standby asks as often.

mod charts;
mod follow;
mod http;
mod metrics;
mod rates;
mod routes;
mod scalar_history;

use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use instep_net::Security;
use instep_protocol::message::{Answer, Command, Identity};
use instep_protocol::status::Status;
use instep_protocol::{JobId, Step};
use serde_json::json;
use tokio::sync::watch;

use self::charts::Charts;
use self::scalar_history::ScalarHistory;
use crate::archive::log;
use crate::{Archive, Client, Error, EventSender, Figures};

const REFRESH: Duration = Duration::from_millis(500);

/// What every request is answered from.
struct View {
    taken: Instant,
    job: Option<JobId>,
    committed: Step,
    json: Bytes,
    metrics: Bytes,
}

pub struct Monitor {
    listener: TcpListener,
    address: SocketAddr,
    security: Security,
}

impl Monitor {
    /// Listens on `HOST:PORT`, which must be a loopback address if there is no token.
    pub fn bind(address: &str, security: &Security) -> Result<Self, Error> {
        let failed = |cause| Error::Http(address.into(), cause);
        let found: Vec<_> = address.to_socket_addrs().map_err(failed)?.collect();
        if !found.iter().all(|at| security.allows(*at)) {
            return Err(failed(io::Error::other("with no token, only loopback is served\nhint: set INSTEP_TOKEN")));
        }
        let listener = TcpListener::bind(&*found).map_err(failed)?;
        listener.set_nonblocking(true).map_err(failed)?;
        Ok(Self { address: listener.local_addr().map_err(failed)?, listener, security: security.clone() })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Serves for as long as the process lives.
    pub fn spawn(self, event_sender: EventSender, archive: Archive) -> io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = {
            let _inside = runtime.enter();
            tokio::net::TcpListener::from_std(self.listener)?
        };
        let (publish, view) = watch::channel(None);
        let (pass_on, followed) = watch::channel(None);
        runtime.spawn(refresh(event_sender.clone(), archive.clone(), followed, publish));
        let site = routes::Site::new(self.security.clone(), event_sender.clone(), archive.clone(), view);
        let serve = move || {
            let tasks = tokio::task::LocalSet::new();
            tasks.spawn_local(follow::follow(event_sender, Client::new(self.security), archive, pass_on));
            tasks.block_on(&runtime, http::serve(listener, site));
        };
        std::thread::Builder::new().name("instep-http".into()).spawn(serve).map(drop)
    }
}

async fn refresh(
    event_sender: EventSender,
    archive: Archive,
    followed: watch::Receiver<Option<Box<Status>>>,
    publish: watch::Sender<Option<Arc<View>>>,
) {
    let mut history = History::default();
    while let Some(Identity { job, .. }) = event_sender.identify().await {
        if let Some(job) = job {
            history.follow_archive(job, &archive).await;
        }
        let Some(Answer::Status(status)) = event_sender.ask(Command::Status).await else { return };
        let followed = followed.borrow().clone();
        let leaders = if status.leading { Some(&*status) } else { followed.as_deref() };
        publish.send_replace(Some(Arc::new(history.view(&status, leaders))));
        tokio::time::sleep(REFRESH).await;
    }
}

/// What is remembered from one status to the next.
#[derive(Default)]
struct History {
    job: Option<JobId>,
    charts: Charts,
    /// They have a step that is not saved.
    are_charts_new: bool,
    totals: metrics::Totals,
    meter: rates::Meter,
    /// As far as the log has them.
    scalars: ScalarHistory,
}

impl History {
    async fn follow_archive(&mut self, job: JobId, archive: &Archive) {
        if self.job.replace(job) != Some(job) {
            let saved = archive.load_charts(job).await.and_then(|json| serde_json::from_str(&json).ok());
            (self.charts, self.scalars) = (saved.unwrap_or_default(), ScalarHistory::default());
        }
        if std::mem::take(&mut self.are_charts_new) {
            archive.save_charts(job, json!(self.charts).to_string());
        }
        let lines = archive.read_after(job, self.scalars.newest, true).await;
        self.scalars.update(&log::decode(&lines.unwrap_or_default()));
    }

    /// `leaders` is the leader's status, which on a standby is another.
    fn view(&mut self, status: &Status, leaders: Option<&Status>) -> View {
        let new = self.charts.update(leaders);
        self.are_charts_new |= !new.is_empty();
        if status.leading {
            self.totals.observe(new, status);
        }
        let mut scalars = self.scalars.clone();
        scalars.update(leaders.map_or(&[], |status| &status.scalars));
        let figures = Figures::of(status);
        let rates = leaders.and_then(|status| self.meter.update(Instant::now(), status));

        let history = json!({
            "every_ms": REFRESH.as_millis() as u64,
            "goodput": self.charts.goodput,
            "steps": self.charts.steps,
            "scalars": scalars.series,
        });
        View {
            taken: Instant::now(),
            job: self.job,
            committed: status.committed,
            json: json!({ "status": status, "figures": figures, "rates": rates, "history": history })
                .to_string()
                .into(),
            metrics: metrics::render(status, figures.as_ref(), &self.totals, &scalars).into(),
        }
    }
}
