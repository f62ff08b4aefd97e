//! Gets a call through to etcd while members die, pause, are cut off or hold an election.
//!
//! A call goes to the preferred member. If the answer is late it is sent to the next one too, and so on round the
//! members, while every earlier copy stays open: a silent member costs one short wait, and a slow cluster is still
//! heard. Going round more than once matters, because a follower loses whatever it forwarded to a dead leader.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etcd_client::{Client, ConnectOptions};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use instep_protocol::transfer::Latency;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Error, Result, lock};

/// A little more than etcd's own limit on a request, so a cluster that is merely slow gets to answer.
const DEADLINE: Duration = Duration::from_secs(8);
/// The deadline once every member has refused: long enough to ride out an election.
const REFUSED_DEADLINE: Duration = Duration::from_millis(1500);
/// The pause before going round again after a refusal.
const REFUSED_PAUSE: Duration = Duration::from_millis(20);
const MIN_PATIENCE: Duration = Duration::from_millis(50);
const MAX_PATIENCE: Duration = Duration::from_secs(1);
const WATCH_EVERY: Duration = Duration::from_millis(500);
/// A connection that is silent for this long is replaced, since after a cut TCP backs off for far longer.
const WATCH_TIMEOUT: Duration = Duration::from_secs(1);
/// A new connection begins with a lookup, which takes 5 s for each name server that is down.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

/// Writes wait for disks and reads mostly don't, so each has its own idea of late.
#[derive(Clone, Copy)]
pub enum Pace {
    Read,
    Write,
}

pub struct Endpoints {
    members: Vec<Arc<Member>>,
    /// The member that last answered first, or that last said it leads, which saves a hop.
    preferred: Arc<AtomicUsize>,
    latency: [Mutex<Latency>; 2],
    _watchers: JoinSet<()>,
}

impl Endpoints {
    pub fn new(connections: Vec<(String, ConnectOptions)>) -> Self {
        let member = |(url, options)| Arc::new(Member { url, options, client: Mutex::default() });
        let members: Vec<_> = connections.into_iter().map(member).collect();
        let preferred = Arc::new(AtomicUsize::new(0));
        let watch = |(index, member): (usize, &Arc<Member>)| member.clone().watch(index, preferred.clone());
        let _watchers = members.iter().enumerate().map(watch).collect();
        let latency = std::array::from_fn(|_| Mutex::new(Latency::new(MIN_PATIENCE, Duration::ZERO, MAX_PATIENCE)));
        Self { members, preferred, latency, _watchers }
    }

    /// The first answer to `request`, which must be safe to carry out many times.
    pub async fn call<T, F>(&self, pace: Pace, request: impl Fn(Client) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let (count, latency, request) = (self.members.len(), &self.latency[pace as usize], &request);
        let (start, first) = (Instant::now(), self.preferred.load(Ordering::Relaxed));
        let mut refusals: Vec<Option<String>> = vec![None; count];
        let mut open = FuturesUnordered::new();
        let (mut sent, mut next_send) = (0, start);
        loop {
            let deadline = start + if refusals.iter().all(Option::is_some) { REFUSED_DEADLINE } else { DEADLINE };
            // Tested here and not by a timer, which would round the first send up to the next millisecond.
            if Instant::now() >= next_send {
                let (index, sent_at) = ((first + sent) % count, Instant::now());
                open.push(async move { (index, sent_at, self.members[index].send(request).await) });
                sent += 1;
                // Copies are work for a cluster that may only be slow, so they thin out as the call ages.
                next_send = sent_at + lock(latency).patience().max(start.elapsed() / 8);
            }
            tokio::select! {
                biased;
                Some((index, sent_at, answer)) = open.next() => match answer {
                    Ok(answer) => {
                        lock(latency).record(sent_at.elapsed());
                        if index != first {
                            self.preferred.store(index, Ordering::Relaxed);
                        }
                        return Ok(answer);
                    }
                    Err(error) => {
                        refusals[index] = Some(describe(&error));
                        let pause = if sent < count { Duration::ZERO } else { REFUSED_PAUSE };
                        next_send = next_send.min(Instant::now() + pause);
                    }
                },
                () = sleep_until(deadline) => return Err(self.unavailable(&refusals)),
                () = sleep_until(next_send) => {}
            }
        }
    }

