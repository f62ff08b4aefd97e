//! Making TCP connections and taking them. Nobody gets one until the handshake is over.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::mem::{Discriminant, discriminant};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{self, Handle};
use tokio::sync::Notify;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until, timeout};

use crate::handshake::{Side, shake};
use crate::{Error, Reader, Security, Writer, counters, look_up};

/// A whole fleet may reconnect in the same moment.
const BACKLOG: u32 = 4096;
/// Three round trips, with room for lost packets and a busy machine.
const HANDSHAKE_DEADLINE: Duration = Duration::from_secs(10);
/// The most handshakes at once. They also get at most a quarter of the process's descriptors.
const MAX_HANDSHAKES: u64 = 2048;
/// The most handshakes that have been evicted and have yet to end.
const MOST_EVICTIONS: usize = 32;
/// With no room for another handshake, the oldest makes way, but only once it has had this long.
const FAIR_CHANCE: Duration = Duration::from_millis(100);
/// How long to leave the socket alone after `accept` fails, as it does when descriptors run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// A flood of strangers gets one log line this often for each reason, so that a port scan doesn't hide a wrong token.
const COMPLAINT_GAP: Duration = Duration::from_secs(5);
/// Frees the sockets of machines that vanished. FailureDetector is judged elsewhere, and far sooner.
const KEEPALIVE: Duration = Duration::from_secs(30);

/// Connects to `HOST:PORT` and runs the handshake. The caller sets the deadline.
pub async fn dial(addr: &str, security: &Security) -> Result<(Reader, Writer), Error> {
    dial_any(addr, security, Arc::default()).await
}

/// As [`dial`], but the other end's kernel must accept the connection within `limit`, and `on_accepted` is called then.
/// The handshake gets as long as a listener allows. A busy process is slow with it, and another dial would only add to its load.
pub async fn dial_within(addr: &str, security: &Security, limit: Duration, on_accepted: impl FnOnce()) -> Outcome {
    let accepted = Arc::new(Notify::new());
    let mut dial = std::pin::pin!(dial_any(addr, security, accepted.clone()));
    tokio::select! {
        biased;
        outcome = &mut dial => return outcome,
        in_time = timeout(limit, accepted.notified()) => in_time.map_err(io::Error::from)?,
    }
    on_accepted();
    timeout(HANDSHAKE_DEADLINE, dial).await.map_err(io::Error::from)?
}

async fn dial_any(addr: &str, security: &Security, accepted: Arc<Notify>) -> Outcome {
    match resolve(addr, security).await?.as_slice() {
        &[only] => dial_one(only, security, &accepted).await,
        several => dial_all(several, security, &accepted).await,
    }
}

