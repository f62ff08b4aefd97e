//! Connections that other hosts make. Each carries one lane's chunks, or one learner's requests for pieces.

use std::time::Duration;

use instep_net::{Frame, Listener, Security, Writer};
use instep_protocol::HostId;
use instep_protocol::membership::HostInfo;
use tokio::time::timeout;

use super::inbox::Input;
use super::lanes::Lanes;
use crate::event_sender::EventSender;
use crate::fetch::PieceServer;
use crate::message::Purpose;

pub const DIAL: Duration = Duration::from_secs(3);
/// A connection that has carried nothing for this long is closed, since its other end may have vanished.
pub const IDLE: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Server {
    pub me: HostId,
    pub lanes: Lanes,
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
                    Ok(Ok((Purpose::Exchange { from, to, lane }, _))) if to == server.me => {
                        server.lanes.post(lane.into(), Input::Incoming(from, Box::new((reader, writer))))
                    }
                    Ok(Ok((Purpose::Fetch, _))) => server.pieces.serve(reader, writer).await,
                    Ok(Ok((Purpose::Delegate { from }, _))) => {
                        crate::delegates::serve(from, reader, writer, &server.event_sender).await
                    }
                    Ok(Ok((Purpose::Echo, _))) => super::echo::serve(reader, writer).await,
                    Ok(Ok((Purpose::Probe, _))) => answer_probe(server.me, writer).await,
                    _ => {}
                }
            });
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
