//! Connections between hosts. Each carries chunks one way, or one learner's requests for pieces.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use instep_net::{Frame, Listener, Reader, Security, Writer};
use instep_protocol::HostId;
use instep_protocol::membership::HostInfo;
use instep_protocol::piece::Buffer;
use tokio::time::timeout;

use super::flow::Flow;
use super::inbox::{Inbox, Input};
use crate::event_sender::{Event, EventSender};
use crate::fetch::PieceServer;
use crate::message::{Purpose, ShardHead, ToPeer};
use crate::result_buffers::ResultBuffers;

pub const DIAL: Duration = Duration::from_secs(3);
/// A connection that has carried nothing for this long is closed, since its other end may have vanished.
pub const IDLE: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Server {
    pub me: HostId,
    pub inbox: Inbox,
    pub result_buffers: Arc<ResultBuffers>,
    pub event_sender: EventSender,
    pub pieces: PieceServer,
}

impl Server {
    pub async fn run(self, mut listener: Listener) {
        loop {
            let (mut reader, writer, _) = listener.accept().await;
            let server = self.clone();
            tokio::spawn(async move {
                match timeout(DIAL, reader.recv()).await {
                    Ok(Ok((Purpose::Exchange { from, to }, _))) if to == server.me => server.listen(from, reader).await,
                    Ok(Ok((Purpose::Fetch, _))) => server.pieces.serve(reader, writer).await,
                    Ok(Ok((Purpose::Delegate { from }, _))) => {
                        crate::delegates::serve(from, reader, writer, &server.event_sender).await
                    }
                    Ok(Ok((Purpose::Probe, _))) => answer_probe(server.me, writer).await,
                    _ => {}
                }
            });
        }
    }

    async fn listen(&self, from: HostId, mut reader: Reader) {
        let flow = Flow::default();
        self.inbox.post(Input::Incoming(from, flow.clone()));
        while let Ok(Ok((message, payload))) = timeout(IDLE, flow.recv(&mut reader)).await {
            match message {
                ToPeer::Shard(head) => self.shelve(head, payload),
                ToPeer::Link(message) => self.inbox.post(Input::Peer(from, message, payload)),
            }
        }
    }

    fn shelve(&self, head: ShardHead, bytes: Bytes) {
        let buffer = Buffer::Round { step: head.step, attempt: head.attempt, round: head.round };
        let parts =
            self.result_buffers.is_wanted(buffer).then(|| self.result_buffers.round(buffer, head.extent)).flatten();
        if let Some(part) = parts.and_then(|parts| parts.fill(head.shard as usize, head.index, &[bytes])) {
            self.event_sender.post(Event::Passed(head.attempt, part.bytes.len() as u64));
        }
    }
}

async fn answer_probe(me: HostId, mut writer: Writer) {
    writer.send(Frame::of(&me)).await.ok();
}

/// A handshake alone would not do: a peer that advertises a loopback address leads every host to its own port.
pub async fn is_reachable(peer: &HostInfo, security: &Security) -> bool {
    let ask = async {
        let (mut reader, mut writer) = instep_net::dial(&peer.address, security).await.ok()?;
        writer.send(Frame::of(&Purpose::Probe)).await.ok()?;
        reader.recv::<HostId>().await.ok()
    };
    matches!(timeout(DIAL, ask).await, Ok(Some((id, _))) if id == peer.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn another_host_at_the_address_does_not_pass_for_the_peer() {
        let (security, [there, other]) = (Security::default(), [1, 2].map(|disk| HostId { disk, boot: 0 }));
        let mut listener = Listener::bind("127.0.0.1:0", &security).await.unwrap();
        let address = listener.local_addr().to_string();
        tokio::spawn(async move {
            loop {
                let (mut reader, writer, _) = listener.accept().await;
                if let Ok((Purpose::Probe, _)) = reader.recv().await {
                    answer_probe(there, writer).await;
                }
            }
        });
        let peer = |id| HostInfo { id, address: address.clone(), ..HostInfo::default() };
        assert!(is_reachable(&peer(there), &security).await);
        assert!(!is_reachable(&peer(other), &security).await);
    }
}
