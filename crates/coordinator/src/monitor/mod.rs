//! `--http`: the live page, metrics, health and timelines.
//!
//! All of it runs on a thread of its own, from a status that is fetched twice a second. So what the leader's loop pays
//! doesn't depend on how many are looking. Only a timeline is a question of its own.

mod http;
mod metrics;
mod routes;
mod scalar_history;

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use instep_net::Security;
use instep_protocol::Step;
use instep_protocol::message::{Answer, Command};
use instep_protocol::status::Status;
use serde_json::json;
use tokio::sync::watch;

use self::scalar_history::ScalarHistory;
use crate::figures::Parts;
use crate::{Error, EventSender, Figures};

const REFRESH: Duration = Duration::from_millis(500);
/// How much the page's charts show: five minutes of goodput, and this many steps.
const GOODPUT_POINTS: usize = 600;
const STEP_POINTS: usize = 160;

/// What every request is answered from.
struct View {
    taken: Instant,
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
    pub fn spawn(self, event_sender: EventSender) -> io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = {
            let _inside = runtime.enter();
            tokio::net::TcpListener::from_std(self.listener)?
        };
        let (publish, view) = watch::channel(None);
        runtime.spawn(refresh(event_sender.clone(), publish));
        let site = routes::Site::new(self.security, event_sender, view);
        let serve = move || tokio::task::LocalSet::new().block_on(&runtime, http::serve(listener, site));
        std::thread::Builder::new().name("instep-http".into()).spawn(serve).map(drop)
    }
}

async fn refresh(event_sender: EventSender, publish: watch::Sender<Option<Arc<View>>>) {
    let mut history = History::default();
    while let Some(Answer::Status(status)) = event_sender.ask(Command::Status).await {
        publish.send_replace(Some(Arc::new(history.view(&status))));
        tokio::time::sleep(REFRESH).await;
    }
}

/// What is remembered from one status to the next.
#[derive(Default)]
struct History {
    goodput: VecDeque<Option<f64>>,
    steps: VecDeque<(Step, Parts)>,
    /// When the newest of those was committed. Unlike its number, that never goes back.
    seen_ms: f64,
    totals: metrics::Totals,
    scalars: ScalarHistory,
}

impl History {
    fn view(&mut self, status: &Status) -> View {
        let seen_ms = self.seen_ms;
        for step in status.steps.iter().filter(|step| step.at_ms > seen_ms) {
            self.totals.observe(Parts::of(step));
            self.steps.push_back((step.step, Parts::of(step)));
            self.seen_ms = step.at_ms;
        }
        self.scalars.update(&status.scalars);
        let figures = Figures::of(status);
        self.goodput.push_back(figures.as_ref().map(|figures| (figures.goodput * 1e3).round() / 1e3));
        self.goodput.drain(..self.goodput.len().saturating_sub(GOODPUT_POINTS));
        self.steps.drain(..self.steps.len().saturating_sub(STEP_POINTS));

        let history = json!({
            "every_ms": REFRESH.as_millis() as u64,
            "goodput": self.goodput,
            "steps": self.steps,
            "scalars": self.scalars.series,
        });
        View {
            taken: Instant::now(),
            committed: status.committed,
            json: json!({ "status": status, "figures": figures, "history": history }).to_string().into(),
            metrics: metrics::render(status, figures.as_ref(), &self.totals, &self.scalars).into(),
        }
    }
}
