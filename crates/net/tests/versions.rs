//! A build whose messages mean something else is refused, and never misread.

use instep_net::{Error, Frame, Listener, Security, framed};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex, empty, sink};
use tokio::net::TcpStream;

#[tokio::test]
async fn a_build_of_protocol_version_1_is_hung_up_on() {
    let mut listener = Listener::bind("127.0.0.1:0", &Security::default()).await.unwrap();
    let mut old = TcpStream::connect(listener.local_addr()).await.unwrap();
    old.write_all(&[&b"instep\x01\0"[..], &[0; 34]].concat()).await.unwrap();
    let mut answer = Vec::new();
    tokio::select! {
        _ = listener.accept() => panic!("it was let in"),
        _ = old.read_to_end(&mut answer) => assert_ne!(&answer[..8], b"instep\x01\0"),
    }
}

#[tokio::test]
async fn a_message_with_bytes_left_over_is_refused() {
    let (near, far) = duplex(1024);
    framed(empty(), near).1.send(Frame::of(&(5u8, 74u8))).await.unwrap();
    assert!(matches!(framed(far, sink()).0.recv::<u8>().await, Err(Error::Decode(_))));
}
