//! The control loop: feeds the host's machine events, and carries out its actions in order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use instep_net::{Frame, Listener, Outbox, Security};
use instep_protocol::host::{Action, Host, Keep, Link, Round, Source, Team, Wanted};
use instep_protocol::local::{ToAgent, ToWorker};
use instep_protocol::membership::HostInfo;
use instep_protocol::message::{Greeting, Hello, Holdings, ToLeader};
use instep_protocol::piece::{Buffer, PieceKey};
use instep_protocol::{AttemptId, Serial, Step};
use instep_storage::Disk;
use instep_worker::heap::Heap;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::desk::{Desk, Event};
use crate::exchange::Plane;
use crate::fetch::Fetcher;
use crate::gate::Gate;
use crate::inbox::{Inbox, Input};
use crate::launcher::Tiding;
use crate::locals::Local;
use crate::restarts::{Health, HealthCheck, RestartPolicy};
use crate::saver::{Piece, Saver};
use crate::shelf::Shelf;
use crate::{Error, Options, Task, coordinators, door, failed_to, peers};

pub struct Control {
    machine: Host,
    origin: Instant,
    desk: Desk,
    events: mpsc::UnboundedReceiver<Event>,
    tidings: mpsc::UnboundedSender<Tiding>,
    links: Vec<Option<Outbox>>,
    locals: BTreeMap<Serial, Local>,
    /// `None` if others start the workers.
    restart_policy: Option<RestartPolicy>,
    /// The launched workers that have yet to prove healthy, each with the number of its launch.
    unproven: BTreeMap<Serial, (u32, HealthCheck)>,
    job_ended: bool,
    scratch: Vec<u8>,
    /// The attempt that this host has a part in.
    open: Option<(AttemptId, Step)>,
    shelf: Arc<Shelf>,
    plane: Inbox,
    disk: Arc<Disk>,
    saver: Saver,
    /// The slice that was last saved, which the store shares with the disk.
    lent: Option<Piece>,
    fetcher: Fetcher,
    fetches: Vec<(Buffer, Task)>,
    security: Security,
    data: Handle,
}

impl Control {
    pub fn new(
        hello: Hello,
        options: &Options,
        disk: Arc<Disk>,
        listener: Listener,
        data: Handle,
        tidings: mpsc::UnboundedSender<Tiding>,
    ) -> Result<Self, Error> {
        let (desk, events) = Desk::new();
        let (me, security) = (hello.host.id, options.security.clone());
        let heap = Heap::create().map_err(failed_to("map shared memory (is `ulimit -v` set?)"))?;
        let shelf = Arc::new(Shelf::new(heap));
        let (plane, inbox) = Plane::new(me, security.clone(), desk.clone());
        data.spawn(plane.run());
        let gate = Arc::new(Gate::default());
        let server =
            peers::Server { me, inbox: inbox.clone(), shelf: shelf.clone(), disk: disk.clone(), gate: gate.clone() };
        data.spawn(server.run(listener));
        Ok(Self {
            machine: Host::new(hello),
            origin: Instant::now(),
            saver: Saver::new(disk.clone(), gate.clone(), data.clone(), desk.clone())
                .map_err(failed_to("start threads"))?,
            fetcher: Fetcher::new(security.clone(), Some(disk.clone())).behind(gate),
            links: vec![None; options.coordinators.len()],
            locals: BTreeMap::new(),
            restart_policy: match options.source {
                crate::Source::Launch { policy, .. } => Some(policy),
                crate::Source::Attach { .. } => None,
            },
            unproven: BTreeMap::new(),
            job_ended: false,
            scratch: Vec::new(),
            open: None,
            plane: inbox,
            lent: None,
            fetches: Vec::new(),
            desk,
            events,
            tidings,
            shelf,
            disk,
            security,
            data,
        })
    }

    pub fn desk(&self) -> Desk {
        self.desk.clone()
    }

    pub async fn run(mut self, door: std::os::unix::net::UnixListener, addresses: Vec<String>, security: Security) {
        let Ok(door) = tokio::net::UnixListener::from_std(door) else { return };
        tokio::spawn(door::admit(door, self.machine.hello().host.id, self.shelf.heap.clone(), self.desk()));
        for (link, address) in addresses.into_iter().enumerate() {
            tokio::spawn(coordinators::keep_linked(link, address, security.clone(), self.desk()));
        }
        let timer = tokio::time::sleep(self.machine.tick_every());
        tokio::pin!(timer);
        loop {
            tokio::select! {
                Some(event) = self.events.recv() => self.handle(event),
                () = &mut timer => {
                    self.tick();
                    timer.as_mut().reset(tokio::time::Instant::now() + self.machine.tick_every());
                }
            }
            while let Some(action) = self.machine.poll() {
                self.perform(action);
            }
            self.lent = None;
        }
    }

