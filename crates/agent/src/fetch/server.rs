//! Answers other hosts' requests for pieces.

use std::sync::Arc;

use bytes::Bytes;
use instep_net::{Frame, Reader, Writer};
use instep_protocol::piece::PieceKey;
use instep_storage::Disk;
use tokio::time::timeout;

use crate::collective::peers::IDLE;
use crate::disk_scheduler::DiskScheduler;
use crate::result_buffers::ResultBuffers;

#[derive(Clone)]
pub struct PieceServer {
    pub result_buffers: Arc<ResultBuffers>,
    pub disk: Arc<Disk>,
    pub scheduler: Arc<DiskScheduler>,
}

impl PieceServer {
    async fn read(&self, key: PieceKey) -> Option<Bytes> {
        match self.result_buffers.piece(key) {
            Some(shard) => Some(shard),
            None => self.scheduler.clone().read(self.disk.clone(), key).await,
        }
    }

    pub async fn serve(&self, mut reader: Reader, mut writer: Writer) {
        writer.give_up_after(IDLE);
        while let Ok(Ok((key, _))) = timeout(IDLE, reader.recv::<PieceKey>()).await {
            let Ok(piece) = timeout(IDLE, self.read(key)).await else { return };
            // Making a frame hashes its payload.
            let answer = tokio::task::spawn_blocking(move || Frame::new(&piece.is_some(), piece.unwrap_or_default()));
            let Ok(answer) = answer.await else { return };
            if writer.send(answer).await.is_err() {
                return;
            }
        }
    }
}
