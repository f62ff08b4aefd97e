//! Sending without waiting, for state machines that must never be held up by one slow peer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::mpsc;

use crate::Frame;

/// Where frames wait for [`Writer::drain`](crate::Writer::drain).
///
/// It has no bound of its own, because only its owner knows what to do about a peer that doesn't read: the owner
/// watches [`queued_bytes`](Self::queued_bytes).
#[derive(Clone, Debug)]
pub struct Outbox {
    frames: mpsc::UnboundedSender<Frame>,
    queued: Arc<AtomicUsize>,
}

/// The other end of an [`Outbox`]. Frames may be pushed before there is a connection to drain it into.
#[derive(Debug)]
pub struct Queue {
    frames: mpsc::UnboundedReceiver<Frame>,
    queued: Arc<AtomicUsize>,
}

impl Outbox {
    pub fn channel() -> (Self, Queue) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let queued = Arc::new(AtomicUsize::new(0));
        (Self { frames: sender, queued: queued.clone() }, Queue { frames: receiver, queued })
    }

    /// Queues a frame, or drops it if the outbox is closed.
    pub fn push(&self, frame: Frame) {
        self.queued.fetch_add(frame.bytes(), Relaxed);
        let _ = self.frames.send(frame);
    }

    /// Bytes pushed and not yet written; 0 once closed, when nothing is held.
    pub fn queued_bytes(&self) -> usize {
        if self.is_closed() { 0 } else { self.queued.load(Relaxed) }
    }

    /// Whether the queue is gone, so that nothing more will be written.
    pub fn is_closed(&self) -> bool {
        self.frames.is_closed()
    }
}

impl Queue {
    pub(crate) async fn next(&mut self) -> Option<Frame> {
        self.frames.recv().await
    }

    pub(crate) fn next_now(&mut self) -> Option<Frame> {
        self.frames.try_recv().ok()
    }

    pub(crate) fn written(&self, bytes: usize) {
        self.queued.fetch_sub(bytes, Relaxed);
    }
}