    fn unavailable(&self, refusals: &[Option<String>]) -> Error {
        if refusals.iter().flatten().any(|why| why.contains("database space exceeded")) {
            return Error::EtcdFull;
        }
        let reasons = self.members.iter().zip(refusals);
        let reasons = reasons.map(|(member, why)| format!("{}: {}", member.url, why.as_deref().unwrap_or("no answer")));
        Error::Etcd(reasons.collect::<Vec<_>>().join("; "))
    }
}

struct Member {
    url: String,
    options: ConnectOptions,
    /// Calls that find the cell empty share one attempt to connect, since each checks a password, slowly by design.
    client: Mutex<Arc<tokio::sync::OnceCell<Client>>>,
}

impl Member {
    async fn client(&self) -> Result<Client, etcd_client::Error> {
        let cell = lock(&self.client).clone();
        cell.get_or_try_init(|| Client::connect([&self.url], Some(self.options.clone()))).await.cloned()
    }

    /// Calls in flight keep the old connection.
    fn disconnect(&self) {
        *lock(&self.client) = Arc::default();
    }

    async fn send<T, F>(&self, request: impl Fn(Client) -> F) -> Result<T, etcd_client::Error>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let answer = request(self.client().await?).await;
        match &answer {
            Ok(_) => {}
            Err(etcd_client::Error::GRpcStatus(status)) if status.code() == tonic::Code::Unavailable => {}
            // Among these is a login that is out of date because an operator changed some permission.
            Err(_) => self.disconnect(),
        }
        answer
    }

    /// Replaces a connection that has fallen silent. One that is dialled during a cut stays silent after it, and one with a
    /// slow lookup needs its time. So a new one is begun every second beside the earlier ones, and the first to answer is kept.
    async fn redial(&self) {
        self.disconnect();
        let dial = || async {
            let mut client = Client::connect([&self.url], Some(self.options.clone())).await.ok()?;
            // An error is an answer too.
            client.status().await.ok();
            Some(client)
        };
        let (mut dialling, mut next_dial) = (FuturesUnordered::new(), Instant::now());
        loop {
            tokio::select! {
                Some(answer) = dialling.next() => if let Ok(client) = answer {
                    *lock(&self.client) = Arc::new(tokio::sync::OnceCell::new_with(client));
                    return;
                },
                () = sleep_until(next_dial) => {
                    dialling.push(timeout(FIRST_ANSWER_TIMEOUT, dial()));
                    next_dial = Instant::now() + WATCH_TIMEOUT;
                }
            }
        }
    }

    /// Keeps a live connection ready for the moment when it is needed, and notices when this member leads.
    async fn watch(self: Arc<Self>, index: usize, preferred: Arc<AtomicUsize>) {
        let mut has_answered = false;
        loop {
            let patience = if has_answered { WATCH_TIMEOUT } else { FIRST_ANSWER_TIMEOUT };
            match timeout(FIRST_ANSWER_TIMEOUT, self.client()).await {
                Ok(Ok(mut client)) => match timeout(patience, client.status()).await {
                    Ok(status) => {
                        has_answered = true;
                        if status.is_ok_and(|it| it.header().is_some_and(|header| header.member_id() == it.leader())) {
                            preferred.store(index, Ordering::Relaxed);
                        }
                    }
                    Err(_) if has_answered => self.redial().await,
                    Err(_) => self.disconnect(),
                },
                Ok(Err(_)) => {}
                Err(_) => self.disconnect(),
            }
            sleep(WATCH_EVERY).await;
        }
    }
}

/// The innermost cause, without gRPC's wrapping.
pub fn describe(error: &etcd_client::Error) -> String {
    let etcd_client::Error::GRpcStatus(status) = error else { return error.to_string() };
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    causes.last().map_or_else(|| status.message().to_owned(), ToString::to_string)
}
