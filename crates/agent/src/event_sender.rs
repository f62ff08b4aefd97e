//! What the other tasks and threads tell the control loop, and where they hand it in.

use std::sync::Arc;

use instep_net::Outbox;
use instep_protocol::commit::RecordId;
use instep_protocol::delegation::PeerMessage;
use instep_protocol::host::{Link, NonFinitePart, Wanted, WriteId};
use instep_protocol::lineage::Ballot;
use instep_protocol::local::{Introduction, ToAgent};
use instep_protocol::message::{CopyId, LinkReport, Sink, Ticket, ToHost, ToLeader};
use instep_protocol::piece::{ObjectName, PieceKey};
use instep_protocol::tensor::Signature;
use instep_protocol::transfer::{Failure, FetchFailure};
use instep_protocol::{AttemptId, HostId, Serial};
use tokio::sync::{mpsc, oneshot};

use crate::coordinators::IndirectTraffic;
use crate::locals::Local;
use crate::saver::Piece;

pub enum Event {
    Linked(Link, Outbox, Arc<IndirectTraffic>),
    Unlinked(Link),
    /// Nothing listens at the link's address.
    Refused(Link),
    Heard(Link, ToHost),
    Say(Link, ToLeader),
    /// A host has dialled this one as its delegate.
    GroupMember(HostId, Outbox),
    Delegated(HostId, PeerMessage),
    /// The addresses of the coordinators are of no use: all reject the host's token or version, or they lead to two jobs.
    Rejected(String),
    Attached(Serial, Introduction, Local),
    Worker(Serial, ToAgent),
    Gone(Serial),
    /// The process of a worker that is gone has ended too.
    Exited(Serial),
    Shard {
        attempt: AttemptId,
        round: u32,
        shard: u32,
        hash: u64,
    },
    /// A member has passed on a shard of so many bytes.
    Passed(AttemptId, u64),
    Links(AttemptId, LinkReport),
    PeerTrouble(AttemptId, HostId),
    Overflow(AttemptId, Arc<Signature>),
    NonFinite(AttemptId, Vec<NonFinitePart>),
    PeerReached(HostId),
    Echoed(Option<instep_protocol::message::LineRate>),
    Written(WriteId, Sink, Result<(), Failure>),
    WriteDropped(WriteId),
    PutDropped,
    RecordSaved(RecordId, bool),
    PromiseSaved(Ballot, bool),
    KeepMarkSaved,
    ReserveKept,
    StoreChecked(ObjectName, Result<(), String>),
    DiskProbed(bool),
    PiecesLost(Vec<PieceKey>),
    Budget(instep_protocol::budget::Budget),
    Fetched(tokio::task::Id, Wanted, Result<(), FetchFailure>),
    /// A follower asks for a piece. The answer is whether it should wait for it.
    Follower(Ticket, PieceKey, oneshot::Sender<bool>),
    CopyFetched(CopyId, Result<Vec<Piece>, String>),
    Starting(u32),
    FirstSlot(u32),
    /// A worker that had joined the job has ended, and not for a preemption.
    WorkerEnded,
    /// A worker could not join, for this reason.
    RefusedJoiner(String),
    /// The host has had SIGINT. [`crate::launcher::Tiding::Exit`] follows once the leader knows what it must of that.
    Interrupted,
    Notice,
    /// The workers are to leave because of a failure.
    Leaving,
    Departing,
    /// The host's run is over, and the control loop ends.
    Shutdown,
}

#[derive(Clone)]
pub struct EventSender(mpsc::UnboundedSender<Event>);

impl EventSender {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (sender, events) = mpsc::unbounded_channel();
        (Self(sender), events)
    }

    pub fn post(&self, event: Event) {
        // If the loop has ended, so is the process about to.
        self.0.send(event).ok();
    }
}
