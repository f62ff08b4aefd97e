//! A link to each coordinator, leader or not, kept up for as long as the agent runs.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use instep_net::{Frame, Outbox, ProgressCheck, Reader, Security, Writer};
use instep_protocol::JobId;
use instep_protocol::host::Link;
use instep_protocol::message::{Greeting, Identity, ToHost, ToLeader};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, sleep, timeout};

use crate::coordinator_list::{CoordinatorList, Dialled, Verdict};
use crate::event_sender::{Event, EventSender};
use crate::lock;

const PING_EVERY: Duration = Duration::from_millis(500);
/// After this many of our pings without a byte back, a new connection is tried. They are counted, not timed, so
/// that our own pause doesn't count.
const QUIET_PINGS: u32 = 3;
/// A coordinator that was only slow is given twice as many the next time, up to this many. They lapse one by one.
const MOST_QUIET_PINGS: u32 = 24;
const PINGS_PER_LAPSE: u32 = 10;
/// A coordinator's machine must accept a connection within [`DIAL`]. A coordinator that is too busy to answer in that
/// time gets twice as long at each further try, up to this long.
const LONGEST_DIAL: Duration = Duration::from_secs(12);
const DIAL: Duration = Duration::from_millis(1_500);
/// The longest that one coordinator waits while the other addresses are tried for the first time. It is less than a
/// coordinator waits for a greeting.
const FIRST_TRIES: Duration = Duration::from_secs(8);

/// How often a name's other addresses are asked who leads, while no link is to a leader.
const SEEK_EVERY: Duration = Duration::from_millis(250);
/// The same while a link is to a leader that writes no entries. It may rightly wait for hours, or it may be cut off from
/// the ledger, and then can't know that it was deposed.
const SEEK_RIVAL_EVERY: Duration = Duration::from_secs(5);

/// Starts a task for each address. `job` is the one on the host's disk.
pub fn link_all(addresses: Vec<String>, job: Option<JobId>, security: &Security, event_sender: &EventSender) {
    let list = Arc::new(Mutex::new(CoordinatorList::new(&addresses, job)));
    for (link, address) in addresses.into_iter().enumerate() {
        let dialler = Dialler {
            link,
            address,
            security: security.clone(),
            event_sender: event_sender.clone(),
            list: list.clone(),
        };
        tokio::spawn(dialler.keep_linked());
    }
}

/// What has come from a link's coordinator through a delegate since the link's last ping. The link itself is idle meanwhile.
#[derive(Default)]
pub struct IndirectTraffic {
    has_any: AtomicBool,
    has_entry: AtomicBool,
}

impl IndirectTraffic {
    pub fn note(&self, message: &ToHost) {
        self.has_any.store(true, Relaxed);
        self.has_entry.fetch_or(matches!(message, ToHost::Entry(_)), Relaxed);
    }
}

/// For how many of our pings a connection has been quiet.
#[derive(Default)]
struct Quiet {
    pings: u32,
    /// For so many more pings, the limit is raised because the coordinator was slow.
    credit: u32,
}

impl Quiet {
    fn limit(&self) -> u32 {
        (self.credit / PINGS_PER_LAPSE).max(QUIET_PINGS)
    }

    fn is_too_long(&self) -> bool {
        self.pings >= self.limit()
    }

    /// Returns whether the quiet has just become too long.
    fn add_ping(&mut self) -> bool {
        let was_too_long = self.is_too_long();
        self.pings += 1;
        self.credit = self.credit.saturating_sub(1);
        self.is_too_long() && !was_too_long
    }

    /// Something has arrived. Returns whether the quiet had been too long.
    fn end(&mut self) -> bool {
        let was_too_long = self.is_too_long();
        if was_too_long {
            self.credit = (2 * self.limit()).min(MOST_QUIET_PINGS) * PINGS_PER_LAPSE;
        }
        self.pings = 0;
        was_too_long
    }
}

struct Dialler {
    link: Link,
    address: String,
    security: Security,
    event_sender: EventSender,
    list: Arc<Mutex<CoordinatorList>>,
}

struct Connection {
    reader: Reader,
    writer: Writer,
    /// It is asked for only if there are several addresses, or a name that may have several.
    identity: Option<Identity>,
}

impl Connection {
    async fn open(address: &str, security: &Security, identifies: bool) -> Result<Self, instep_net::Error> {
        let (mut reader, mut writer) = instep_net::dial_within(address, security, DIAL, || ()).await?;
        let mut identity = None;
        if identifies {
            writer.send(Frame::of(&Greeting::Identify)).await?;
            identity = Some(reader.recv().await?.0);
        }
        Ok(Self { reader, writer, identity })
    }
}