/// Dials all of a name's addresses at once, so that a dead one can't use up the deadline. The first to succeed is taken.
async fn dial_all(addresses: &[SocketAddr], security: &Security, accepted: &Arc<Notify>) -> Outcome {
    let mut dials = JoinSet::new();
    for &address in addresses {
        let (security, accepted) = (security.clone(), accepted.clone());
        dials.spawn(async move { dial_one(address, &security, &accepted).await });
    }
    let mut failure = Error::from(io::Error::from(io::ErrorKind::AddrNotAvailable));
    while let Some(Ok(outcome)) = dials.join_next().await {
        match outcome {
            Ok(connection) => return Ok(connection),
            // A rejection says more than a closed port does.
            Err(_) if failure.is_rejection() => {}
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

async fn dial_one(address: SocketAddr, security: &Security, accepted: &Notify) -> Outcome {
    let tcp = TcpStream::connect(address).await?;
    // Dialling a dead local port in the ephemeral range can connect a socket to itself, which is no rejection.
    if tcp.local_addr()? == tcp.peer_addr()? {
        return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
    }
    tune(&tcp)?;
    accepted.notify_one();
    counters::add_handshake();
    shake(tcp, Side::Dialler, security).await
}

async fn resolve(addr: &str, security: &Security) -> Result<Vec<SocketAddr>, Error> {
    let (allowed, refused): (Vec<_>, Vec<_>) =
        look_up(addr).await?.into_iter().partition(|&found| security.allows(found));
    if allowed.is_empty() && !refused.is_empty() {
        return Err(Error::NotLoopback(addr.to_owned()));
    }
    Ok(allowed)
}

fn tune(tcp: &TcpStream) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    sockopt::set_socket_keepalive(tcp, true)?;
    sockopt::set_tcp_keepidle(tcp, KEEPALIVE)?;
    Ok(sockopt::set_tcp_keepintvl(tcp, KEEPALIVE)?)
}

/// A listening socket that yields only connections that have proved the token.
pub struct Listener {
    socket: TcpListener,
    local: SocketAddr,
    security: Security,
    handshake_thread: Handle,
    handshakes: JoinSet<(Arrival, Outcome)>,
    /// The running handshakes, oldest first.
    pending: BTreeMap<Arrival, AbortHandle>,
    room: usize,
    paused_until: Option<Instant>,
    complaints: Complaints,
    on_earlier_version: Box<dyn Fn(SocketAddr) + Send + Sync>,
}

type Arrival = (Instant, SocketAddr);
type Outcome = Result<(Reader, Writer), Error>;

impl Listener {
    /// Listens on `HOST:PORT`, which must be a loopback address if there is no token.
    pub async fn bind(addr: &str, security: &Security) -> Result<Self, Error> {
        let failed = |cause| Error::Bind { addr: addr.to_owned(), cause };
        let found = resolve(addr, security).await.map_err(|error| match error {
            Error::Io(cause) => failed(cause),
            other => other,
        })?;
        let none = Err(io::ErrorKind::AddrNotAvailable.into());
        let socket = found.into_iter().fold(none, |bound, at| bound.or_else(|_| listen(at))).map_err(failed)?;
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Ok(Self {
            local: socket.local_addr()?,
            socket,
            security: security.clone(),
            handshake_thread: handshake_thread().map_err(failed)?,
            handshakes: JoinSet::new(),
            pending: BTreeMap::new(),
            room: (descriptors / 4).clamp(1, MAX_HANDSHAKES) as usize,
            paused_until: None,
            complaints: Complaints::default(),
            on_earlier_version: Box::new(drop),
        })
    }

    /// Has [`Self::accept`] report each peer that it turns away for speaking an earlier version of the protocol.
    pub fn on_earlier_version(&mut self, report: impl Fn(SocketAddr) + Send + Sync + 'static) {
        self.on_earlier_version = Box::new(report);
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }

    /// The next connection that proved the token, and where it came from. Cancel-safe.
    pub async fn accept(&mut self) -> (Reader, Writer, SocketAddr) {
        loop {
            let wait = self.next_chance();
            // An evicted handshake keeps its descriptor until its thread gets round to it.
            let may_accept = wait.is_none() && self.handshakes.len() < self.room + MOST_EVICTIONS;
            tokio::select! {
                            biased;
                            Some(ended) = self.handshakes.join_next() => {
                                let Ok((arrival @ (_, peer), outcome)) = ended else { continue };
                                self.pending.remove(&arrival);
                                match outcome {
                                    Ok((reader, writer)) => return (reader, writer, peer),
                                    // Port probes and diallers that gave up are routine.
                                    Err(Error::Closed) => tracing::debug!("{peer} hung up during the handshake"),
                                    Err(error) => {
            if matches!(&error, Error::Version { ours, theirs } if theirs.protocol < ours.protocol) { (self.on_earlier_version)(peer); }
            self.complaints.turned_away(peer, &error);
            }
                                }
                            }
                            () = async { if let Some(at) = wait { sleep_until(at).await } }, if wait.is_some() => {}
                            accepted = self.socket.accept(), if may_accept => match accepted {
                                Ok((tcp, peer)) => self.begin(tcp, peer),
                                Err(error) => self.back_off(&error),
                            },
                        }
        }
    }

    /// When the next connection may be taken, if not now. Until then it waits in the kernel's backlog.
    fn next_chance(&self) -> Option<Instant> {
        let full = self.pending.len() >= self.room;
        let eviction = self.pending.keys().next().filter(|_| full).map(|&(since, _)| since + FAIR_CHANCE);
        eviction.max(self.paused_until).filter(|&at| at > Instant::now())
    }

    fn begin(&mut self, tcp: TcpStream, peer: SocketAddr) {
        if !self.security.allows(peer) {
            return self.complaints.turned_away(peer, &Error::NotLoopback(peer.ip().to_string()));
        }
        if self.pending.len() >= self.room {
            self.evict_oldest();
        }
        let (arrival, security) = ((Instant::now(), peer), self.security.clone());
        let task = async move {
            let handshake = async {
                tune(&tcp)?;
                shake(tcp, Side::Listener, &security).await
            };
            (arrival, timeout(HANDSHAKE_DEADLINE, handshake).await.unwrap_or(Err(Error::Slow)))
        };
        self.pending.insert(arrival, self.handshakes.spawn_on(task, &self.handshake_thread));
    }

    fn back_off(&mut self, error: &io::Error) {
        self.complaints.say(None, format_args!("can't take a connection on {}: {error}", self.local));
        self.paused_until = Some(Instant::now() + ACCEPT_PAUSE);
        if self.pending.keys().next().is_some_and(|(since, _)| since.elapsed() >= FAIR_CHANCE) {
            self.evict_oldest();
        }
    }

    fn evict_oldest(&mut self) {
        if let Some(((_, peer), task)) = self.pending.pop_first() {
            task.abort();
            self.complaints.turned_away(peer, &Error::Slow);
        }
    }
}

/// The process's one thread for incoming handshakes. Anyone can ask for a key exchange and a signature, so these must
/// not be made by the threads that run the job.
fn handshake_thread() -> io::Result<Handle> {
    static THREAD: Mutex<Option<Handle>> = Mutex::new(None);
    let mut thread = THREAD.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(handle) = &*thread {
        return Ok(handle.clone());
    }
    // This scheduler takes its tasks in order, so an evicted connection is closed before the one in its place is served.
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("instep-handshake".into()).spawn(move || {
        match runtime::Builder::new_current_thread().enable_time().build() {
            Ok(runtime) => {
                let _ = sender.send(Ok(runtime.handle().clone()));
                runtime.block_on(std::future::pending::<()>());
            }
            Err(error) => drop(sender.send(Err(error))),
        }
    })?;
    Ok(thread.insert(receiver.recv().map_err(io::Error::other)??).clone())
}

fn listen(addr: SocketAddr) -> io::Result<TcpListener> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(addr)?;
    socket.listen(BACKLOG)
}

/// Warnings that strangers can cause, and so must not be able to fill a disk with.
#[derive(Default)]
struct Complaints {
    /// For each reason: when it was last logged, and how often it has been withheld since.
    reasons: HashMap<Option<Discriminant<Error>>, (Option<Instant>, u64)>,
}

impl Complaints {
    fn turned_away(&mut self, peer: SocketAddr, why: &Error) {
        self.say(Some(discriminant(why)), format_args!("turned away {peer}: {why}"));
    }

    fn say(&mut self, reason: Option<Discriminant<Error>>, line: std::fmt::Arguments<'_>) {
        let (last, withheld) = self.reasons.entry(reason).or_default();
        if last.is_some_and(|last| last.elapsed() < COMPLAINT_GAP) {
            *withheld += 1;
            return tracing::debug!("{line}");
        }
        *last = Some(Instant::now());
        match std::mem::take(withheld) {
            0 => tracing::warn!("{line}"),
            more => tracing::warn!("{line} (and {more} more since the last such line)"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_address_that_never_answers_does_not_hide_the_next() {
        let security = Security::default();
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut listener = Listener::bind("127.0.0.1:0", &security).await.unwrap();
        let addresses = [silent.local_addr().unwrap(), listener.local_addr()];
        let accepted = Arc::default();
        let both = async { tokio::join!(dial_all(&addresses, &security, &accepted), listener.accept()) };
        timeout(Duration::from_secs(30), both).await.unwrap().0.unwrap();
    }
}
