//! A host's side of the relay trial: on each link to a coordinator it may have a relay, or be one.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use instep_net::{Frame, Listener, Outbox, Queue, Reader, Security, Writer};
use instep_protocol::decode;
use instep_protocol::message::{ToHost, ToLeader};
use instep_protocol::relay::{Down, End, Stamp, Up, is_urgent};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Task;

/// How long a relay holds a message for others to join it: one that nobody waits for, and one that a step may.
const HOLD: Duration = Duration::from_millis(10);
const HOLD_URGENT: Duration = Duration::from_millis(1);
const DIAL: Duration = Duration::from_secs(1);

enum News {
    ChildSaid(Outbox, Stamp, ToLeader),
    ChildGone(u64),
    /// These are about the relay that was offered in that turn.
    Attached(u64, Outbox),
    Lost(u64),
    RelaySaid(Stamp, Bytes),
}

struct Tunnel<F> {
    direct: Outbox,
    end: End<ToLeader, Bytes>,
    hear: F,
    security: Security,
    news: mpsc::UnboundedSender<News>,
    /// Counts the relays that were offered or given up.
    turn: u64,
    dialling: Option<Task>,
    relay: Option<Outbox>,
    children: FxHashMap<u64, Outbox>,
    held: Vec<(Stamp, ToLeader)>,
    urgent: usize,
    due: Option<Instant>,
}

/// Carries the frames of `queue` to the coordinator and its messages to `hear`, until the direct link ends.
pub async fn carry(
    (mut reader, writer): (Reader, Writer),
    mut queue: Queue,
    security: Security,
    hear: impl FnMut(ToHost),
) -> Option<()> {
    let address = SocketAddr::new(reader.local_addr().ip(), 0).to_string();
    let mut listener = Listener::bind(&address, &security).await.ok()?;
    let ((direct, outgoing), (news, mut inbox)) = (Outbox::channel(), mpsc::unbounded_channel());
    // The greeting goes as it is.
    direct.push(queue.next().await?);
    direct.push(Frame::of(&Up::Serving(listener.local_addr().to_string())));
    let mut tunnel = Tunnel {
        direct,
        end: End::new(0),
        hear,
        security,
        news,
        turn: 0,
        dialling: None,
        relay: None,
        children: FxHashMap::default(),
        held: Vec::new(),
        urgent: 0,
        due: None,
    };
    let (news, mut children) = (tunnel.news.clone(), JoinSet::new());
    let accepting = async {
        loop {
            let (reader, writer, _) = listener.accept().await;
            while children.try_join_next().is_some() {}
            children.spawn(serve(reader, writer, news.clone()));
        }
    };
    let writing = writer.drain(outgoing);
    tokio::pin!(writing, accepting);
    loop {
        tokio::select! {
            _ = &mut writing => return None,
            () = &mut accepting => {}
            frame = queue.next() => tunnel.say(decode(frame?.head()).ok()?),
            received = reader.recv() => received.ok().map(|(down, message)| tunnel.obey(down, message))?,
            Some(news) = inbox.recv() => tunnel.handle(news),
            () = sleep_until(tunnel.due.unwrap_or_else(Instant::now)), if tunnel.due.is_some() => tunnel.flush(),
        }
    }
}

impl<F: FnMut(ToHost)> Tunnel<F> {
    fn say(&mut self, message: ToLeader) {
        let stamp = self.end.send(message.clone());
        match &self.relay {
            Some(relay) => relay.push(Frame::of(&(stamp, message))),
            None => self.direct.push(Frame::of(&Up::Own(stamp, message))),
        }
    }

    fn receive(&mut self, stamp: Stamp, message: Bytes) {
        self.end.receive(stamp, message, |bytes| decode(&bytes).into_iter().for_each(&mut self.hear));
    }

    fn obey(&mut self, down: Down, message: Bytes) {
        match down {
            Down::Attach(address, link) => {
                self.detach();
                self.end.link = link;
                let attach = attach(address, self.turn, self.security.clone(), self.news.clone());
                self.dialling = Some(Task(tokio::spawn(attach)));
            }
            Down::Detach => self.detach(),
            Down::Fan { own, children } => {
                for (stamp, child) in children.iter().filter_map(|stamp| Some((stamp, self.children.get(&stamp.link)?)))
                {
                    child.push(Frame::new(stamp, message.clone()));
                }
                own.into_iter().for_each(|stamp| self.receive(stamp, message.clone()));
            }
        }
    }

    fn detach(&mut self) {
        (self.turn, self.dialling) = (self.turn + 1, None);
        if self.relay.take().is_some() {
            self.end.again().for_each(|(stamp, message)| self.direct.push(Frame::of(&Up::Own(stamp, message.clone()))));
        }
    }

    fn handle(&mut self, news: News) {
        match news {
            News::ChildSaid(child, stamp, message) => {
                self.children.insert(stamp.link, child);
                let urgent = is_urgent(&message);
                let due = Instant::now() + if urgent { HOLD_URGENT } else { HOLD };
                (self.due, self.urgent) = (Some(self.due.unwrap_or(due).min(due)), self.urgent + usize::from(urgent));
                self.held.push((stamp, message));
                if self.urgent >= self.children.len() {
                    self.flush();
                }
            }
            News::ChildGone(link) => drop(self.children.remove(&link)),
            News::Attached(turn, relay) if turn == self.turn => self.relay = Some(relay),
            News::Lost(turn) if turn == self.turn => {
                self.detach();
                self.direct.push(Frame::of(&Up::Detached));
            }
            News::Attached(..) | News::Lost(_) => {}
            News::RelaySaid(stamp, message) => self.receive(stamp, message),
        }
    }

    fn flush(&mut self) {
        (self.due, self.urgent) = (None, 0);
        self.direct.push(Frame::of(&Up::Merged(std::mem::take(&mut self.held))));
    }
}

/// A relay's connection to one child.
async fn serve(mut reader: Reader, writer: Writer, news: mpsc::UnboundedSender<News>) {
    let ((outbox, queue), mut link) = (Outbox::channel(), None);
    let read = async {
        while let Ok(((stamp, message), _)) = reader.recv::<(Stamp, ToLeader)>().await {
            link = Some(stamp.link);
            news.send(News::ChildSaid(outbox.clone(), stamp, message)).ok();
        }
    };
    tokio::select! {
        _ = writer.drain(queue) => {}
        () = read => {}
    }
    link.and_then(|link| news.send(News::ChildGone(link)).ok());
}

/// A child's connection to its relay.
async fn attach(address: String, turn: u64, security: Security, news: mpsc::UnboundedSender<News>) {
    if let Ok(Ok((mut reader, writer))) = timeout(DIAL, instep_net::dial(&address, &security)).await {
        let (outbox, queue) = Outbox::channel();
        news.send(News::Attached(turn, outbox)).ok();
        let read = async {
            while let Ok((stamp, message)) = reader.recv().await {
                news.send(News::RelaySaid(stamp, message)).ok();
            }
        };
        tokio::select! {
            _ = writer.drain(queue) => {}
            () = read => {}
        }
    }
    news.send(News::Lost(turn)).ok();
}