impl Dialler {
    async fn keep_linked(self) {
        // A slow lookup must not use up the first try, which the other links wait for.
        timeout(FIRST_TRIES, instep_net::look_up(&self.address)).await.ok();
        let mut replacement = None;
        loop {
            let connection = match replacement.take() {
                Some(connection) => connection,
                None => self.dial().await,
            };
            replacement = self.converse(connection).await;
            self.event_sender.post(Event::Unlinked(self.link));
            lock(&self.list).set_term(self.link, None);
            if replacement.is_none() {
                lock(&self.list).set_instance(self.link, None);
                sleep(Duration::from_millis(20)).await;
            }
        }
    }

    async fn dial(&self) -> Connection {
        let (address, mut tries, mut was_skipped) = (&self.address, 0u32, false);
        let mut limit = DIAL;
        loop {
            let (dialled, why) = match timeout(limit, self.connect()).await {
                Ok(Ok(connection)) => {
                    match self.judge(connection.identity.as_ref()).await {
                        Verdict::Greet => return connection,
                        Verdict::Ambiguous(why) => self.event_sender.post(Event::Rejected(why)),
                        Verdict::Skip(why) if !was_skipped => tracing::warn!("{address} is left out: {why}"),
                        Verdict::Skip(_) | Verdict::HearTheOthers => {}
                    }
                    was_skipped = true;
                    drop(connection);
                    sleep(DIAL).await;
                    continue;
                }
                Ok(Err(error)) if error.is_rejection() => (Dialled::Rejected, error.to_string()),
                Ok(Err(error)) => {
                    if error.is_refusal() {
                        self.event_sender.post(Event::Refused(self.link));
                    }
                    (Dialled::Unanswered, error.to_string())
                }
                Err(_) => {
                    limit = (2 * limit).min(LONGEST_DIAL);
                    (Dialled::Unanswered, "no answer".into())
                }
            };
            tries += 1;
            lock(&self.list).set_dialled(self.link, dialled);
            if dialled == Dialled::Rejected {
                if lock(&self.list).have_all_rejected() {
                    self.event_sender.post(Event::Rejected(format!("{address}: {why}")));
                } else {
                    tracing::warn!("a coordinator turns this host away: {address}: {why}");
                }
                sleep(DIAL).await;
            } else if tries % 50 == 10 {
                tracing::warn!("can't reach the coordinator at {address}, and will keep trying: {why}");
            }
            sleep(Duration::from_millis(10 << tries.min(4))).await;
        }
    }

    async fn connect(&self) -> Result<Connection, instep_net::Error> {
        let identifies = lock(&self.list).has_several() || self.address.parse::<SocketAddr>().is_err();
        let outcome = Connection::open(&self.address, &self.security, identifies).await;
        self.check_address(outcome.as_ref().ok().and_then(|connection| connection.identity.as_ref()))?;
        outcome
    }

    /// While a name can't be looked up, its last address may be another job's. Only our own job is then believed.
    fn check_address(&self, identity: Option<&Identity>) -> Result<(), instep_net::Error> {
        if identity.and_then(|identity| identity.job).is_some_and(|job| lock(&self.list).job() == Some(job)) {
            return Ok(());
        }
        Ok(instep_net::check_last_lookup(&self.address)?)
    }

    /// A name may stand for several coordinators, or pass from one to another, and a dial takes the first that answers.
    /// This waits until another of the name's addresses has a better leader than any link. `linked` is this link's.
    async fn seek_leader(&self, linked: Option<SocketAddr>, instance: Option<u64>) -> Connection {
        let mut last_try = Instant::now();
        loop {
            sleep(SEEK_EVERY).await;
            let has_leader = lock(&self.list).linked_term().is_some();
            let waited = last_try.elapsed().min(lock(&self.list).since_last_entry());
            if has_leader && waited < SEEK_RIVAL_EVERY {
                continue;
            }
            last_try = Instant::now();
            let mut addresses = instep_net::look_up(&self.address).await.unwrap_or_default();
            addresses.retain(|address| Some(*address) != linked);
            if let Some((identity, connection)) = self.newest_leader(addresses, instance).await
                && Some(identity.term) > lock(&self.list).linked_term()
                && self.check_address(Some(&identity)).is_ok()
                && self.judge(Some(&identity)).await == Verdict::Greet
            {
                return connection;
            }
        }
    }

