//! Frames over in-memory streams: whole, in order, and never trusted.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use instep_net::{Error, Frame, Outbox, Reader, framed};
use instep_protocol::frame::{self, Header};
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex, empty, sink};

fn pattern(len: usize) -> Bytes {
    (0..len).map(|i| (i % 251) as u8).collect()
}

fn reading(bytes: Vec<u8>) -> Reader {
    framed(std::io::Cursor::new(bytes), sink()).0
}

async fn wire(frame: Frame) -> Vec<u8> {
    let (near, mut far) = duplex(frame.bytes());
    framed(empty(), near).1.send(frame).await.unwrap();
    let mut bytes = Vec::new();
    far.read_to_end(&mut bytes).await.unwrap();
    bytes
}

/// Starts a `recv`, polls it once and drops it.
fn recv_or_cancel<T: serde::de::DeserializeOwned>(reader: &mut Reader) -> Poll<Result<(T, Bytes), Error>> {
    pin!(reader.recv()).poll(&mut Context::from_waker(Waker::noop()))
}

proptest! {
    #[test]
    fn frames_survive_any_cut_and_a_cancel_at_every_wait(
        sizes in prop::collection::vec((prop_oneof![0..40usize, 0..90_000usize], prop_oneof![0..9usize, 0..90_000usize]), 1..8),
        pipe in prop_oneof![7..100usize, 100..200_000usize],
    ) {
        let (near, far) = duplex(pipe);
        let (outbox, queue) = Outbox::channel();
        sizes.iter().for_each(|&(head, payload)| outbox.push(Frame::new(&pattern(head), pattern(payload))));
        let mut drain = pin!(framed(empty(), near).1.drain(queue));
        let mut reader = framed(far, sink()).0;
        for &(head, payload) in &sizes {
            let received = loop {
                prop_assert!(drain.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
                if let Poll::Ready(received) = recv_or_cancel::<Bytes>(&mut reader) {
                    break received.unwrap();
                }
            };
            prop_assert_eq!(received, (pattern(head), pattern(payload)));
        }
        prop_assert_eq!(outbox.queued_bytes(), 0);
    }

    #[test]
    fn noise_is_an_error(head_len in 0..64u32, payload_len in 0..64u32, noise in prop::collection::vec(any::<u8>(), 0..200)) {
        let mut reader = reading([&head_len.to_le_bytes()[..], &payload_len.to_le_bytes(), &noise].concat());
        prop_assert!(matches!(recv_or_cancel::<Vec<String>>(&mut reader), Poll::Ready(Err(_))));
    }
}

#[tokio::test]
async fn a_payload_beyond_the_first_allocation_arrives_whole() {
    let payload = pattern((40 << 20) + 3);
    let mut reader = reading(wire(Frame::new(&7u8, payload.clone())).await);
    assert!(reader.recv::<u8>().await.unwrap() == (7, payload));
}

#[tokio::test]
async fn a_flipped_bit_anywhere_is_an_error() {
    let good = wire(Frame::new(&"head", pattern(40))).await;
    for at in 0..good.len() {
        let mut bad = good.clone();
        bad[at] ^= 4;
        assert!(reading(bad).recv::<String>().await.is_err(), "byte {at}");
    }
}

#[tokio::test]
async fn an_enormous_length_is_refused_without_waiting_for_the_bytes() {
    let (mut near, far) = duplex(64);
    let mut header = Header::of(b"", b"");
    header.payload_len = frame::MAX_PAYLOAD + 1;
    near.write_all(&header.to_bytes()).await.unwrap();
    let outcome = recv_or_cancel::<()>(&mut framed(far, sink()).0);
    assert!(matches!(outcome, Poll::Ready(Err(Error::Frame(frame::Error::TooLong { .. })))));
}

#[tokio::test]
async fn the_blocking_codec_writes_the_same_bytes() {
    let mut bytes = Vec::new();
    frame::write(&instep_protocol::encode("hello"), &mut bytes);
    assert_eq!(bytes, wire(Frame::of(&"hello")).await);
}

#[tokio::test]
async fn dropping_the_last_outbox_flushes_and_then_closes() {
    let (near, far) = duplex(100);
    let (outbox, queue) = Outbox::channel();
    (0..2000u32).for_each(|n| outbox.push(Frame::of(&n)));
    assert!(outbox.queued_bytes() > 2000 * frame::HEADER_BYTES);
    drop(outbox);
    let drain = tokio::spawn(framed(empty(), near).1.drain(queue));
    let mut reader = framed(far, sink()).0;
    for n in 0..2000 {
        assert_eq!(reader.recv::<u32>().await.unwrap().0, n);
    }
    assert!(matches!(reader.recv::<u32>().await, Err(Error::Closed)));
    drain.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_failed_write_closes_the_outbox() {
    let (outbox, queue) = Outbox::channel();
    outbox.push(Frame::of(&1u8));
    let (near, _) = duplex(100);
    assert!(framed(empty(), near).1.drain(queue).await.is_err());
    assert!(outbox.is_closed());
}