    fn tick(&mut self) {
        let now = Instant::now();
        for serial in self.locals.keys().copied().collect::<Vec<_>>() {
            self.read_queue(serial, None);
        }
        for (serial, local) in &mut self.locals {
            local.unpin();
            if local.is_awake(now) {
                self.machine.handle_beat(*serial);
            }
        }
        self.machine.handle_tick(now - self.origin);
        let job_ended = self.machine.record().finished || self.machine.record().is_over();
        if job_ended && !self.job_ended {
            self.tidings.send(Tiding::JobEnded).ok();
        }
        self.job_ended = job_ended;
    }

    /// Tells the launcher when a worker has proved healthy.
    fn check_health(&mut self, serial: Serial, message: &ToWorker<Buffer>) {
        let Some((launch, check)) = self.unproven.get_mut(&serial) else { return };
        if let ToWorker::Open(opening) = message {
            check.handle_offered(opening.attempt);
        } else if let ToWorker::Apply { attempt, .. } = message
            && check.handle_applied(self.origin.elapsed(), *attempt) == Health::Proven
        {
            self.tidings.send(Tiding::Healthy(*launch)).ok();
            self.unproven.remove(&serial);
        }
    }

    fn read_queue(&mut self, serial: Serial, said: Option<&ToAgent>) {
        let Some(local) = self.locals.get_mut(&serial) else { return };
        let agrees = said.is_none_or(|said| local.header_agrees_with(said, self.machine.open_attempt()));
        if !agrees || local.read_queue(serial, &mut self.machine, &mut self.scratch).is_none() {
            local.kill("it has scribbled on its shared memory");
            self.forget(serial);
        }
    }

    fn forget(&mut self, serial: Serial) {
        if self.locals.remove(&serial).is_some() {
            self.unproven.remove(&serial);
            self.machine.handle_gone(serial);
            self.tidings.send(Tiding::Detached).ok();
        }
    }

    fn handle(&mut self, event: Event) {
        let now = self.origin.elapsed();
        match event {
            Event::Linked(link, outbox) => {
                outbox.push(Frame::of(&Greeting::Host(self.machine.hello())));
                self.links[link] = Some(outbox);
            }
            Event::Unlinked(link) => {
                self.links[link] = None;
                self.machine.handle_unlinked(link);
            }
            Event::Heard(link, message) => self.machine.handle_message(now, link, message),
            Event::Say(link, frame) => self.say(link, frame),
            // A host that has been part of the job stays, since it may be one coordinator that is set up wrong.
            Event::Rejected(_, why)
                if self.machine.record().job.is_none() && self.links.iter().all(Option::is_none) =>
            {
                self.exit(Some(why))
            }
            Event::Rejected(link, why) => tracing::warn!("coordinator {link} turns this host away: {why}"),
            Event::Attached(serial, introduction, local) => {
                self.locals.insert(serial, local);
                if let (Some(launch), Some(policy)) = (introduction.launch, self.restart_policy) {
                    self.unproven.insert(serial, (launch, HealthCheck::new(policy)));
                }
                self.machine.handle_attached(now, serial, introduction);
                self.tidings.send(Tiding::Attached(introduction.launch)).ok();
            }
            Event::Worker(serial, message) => {
                self.read_queue(serial, Some(&message));
                self.machine.handle_worker(now, serial, message);
            }
            Event::Gone(serial) => self.forget(serial),
            Event::Shard { attempt, round, shard, hash } => self.machine.handle_shard(attempt, round, shard, hash),
            Event::PeerTrouble(attempt, peer) => self.machine.handle_peer_trouble(attempt, peer),
            Event::PeerReached(peer) => self.machine.handle_peer_reached(peer),
            Event::Saved(key, to, saved) => self.machine.handle_saved(key, to, saved),
            Event::DiskProbed(works) => self.machine.handle_disk_probed(works),
            Event::Fetched(id, what, outcome) => {
                // A fetch that was called off says nothing of the buffer that has taken the place of its own.
                if let Some(index) = self.fetches.iter().position(|(_, task)| task.0.id() == id) {
                    self.fetches.swap_remove(index);
                    self.machine.handle_fetched(now, &what, outcome);
                }
            }
            Event::Starting(count) => self.machine.handle_starting(count),
            Event::Notice => self.machine.handle_notice(),
            Event::Departing => self.machine.handle_departing(),
        }
    }

    fn say(&self, link: Link, frame: Frame) {
        self.links[link].iter().for_each(|outbox| outbox.push(frame.clone()));
    }

