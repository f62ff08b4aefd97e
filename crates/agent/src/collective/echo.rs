//! Times this host's line, by having a peer send bytes back.

use std::time::Duration;

use bytes::Bytes;
use instep_net::{Error, Frame, Reader, Security, Writer};
use instep_protocol::membership::HostInfo;
use instep_protocol::message::LineRate;
use tokio::time::{Instant, timeout};

use super::peers::DIAL;
use crate::message::Purpose;

const LONGEST: Duration = Duration::from_secs(1);
const FRAME_BYTES: u64 = 32 << 10;

/// `None` if the peer can't be dialled, or hangs up.
pub async fn time(peer: &HostInfo, bytes: u64, security: &Security) -> Option<LineRate> {
    let (mut reader, mut writer) = timeout(DIAL, instep_net::dial(&peer.address, security)).await.ok()?.ok()?;
    let frame = Frame::new(&(), Bytes::from(vec![0; FRAME_BYTES as usize]));
    let (frames, began, mut echoed) = (bytes.div_ceil(FRAME_BYTES), Instant::now(), 0);
    let send = async {
        writer.send(Frame::of(&Purpose::Echo)).await?;
        for _ in 0..frames {
            writer.send(frame.clone()).await?;
        }
        Ok::<(), Error>(())
    };
    let receive = async {
        for _ in 0..frames {
            echoed += reader.recv::<()>().await?.1.len();
        }
        Ok(())
    };
    let outcome = timeout(LONGEST, async { tokio::try_join!(send, receive) }).await;
    let rate = (echoed + reader.payload_so_far()) as f64 / began.elapsed().as_secs_f64();
    (!matches!(outcome, Ok(Err(_)))).then_some(LineRate(rate as u64))
}

pub async fn serve(mut reader: Reader, mut writer: Writer) {
    let echo = async {
        while let Ok(((), payload)) = reader.recv().await
            && writer.send(Frame::new(&(), payload)).await.is_ok()
        {}
    };
    timeout(DIAL + LONGEST, echo).await.ok();
}

#[cfg(test)]
mod tests {
    use instep_net::Listener;

    use super::*;

    /// The rate of 1 MiB with a peer that does this once it is dialled.
    async fn rate_with(peer: impl AsyncFnOnce(Reader, Writer)) -> Option<LineRate> {
        let security = Security::default();
        let mut listener = Listener::bind("127.0.0.1:0", &security).await.unwrap();
        let host = HostInfo { address: listener.local_addr().to_string(), ..HostInfo::default() };
        let answer = async {
            let (mut reader, writer, _) = listener.accept().await;
            assert!(matches!(reader.recv().await, Ok((Purpose::Echo, _))));
            peer(reader, writer).await;
            std::future::pending().await
        };
        tokio::select! {
            rate = time(&host, 1 << 20, &security) => rate,
            never = answer => never,
        }
    }

    #[tokio::test]
    async fn a_line_that_stands_still_has_no_bytes_and_one_that_closes_has_no_rate() {
        assert!(rate_with(serve).await > Some(LineRate(0)));
        assert_eq!(rate_with(async |_reader, _writer| std::future::pending().await).await, Some(LineRate(0)));
        assert_eq!(rate_with(async |_, _| ()).await, None);
    }
}
