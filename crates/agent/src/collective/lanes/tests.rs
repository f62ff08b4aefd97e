//! A lone member's tensor is read from its arena as late as it is sent or summed, by when an abort may have freed it.

use std::os::unix::fs::FileExt;

use bytes::Bytes;
use instep_net::{Frame, Listener, Reader, Writer};
use instep_protocol::host::Contributor;
use instep_protocol::membership::{HostMembers, Member, Membership};
use instep_protocol::piece::Buffer;
use instep_protocol::saved::Extent;
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::{Rank, Step, encode};
use instep_reduce::{ChunkHead, ChunkKind, Errand, LinkMessage};
use instep_worker::heap::Heap;

use super::*;
use crate::message::{Purpose, ToPeer};

/// Two stripes, of which each of two hosts owns half.
const BYTES: usize = 512 << 10;
const HOSTS: [HostId; 2] = [HostId { disk: 1, boot: 0 }, HostId { disk: 2, boot: 0 }];

/// The lanes of the first host. The test plays the second, which never hears of an abort.
struct Host {
    lanes: Lanes,
    arena: Arc<Arena>,
    team: Team,
    buffers: Arc<ResultBuffers>,
    peer: Listener,
}

impl Host {
    async fn new(uses_tls: bool) -> Self {
        let security = Security::new(Some("the job's own secret"), uses_tls).unwrap();
        let peer = Listener::bind("127.0.0.1:0", &security).await.unwrap();
        let host = |id| HostMembers {
            host: HostInfo { id, address: peer.local_addr().to_string(), cores: 1, ..HostInfo::default() },
            members: vec![Member { serial: 0, batch: 1, ..Member::default() }],
        };
        let membership = Arc::new(Membership { hosts: HOSTS.into_iter().map(host).collect(), ..Membership::default() });
        let team =
            Team { step: Step(1), membership, me: 0, contributors: vec![0], total_samples: 2, listeners: vec![] };
        let buffers = Arc::new(ResultBuffers::new(Heap::create().unwrap()));
        let lanes = Lanes::new(HOSTS[0], security, EventSender::new().0, buffers.clone(), Handle::current());
        Self { lanes, arena: Arc::new(Arena::create().unwrap()), team, buffers, peer }
    }

    /// Aborts the last attempt, and has the worker write the next one's tensor in the same place. Each byte is its index.
    fn begin(&self, index: u8) {
        let (attempt, place) = (AttemptId { index: index.into(), hash: index.into() }, ARENA_TENSORS.start);
        self.lanes.begin(attempt, Some((self.team.clone(), vec![self.arena.clone()])));
        self.arena.begin(attempt.hash);
        let file = std::fs::File::from(self.arena.memory().file().try_clone_to_owned().unwrap());
        file.write_all_at(&[index; BYTES], place).unwrap();
        let shape = [BYTES as u64 / 4].into_iter().collect();
        let signature = Signature { name: "w".into(), dtype: DType::F32, op: Op::Mean, shape };
        let extent = Extent::new(BYTES as u64, encode(&signature).len() as u64);
        let results = self.buffers.round(Buffer::Round { step: Step(1), attempt, round: 0 }, extent).unwrap();
        let (signatures, contributors) =
            (vec![Arc::new(signature)], vec![Contributor { rank: Rank(0), weight: 1.into() }]);
        let round = Round { index: 0, first_shard: 0, extent, signatures, contributors, places: vec![place] };
        self.lanes.reduce(round, results);
    }

    fn thread(&self) -> Handle {
        lock(&self.lanes.0).threads[&0].runtime.clone()
    }

    /// Lets the lane do all that it can without its peer.
    async fn settle(&self) {
        let turns = async {
            for _ in 0..1_000 {
                tokio::task::yield_now().await;
            }
        };
        self.thread().spawn(turns).await.unwrap();
    }

    /// Until this is called, the handshake waits, and so does all that the lane has queued.
    async fn connect(&mut self) -> (Reader, Writer) {
        let (mut reader, writer, _) = self.peer.accept().await;
        reader.recv::<Purpose>().await.unwrap();
        (reader, writer)
    }
}

/// The payload is `None` if the peer would drop it.
async fn next_chunk(reader: &mut Reader) -> (ChunkHead, Option<Bytes>) {
    loop {
        match reader.recv().await.unwrap() {
            (ToPeer::Borrowed(LinkMessage::Direct(Errand::Chunk(head))), payload) => {
                return (head, Frame::intact(payload));
            }
            (ToPeer::Link(LinkMessage::Direct(Errand::Chunk(head))), payload) => return (head, Some(payload)),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_partial_that_is_still_queued_at_an_abort_never_arrives_with_the_next_attempts_bytes() {
    for uses_tls in [true, false] {
        let mut host = Host::new(uses_tls).await;
        host.begin(1);
        host.settle().await;
        host.begin(2);
        let (mut reader, _writer) = host.connect().await;
        for index in [1, 1, 2, 2] {
            let (head, payload) = next_chunk(&mut reader).await;
            // Without TLS it was copied when it was queued.
            let arrives = index == 2 || !uses_tls;
            assert!(head.attempt.index == index && payload == arrives.then(|| vec![index as u8; BYTES / 4].into()));
        }
    }
}

#[tokio::test]
async fn a_result_that_was_summed_after_an_abort_is_never_sent() {
    for aborts in [false, true] {
        let mut host = Host::new(true).await;
        host.begin(1);
        let (mut reader, _writer) = host.connect().await;
        let (head, partial) = next_chunk(&mut reader).await;
        next_chunk(&mut reader).await;
        // The lane stands still, with the peer's partial in its inbox before the news of the abort.
        let ((has_stopped, stopped), (go_on, gate)) = (oneshot::channel(), std::sync::mpsc::channel::<()>());
        host.thread().spawn(async move { (has_stopped.send(()), gate.recv()) });
        stopped.await.unwrap();
        host.lanes.post(0, Input::Peer(HOSTS[1], LinkMessage::Direct(Errand::Chunk(head)), partial.unwrap()));
        if aborts {
            host.begin(2);
        }
        drop(go_on);
        let (head, _) = next_chunk(&mut reader).await;
        assert_eq!(
            (head.attempt.index, head.kind),
            if aborts { (2, ChunkKind::Partial) } else { (1, ChunkKind::Result) }
        );
    }
}
