//! Answers other hosts' requests for pieces.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use instep_net::{Frame, Reader, Writer};
use instep_protocol::message::Ticket;
use instep_protocol::piece::PieceKey;
use instep_protocol::transfer::Failure;
use instep_storage::Disk;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::timeout;

use crate::collective::peers::IDLE;
use crate::disk_scheduler::DiskScheduler;
use crate::event_sender::{Event, EventSender};
use crate::message::{PieceAnswer, PieceRequest};
use crate::result_buffers::ResultBuffers;

/// How often a follower is told that its piece is still coming.
const REASSURE_EVERY: Duration = Duration::from_millis(500);
/// So many threads at most prepare answers, whatever the number of askers.
static PREPARING: Semaphore = Semaphore::const_new(8);

#[derive(Clone)]
pub struct PieceServer {
    pub result_buffers: Arc<ResultBuffers>,
    pub disk: Arc<Disk>,
    pub scheduler: Arc<DiskScheduler>,
    pub event_sender: EventSender,
    /// Notified when this host has downloaded a piece.
    pub arrivals: Arc<Notify>,
}

impl PieceServer {
    pub async fn serve(&self, mut reader: Reader, mut writer: Writer) {
        writer.give_up_after(IDLE);
        while let Ok(Ok((request, _))) = timeout(IDLE, reader.recv()).await {
            if self.answer(request, &mut writer).await.is_none() {
                return;
            }
        }
    }

    /// `None` if the connection is to be closed.
    async fn answer(&self, PieceRequest { key, ticket }: PieceRequest, writer: &mut Writer) -> Option<()> {
        if let Some(ticket) = ticket {
            // The machine hears of every request, since it keeps what followers are reading.
            while self.is_coming(ticket, key).await && self.result_buffers.piece(key).is_none() {
                writer.send(Frame::of(&PieceAnswer::Coming)).await.ok()?;
                if timeout(REASSURE_EVERY, self.arrival_of(key)).await.is_ok() {
                    break;
                }
            }
        }
        let (answer, piece) = match timeout(IDLE, self.read(key)).await.ok()? {
            Ok(Some(piece)) => (PieceAnswer::Found, piece),
            Ok(None) => (PieceAnswer::Absent, Bytes::new()),
            Err(_) => (PieceAnswer::Unreadable, Bytes::new()),
        };
        // Making a frame hashes its payload.
        let permit = PREPARING.acquire().await.ok()?;
        let frame = tokio::task::spawn_blocking(move || Frame::new(&answer, piece)).await.ok()?;
        drop(permit);
        writer.send(frame).await.ok()
    }

    async fn is_coming(&self, ticket: Ticket, key: PieceKey) -> bool {
        let (reply, answer) = oneshot::channel();
        self.event_sender.post(Event::Follower(ticket, key, reply));
        answer.await.unwrap_or(false)
    }

    async fn arrival_of(&self, key: PieceKey) {
        loop {
            let arrival = pin!(self.arrivals.notified());
            if self.result_buffers.piece(key).is_some() {
                return;
            }
            arrival.await;
        }
    }

    async fn read(&self, key: PieceKey) -> Result<Option<Bytes>, Failure> {
        match self.result_buffers.piece(key) {
            Some(shard) => Ok(Some(shard)),
            None => self.scheduler.clone().read(self.disk.clone(), key).await,
        }
    }
}
