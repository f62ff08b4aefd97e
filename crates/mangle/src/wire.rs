//! What arrives on a port: handshakes, frames, the messages in them, and chunks of tensors.

use std::fmt::Debug;
use std::sync::Arc;

use bytes::Bytes;
use instep_agent::{PieceAnswer, PieceRequest, Purpose, ToPeer};
use instep_net::{Listener, Security};
use instep_protocol::commit::CommitRecord;
use instep_protocol::delegation::PeerMessage;
use instep_protocol::grid::Grid;
use instep_protocol::job_state::Item;
use instep_protocol::local::{Introduction, Span, ToAgent, ToWorker};
use instep_protocol::membership::{HostInfo, HostMembers, Membership};
use instep_protocol::message::{Answer, Greeting, ToHost, ToLeader};
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::{AttemptId, HostId, Rank, Time, decode, encode, frame, host};
use instep_reduce::{
    Action, ChunkHead, ChunkKind, Contributor, Errand, Exchange, Layout, LinkMessage, Links, Team, Tuning, sum_local,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::block_on;
use crate::edit::Edit;

/// Whatever a stranger says, it is hung up on. The listener uses TLS if the stranger's greeting does.
pub fn handshake(input: &[u8]) {
    let uses_tls = input.get(9).is_some_and(|flag| *flag != 0);
    let security = Security::new(Some("the job's own secret"), uses_tls).expect("a token");
    block_on(async {
        let mut listener = Listener::bind("127.0.0.1:0", &security).await.expect("a port");
        let mut stranger = TcpStream::connect(listener.local_addr()).await.expect("a connection");
        // Or the closed sockets would use up the machine's ports.
        stranger.set_zero_linger().expect("a socket");
        let talk = async {
            stranger.write_all(input).await?;
            // More than any handshake waits for, TLS's largest message included.
            stranger.write_all(&[0; 1 << 17]).await?;
            stranger.read_to_end(&mut Vec::new()).await
        };
        tokio::select! {
            biased;
            _ = listener.accept() => panic!("a stranger was let in"),
            _ = talk => {}
        }
    });
}

pub fn greetings() -> Vec<Vec<u8>> {
    let messages = instep_protocol::message::layout_fingerprint().to_be_bytes();
    let greeting = |tls| [&b"instep"[..], &instep_net::VERSION.to_le_bytes(), &[1, tls], &messages, &[7; 28]].concat();
    // The record, the message, and then a client's hello with one cipher and the extension that asks for TLS 1.3.
    let hello =
        [&[22, 3, 1, 0, 54, 1, 0, 0, 50, 3, 3][..], &[9; 32], &[0, 0, 2, 19, 1, 1, 0, 0, 7, 0, 43, 0, 3, 2, 3, 4]];
    vec![[greeting(0), vec![1; 32]].concat(), [greeting(1), hello.concat()].concat()]
}

/// The agent's reader and the worker's find the same frames, however the stream is cut into reads.
pub fn frames(input: &[u8]) {
    let (mut rest, mut expected) = (input, Vec::new());
    while let Ok(Some((head, len))) = frame::split(rest) {
        let Ok(message) = decode::<Vec<u8>>(head) else { break };
        expected.push(message);
        rest = &rest[len..];
    }
    let (near, mut far) = tokio::io::duplex(1 + input.len() % 61);
    let (mut reader, _) = instep_net::framed(near, tokio::io::sink());
    let read = async move {
        let mut found = Vec::new();
        while let Some((message, _)) = reader.recv::<Vec<u8>>().await.ok().filter(|(_, payload)| payload.is_empty()) {
            found.push(message);
        }
        found
    };
    let (found, _) = block_on(async { tokio::join!(read, async move { far.write_all(input).await }) });
    assert_eq!(found, expected);
}

pub fn streams() -> Vec<Vec<u8>> {
    let mut stream = Vec::new();
    [0, 3, 200].into_iter().for_each(|len| frame::write(&encode(&vec![5u8; len]), &mut stream));
    let laden = [&frame::Header::of(&[0], &[1; 99]).to_bytes()[..], &[0], &[1; 99]].concat();
    vec![[&stream[..], &laden].concat(), stream]
}

/// Any bytes, as each type that is sent or saved. What decodes must encode to something that decodes to the same.
pub fn messages(input: &[u8]) {
    fn check<T: Serialize + DeserializeOwned + Debug>(input: &[u8]) {
        let Ok(again) = decode::<T>(input).map(|message| encode(&message)) else { return };
        assert_eq!(encode(&decode::<T>(&again).expect("our own encoding")), again);
    }
    let checks = [check::<Greeting>, check::<Answer>, check::<ToLeader>, check::<ToHost>, check::<CommitRecord>];
    let more = [check::<Item>, check::<Introduction>, check::<ToAgent>, check::<ToWorker<Span>>, check::<Signature>];
    let of_peers =
        [check::<Purpose>, check::<ToPeer>, check::<PieceRequest>, check::<PieceAnswer>, check::<PeerMessage>];
    checks.iter().chain(&more).chain(&of_peers).for_each(|check| check(input));
}

/// What a job's hosts and leader say, and what hosts say to each other about a line that stands still.
pub fn sound_messages() -> Vec<Vec<u8>> {
    let head = ChunkHead { round: 1, shard: 2, ..first_result() };
    let host = HostId { disk: 3, boot: 4 };
    let detours = [
        ToPeer::Link(LinkMessage::Direct(Errand::Missing(vec![head; 2]))),
        ToPeer::Link(LinkMessage::Forward { to: host, errand: Errand::Missing(vec![head; 3]) }),
        ToPeer::Link(LinkMessage::Forwarded { from: host, errand: Errand::Chunk(head) }),
    ];
    crate::job::traffic().into_iter().chain(detours.iter().map(encode)).collect()
}

/// Any series of messages from members and strangers, to the links of a host that awaits chunks and has sent one.
pub fn links(input: &[u8]) {
    let Ok(messages) = decode::<Vec<(u8, LinkMessage)>>(input) else { return };
    let info = |disk| HostInfo { id: HostId { disk, boot: 0 }, ..HostInfo::default() };
    let hosts = (0..4).map(|disk| HostMembers { host: info(disk), members: Vec::new() }).collect();
    let team =
        host::Team { membership: Arc::new(Membership { hosts, ..Membership::default() }), ..host::Team::default() };
    let mut exchange =
        Exchange::new(Team { members: 4, total_weight: 4, ..Team::of(AttemptId::default(), &team, Tuning::default()) });
    let tensor = Signature { name: String::new(), dtype: DType::F32, op: Op::Mean, shape: [256][..].into() };
    exchange.handle_round(0, Arc::new(Layout::with_shard_bytes(vec![Arc::new(tensor)], 256)));
    let (mut links, payload) = (Links::default(), vec![1; 256].into());
    links.handle_attempt(Some(&team), [].into());
    links.prepare(&exchange);
    links.send_chunk(Time::ZERO, &[1, 2], first_result(), Bytes::clone(&payload));
    for ((from, message), second) in messages.into_iter().zip(0..) {
        let now = Time::from_secs(second);
        links.handle_message(now, info(u32::from(from % 6)).id, message, &payload, Some(&exchange));
        links.next_alarm(now, &exchange);
        while links.poll().is_some() {}
    }
}

fn first_result() -> ChunkHead {
    let (attempt, round, shard, level, summary) = Default::default();
    ChunkHead { attempt, round, shard, level, kind: ChunkKind::Result, summary }
}

pub fn link_messages() -> Vec<Vec<u8>> {
    let peer = HostId { disk: 2, boot: 0 };
    let mut messages = vec![LinkMessage::Ping, LinkMessage::Pong, LinkMessage::Alive, LinkMessage::Redial];
    for errand in [Errand::Chunk(first_result()), Errand::Missing(vec![first_result()])] {
        messages.push(LinkMessage::Direct(errand.clone()));
        messages.push(LinkMessage::Forward { to: peer, errand: errand.clone() });
        messages.push(LinkMessage::Forwarded { from: peer, errand });
    }
    messages.into_iter().map(|message| encode(&vec![(1u8, message); 2])).collect()
}

/// An all-reduce among a few hosts, in which some chunks have other heads, lengths or contents.
pub fn chunks(input: &[u8]) {
    let Some((hosts, edits)) = input.split_first() else { return };
    let (hosts, attempt) = (2 + usize::from(hosts % 4), AttemptId::default());
    let tensor = |dtype| Arc::new(Signature { name: String::new(), dtype, op: Op::Mean, shape: [21][..].into() });
    let layout = Arc::new(Layout::with_shard_bytes(DType::ALL.map(tensor).into(), 256));
    let grid = Arc::new(Grid::new(vec![(0..hosts).collect()], Tuning::default().shape()));
    let team = |me| Team {
        grid: grid.clone(),
        attempt,
        hosts,
        me,
        members: hosts as u64,
        total_weight: 1,
        tuning: Tuning::default(),
    };
    let mut exchanges: Vec<_> = (0..hosts).map(|me| Exchange::new(team(me))).collect();
    (0..2).for_each(|round| exchanges.iter_mut().for_each(|exchange| exchange.handle_round(round, layout.clone())));
    let mut sent = 0;
    while let Some((me, action)) = (0..hosts).find_map(|me| Some((me, exchanges[me].poll()?))) {
        match action {
            Action::SumLocal { round, shard, range, totals } => {
                let alone = [Contributor { rank: Rank(me as u32), weight: 1.into() }];
                exchanges[me].handle_local(round, shard, sum_local(&layout, range, &alone, totals, |_, _| &[1; 168]));
            }
            Action::Compute(task) => exchanges[me].handle_done(task.run()),
            Action::Send { to, head, payload } => {
                let (mut head, mut payload) = (encode(&head), payload.to_vec());
                Edit::all(edits).filter(|edit| edit.whom % 64 == sent).for_each(|edit| edit.apply(&mut head));
                Edit::all(edits).filter(|edit| edit.whom % 64 == sent + 32).for_each(|edit| edit.apply(&mut payload));
                sent += 1;
                let Ok(head) = decode(&head) else { continue };
                for to in to {
                    exchanges[to].handle_chunk(me, head, payload.clone().into()).ok();
                }
            }
            Action::Finished { .. } | Action::Overflow { .. } => {}
        }
    }
}
