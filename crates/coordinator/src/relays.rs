//! The leader's side of the relay trial: who goes through whom, and when a host goes back to its direct link.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use instep_net::{Frame, Outbox};
use instep_protocol::message::{ToHost, ToLeader};
use instep_protocol::relay::{Down, End, Stamp, Up};
use instep_protocol::{HostId, encode};
use rustc_hash::FxHashMap;

/// Silence beyond a heartbeat after which the relay is bypassed. Well within the patience for the host itself.
const SUSPICION: Duration = Duration::from_millis(120);
const SURVEY_EVERY: Duration = Duration::from_millis(20);
/// How long a host stays on its direct link, at first and after a failure.
const COOLING: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Path {
    Direct,
    /// Direct too, with children.
    Relay,
    /// Told to go through this link's host, and not yet heard that way.
    Offered(u64),
    Through(u64),
}

struct Session {
    host: HostId,
    outbox: Outbox,
    end: End<Bytes, ToLeader>,
    serving: Option<String>,
    path: Path,
    heard: Instant,
    direct_since: Instant,
}

impl Session {
    fn go_direct(&mut self) {
        (self.path, self.direct_since) = (Path::Direct, Instant::now());
        self.outbox.push(Frame::of(&Down::Detach));
        for (stamp, message) in self.end.again() {
            self.outbox.push(Frame::new(&Down::Fan { own: Some(stamp), children: Vec::new() }, message.clone()));
        }
    }

    fn relay(&self) -> Option<u64> {
        if let Path::Offered(relay) | Path::Through(relay) = self.path { Some(relay) } else { None }
    }
}

pub struct Relays {
    fan_in: usize,
    sessions: FxHashMap<u64, Session>,
    surveyed: Instant,
    reported: Instant,
    fallbacks: u64,
}

impl Relays {
    pub fn new(fan_in: usize) -> Self {
        Self {
            fan_in,
            sessions: FxHashMap::default(),
            surveyed: Instant::now(),
            reported: Instant::now(),
            fallbacks: 0,
        }
    }

    pub fn open(&mut self, link: u64, host: HostId, outbox: Outbox) {
        let (end, now) = (End::new(link), Instant::now());
        let session = Session { host, outbox, end, serving: None, path: Path::Direct, heard: now, direct_since: now };
        self.sessions.insert(link, session);
    }

    pub fn close(&mut self, link: u64) {
        self.sessions.remove(&link);
        self.bypass(|session| session.relay() == Some(link));
    }

    fn bypass(&mut self, failed: impl Fn(&Session) -> bool) {
        for session in self.sessions.values_mut().filter(|session| failed(session)) {
            session.go_direct();
            self.fallbacks += 1;
        }
    }

    /// The messages that are now in order, each with its host and link.
    pub fn receive(&mut self, from: u64, up: Up) -> Vec<(HostId, u64, ToLeader)> {
        let (now, mut messages) = (Instant::now(), Vec::new());
        let mut take = |session: &mut Session, stamp: Stamp, message| {
            let (host, link) = (session.host, session.end.link);
            session.heard = now;
            session.end.receive(stamp, message, |message| messages.push((host, link, message)));
        };
        match (up, self.sessions.get_mut(&from)) {
            (Up::Serving(address), Some(session)) => session.serving = Some(address),
            (Up::Own(stamp, message), Some(session)) => take(session, stamp, message),
            (Up::Detached, _) => self.bypass(|session| session.end.link == from && session.relay().is_some()),
            (Up::Merged(parcels), _) => {
                for (stamp, message) in parcels {
                    let Some(session) = self.sessions.get_mut(&stamp.link) else { continue };
                    if session.path == Path::Offered(from) {
                        session.path = Path::Through(from);
                    }
                    take(session, stamp, message);
                }
            }
            (_, None) => {}
        }
        messages
    }

    /// One frame goes to each relay, and to each host without one.
    pub fn send(&mut self, links: impl Iterator<Item = u64>, message: &ToHost) {
        let message = Bytes::from(encode(message));
        let mut fans: FxHashMap<u64, (Option<Stamp>, Vec<Stamp>)> = FxHashMap::default();
        for link in links {
            let Some(session) = self.sessions.get_mut(&link) else { continue };
            let stamp = session.end.send(message.clone());
            match session.path {
                Path::Through(relay) => fans.entry(relay).or_default().1.push(stamp),
                _ => fans.entry(link).or_default().0 = Some(stamp),
            }
        }
        for (link, (own, children)) in fans {
            if let Some(session) = self.sessions.get(&link) {
                session.outbox.push(Frame::new(&Down::Fan { own, children }, message.clone()));
            }
        }
    }

    pub fn tick(&mut self, heartbeat: Duration, leading: bool) {
        let now = Instant::now();
        if now - self.surveyed < SURVEY_EVERY {
            return;
        }
        self.surveyed = now;
        let is_heard = |session: &Session| now - session.heard < heartbeat + SUSPICION;
        self.bypass(|session| session.relay().is_some() && !(leading && is_heard(session)));
        if leading {
            self.place(|session| is_heard(session) && now - session.direct_since > COOLING);
        }
        if leading && now - self.reported > Duration::from_secs(5) {
            self.reported = now;
            let behind = self.sessions.values().filter(|session| matches!(session.path, Path::Through(_))).count();
            let relays = self.sessions.values().filter(|session| session.path == Path::Relay).count();
            let (all, fallbacks) = (self.sessions.len(), self.fallbacks);
            tracing::info!("relays: {behind} of {all} hosts are behind {relays} relays; {fallbacks} fallbacks so far");
        }
    }

    /// Gives each fit host on its own a relay with room, or makes it one.
    fn place(&mut self, is_fit: impl Fn(&Session) -> bool) {
        let on = |path| self.sessions.iter().filter(move |(_, session)| session.path == path);
        let loose: Vec<u64> = on(Path::Direct).filter(|(_, session)| is_fit(session)).map(|(link, _)| *link).collect();
        if loose.is_empty() {
            return;
        }
        let mut groups: BTreeMap<u64, (usize, String)> = on(Path::Relay)
            .filter(|(_, session)| is_fit(session))
            .filter_map(|(link, session)| Some((*link, (1, session.serving.clone()?))))
            .collect();
        for relay in self.sessions.values().filter_map(Session::relay) {
            groups.entry(relay).and_modify(|(size, _)| *size += 1);
        }
        for link in loose {
            let Some(session) = self.sessions.get_mut(&link) else { continue };
            if let Some((relay, (size, address))) = groups.iter_mut().find(|(_, (size, _))| *size < self.fan_in) {
                (*size, session.path) = (*size + 1, Path::Offered(*relay));
                session.outbox.push(Frame::of(&Down::Attach(address.clone(), link)));
            } else if let Some(address) = session.serving.clone() {
                session.path = Path::Relay;
                groups.insert(link, (1, address));
            }
        }
    }
}