    fn exit(&self, why: Option<String>) {
        self.tidings.send(Tiding::Exit(why)).ok();
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Send(link, message) => self.say(link, Frame::of(&message)),
            Action::Tell(serial, message) => {
                self.check_health(serial, &message);
                self.locals.get_mut(&serial).into_iter().for_each(|local| local.tell(&self.shelf, message.clone()))
            }
            Action::Begin(attempt, team) => self.begin(attempt, team),
            Action::Reduce(round) => self.reduce(round),
            Action::Withdraw(round) => self.plane.post(Input::Withdraw(round)),
            Action::Save { key, source, to } => match self.piece(key, source) {
                Some(piece) => self.saver.save(piece, to),
                None => self.desk.post(Event::Saved(key, to, false)),
            },
            Action::Fetch { what, peers } => self.fetch(what, peers),
            Action::Keep(keep) => self.keep(keep),
            Action::Trim { before } => self.saver.trim(before),
            Action::Survey { link, query, record } => {
                let (disk, desk) = (self.disk.clone(), self.desk());
                self.data.spawn_blocking(move || {
                    let holdings = Holdings { record: record.map(|record| *record), ..disk.holdings(query) };
                    desk.post(Event::Say(link, Frame::of(&ToLeader::Holdings(Box::new(holdings)))));
                });
            }
            Action::ProbeDisk => self.saver.probe(),
            Action::ProbePeer(peer) => {
                let (security, desk) = (self.security.clone(), self.desk());
                self.data.spawn(async move {
                    peers::is_reachable(&peer, &security).await.then(|| desk.post(Event::PeerReached(peer.id)))
                });
            }
            Action::UseStore(url) => {
                if let Err(error) = self.saver.use_store(url) {
                    self.exit(Some(format!("it can't use the job's store: {error}")));
                }
            }
            Action::LogMismatch(mismatch) => tracing::warn!("a mismatch in {mismatch}"),
            Action::GiveUp { launch } => {
                self.tidings.send(Tiding::GivenUp(launch)).ok();
            }
            Action::Exit(why) => self.exit(why),
        }
    }

    fn begin(&mut self, attempt: AttemptId, team: Option<Team>) {
        self.shelf.heap.keep_warm(self.machine.record().log.back().map_or(0, |commit| commit.bytes()));
        self.saver.next_attempt(attempt, |key| self.machine.still_puts(key));
        self.open = team.as_ref().map(|team| (attempt, team.step));
        // If a member is gone already, nothing will ever be ready to sum.
        let team = team.and_then(|team| {
            let arenas = team.contributors.iter().map(|(serial, ..)| Some(self.locals.get(serial)?.arena.clone()));
            let arenas = arenas.collect::<Option<_>>()?;
            Some((team, arenas))
        });
        self.plane.post(Input::Begin(attempt, team));
    }

    fn reduce(&mut self, round: Round) {
        let Some((attempt, step)) = self.open else { return };
        match self.shelf.round(Buffer::Round { step, attempt, round: round.index }, round.plan.extent()) {
            Some(parts) => self.plane.post(Input::Round(round, parts)),
            None => self.exit(Some(format!("it has no room for {} bytes of results", round.plan.bytes()))),
        }
    }

    fn piece(&mut self, key: PieceKey, source: Source) -> Option<Piece> {
        let bytes = match source {
            Source::Bytes(bytes) => bytes.into(),
            Source::Shard { round, shard } => self.shelf.get(round)?.get(shard as usize)?.bytes,
            Source::Slice { serial, place, len, hash } => {
                if self.lent.as_ref().is_none_or(|lent| lent.key != key) {
                    self.lent = Piece::lent(key, self.locals.get(&serial)?.arena.clone(), place, len, hash);
                }
                return self.lent.clone();
            }
        };
        Some(Piece { key, bytes, hash: None })
    }

    fn fetch(&mut self, what: Wanted, peers: Vec<HostInfo>) {
        let mut fetcher = self.fetcher.clone();
        (fetcher.store, fetcher.peers) = (self.saver.store.as_ref().map(|(_, store)| store.clone()), Arc::new(peers));
        // The buffers are made here and now, so that no later `Keep` can come before them.
        let (buffer, parts): (_, Option<Vec<_>>) = match &what {
            Wanted::Snapshot(manifest) => {
                (Buffer::Snapshot(manifest.id), self.shelf.snapshot(manifest).map(|parts| vec![parts]))
            }
            Wanted::Step(commit) => {
                let rounds = commit.buffers().map(|(buffer, extent)| self.shelf.round(buffer, extent));
                (Buffer::Round { step: commit.step, attempt: commit.attempt, round: 0 }, rounds.collect())
            }
        };
        let (shelf, desk) = (self.shelf.clone(), self.desk());
        let task = self.data.spawn(async move {
            let outcome = match (&what, parts) {
                (Wanted::Snapshot(manifest), Some(mut parts)) => fetcher.snapshot(manifest, parts.remove(0)).await,
                (Wanted::Step(commit), Some(rounds)) => fetcher.step(commit, rounds, &shelf).await,
                (_, None) => Err("room for it in this host's memory".into()),
            };
            desk.post(Event::Fetched(tokio::task::id(), what, outcome));
        });
        self.fetches.push((buffer, Task(task)));
    }

    fn keep(&mut self, keep: Keep) {
        self.fetches.retain(|(buffer, _)| keep.covers(*buffer));
        if keep.attempts.is_empty() && keep.snapshot.is_none() {
            self.fetcher.hang_up();
        }
        self.shelf.keep(keep);
    }
}