    /// The leader of our job with the highest term at these addresses, other than the coordinator `except`.
    async fn newest_leader(&self, addresses: Vec<SocketAddr>, except: Option<u64>) -> Option<(Identity, Connection)> {
        let mut dials = JoinSet::new();
        for address in addresses {
            let security = self.security.clone();
            dials.spawn(async move { timeout(DIAL, Connection::open(&address.to_string(), &security, true)).await });
        }
        let mut leaders = Vec::new();
        while let Some(outcome) = dials.join_next().await {
            let Ok(Ok(Ok(connection))) = outcome else { continue };
            let Some(identity) = connection.identity.clone() else { continue };
            let list = lock(&self.list);
            if !identity.is_leader || Some(identity.instance) == except || !list.is_of_our_job(self.link, &identity) {
                continue;
            }
            // A takeover must not wait for the address of the leader that has died.
            if identity.term > list.newest_term() {
                return Some((identity, connection));
            }
            leaders.push((identity, connection));
        }
        leaders.into_iter().max_by_key(|(identity, _)| identity.term)
    }

    async fn judge(&self, identity: Option<&Identity>) -> Verdict {
        let Some(identity) = identity else { return Verdict::Greet };
        lock(&self.list).set_dialled(self.link, Dialled::Answered { job: identity.job });
        let began = Instant::now();
        loop {
            let verdict = lock(&self.list).judge(self.link, identity, began.elapsed() < FIRST_TRIES);
            if verdict != Verdict::HearTheOthers {
                return verdict;
            }
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Returns the connection that replaces this one, if it went quiet instead of closing, or the leader is elsewhere.
    ///
    /// A quiet connection is kept until there is a better one: closing it would tell a leader that was only paused that
    /// we are dead, while keeping it for ever would leave us waiting out TCP's backoff after a partition heals.
    async fn converse(&self, Connection { mut reader, writer, identity }: Connection) -> Option<Connection> {
        let (link, event_sender) = (self.link, &self.event_sender);
        let (outbox, queue) = Outbox::channel();
        let indirect = Arc::new(IndirectTraffic::default());
        event_sender.post(Event::Linked(link, outbox.clone(), indirect.clone()));
        let (writing, redial) = (writer.drain(queue), self.dial());
        let instance = identity.map(|identity| identity.instance);
        let leader = self.seek_leader(reader.peer_addr(), instance);
        tokio::pin!(writing, redial, leader);
        let mut pings = tokio::time::interval_at(Instant::now() + PING_EVERY, PING_EVERY);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut quiet, mut progress, mut term) = (Quiet::default(), ProgressCheck::new(&reader), None);
        loop {
            tokio::select! {
                biased;
                _ = &mut writing => return None,
                received = reader.recv() => {
                    let message = received.ok()?.0;
                    // The host would tell another job's leader that it is behind, which makes a leader step down.
                    if let ToHost::Welcome { record, .. } = &message
                        && !lock(&self.list).admits_welcome(record.commit.job)
                    {
                        return None;
                    }
                    match &message {
                        ToHost::Welcome { record, .. } => term = Some(record.term),
                        ToHost::Inquiry(inquiry) => term = inquiry.job.map(|_| inquiry.ballot.term),
                        ToHost::Ping { leading: false } => term = None,
                        ToHost::Entry(_) => lock(&self.list).handle_entry(),
                        _ => {}
                    }
                    lock(&self.list).set_term(link, term);
                    event_sender.post(Event::Heard(link, message));
                    progress.handle_message(&reader);
                    if quiet.end() {
                        redial.set(self.dial());
                        lock(&self.list).set_instance(link, instance);
                    }
                }
                _ = pings.tick() => {
                    if indirect.has_entry.swap(false, Relaxed) {
                        lock(&self.list).handle_entry();
                    }
                    let is_heard = indirect.has_any.swap(false, Relaxed);
                    if is_heard {
                        lock(&self.list).set_term(link, term);
                    }
                    // A new connection would begin a large message again, on a line that is slow already.
                    if (progress.is_arriving(&reader) || is_heard) && quiet.end() {
                        redial.set(self.dial());
                        lock(&self.list).set_instance(link, instance);
                    }
                    if quiet.add_ping() {
                        // Another address of this coordinator may still work.
                        lock(&self.list).set_instance(link, None);
                        lock(&self.list).set_term(link, None);
                    }
                    // Not before the greeting, which the control loop sends.
                    event_sender.post(Event::Say(link, ToLeader::Ping));
                }
                connection = &mut redial, if quiet.is_too_long() => {
                    tokio::spawn(linger(reader));
                    return Some(connection);
                }
                connection = &mut leader => return Some(connection),
            }
        }
    }
}

/// Keeps a replaced connection open until the coordinator closes it, which it does once it has the new one's greeting. A leader
/// that saw it close before that would remove this host as gone.
async fn linger(mut reader: Reader) {
    timeout(LONGEST_DIAL, async { while reader.recv::<ToHost>().await.is_ok() {} }).await.ok();
}
