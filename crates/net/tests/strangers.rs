//! Who gets a connection and who is turned away, on real loopback sockets.

use std::time::Duration;

use bytes::Bytes;
use instep_net::{Error, Frame, Listener, Security, SecurityArgs, VERSION, dial};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::timeout;

const TOKEN: &str = "the job's own secret";
const GREETING: usize = 42;
const PROOF: usize = 32;

fn token(tls: bool) -> Security {
    Security::new(Some(TOKEN), tls).unwrap()
}

/// An echo server's address, and a channel with one item for each connection that it was given.
async fn serve(security: Security) -> (String, mpsc::UnboundedReceiver<()>) {
    let mut listener = Listener::bind("127.0.0.1:0", &security).await.unwrap();
    let (addr, (tell, admitted)) = (listener.local_addr().to_string(), mpsc::unbounded_channel());
    tokio::spawn(async move {
        loop {
            // Cancelled again and again, as in a busy `select!`.
            let Ok((mut reader, mut writer, _)) = timeout(Duration::from_millis(1), listener.accept()).await else {
                continue;
            };
            let _ = tell.send(());
            tokio::spawn(async move {
                while let Ok((head, payload)) = reader.recv::<String>().await {
                    writer.send(Frame::new(&head, payload)).await.unwrap();
                }
            });
        }
    });
    (addr, admitted)
}

async fn echo(addr: &str, security: &Security, payload: Bytes) -> Result<(), Error> {
    let (mut reader, mut writer) = dial(addr, security).await?;
    writer.send(Frame::new(&"a private head", payload.clone())).await?;
    assert!(reader.recv::<String>().await? == ("a private head".to_owned(), payload));
    Ok(())
}

/// Everything that the dialler sends during one `echo`.
async fn overhear(addr: &str, security: &Security) -> Vec<u8> {
    let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tap_addr = tap.local_addr().unwrap().to_string();
    let relay = async {
        let (mut near_read, mut near_write) = tap.accept().await.unwrap().0.into_split();
        let (mut far_read, mut far_write) = TcpStream::connect(addr).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut far_read, &mut near_write).await });
        let (mut heard, mut from) = (Vec::new(), 0);
        while near_read.read_buf(&mut heard).await.unwrap_or(0) > 0 {
            far_write.write_all(&heard[from..]).await.unwrap();
            from = heard.len();
        }
        heard
    };
    let (echoed, heard) = tokio::join!(echo(&tap_addr, security, Bytes::new()), relay);
    echoed.unwrap();
    heard
}

async fn answer_to(addr: &str, bytes: &[u8]) -> Vec<u8> {
    let mut tcp = TcpStream::connect(addr).await.unwrap();
    tcp.write_all(bytes).await.unwrap();
    let mut answer = Vec::new();
    let _ = timeout(Duration::from_secs(5), tcp.read_to_end(&mut answer)).await.expect("it hangs up");
    answer
}

fn contains(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

#[tokio::test]
async fn ends_that_agree_exchange_frames() {
    for security in [Security::default(), token(false), token(true)] {
        let (addr, _) = serve(security.clone()).await;
        echo(&addr, &security, (0..5 << 20).map(|i| (i % 251) as u8).collect()).await.unwrap();
    }
}

#[tokio::test]
async fn ends_that_differ_are_told_how() {
    let other = |tls| Security::new(Some("another job's secret"), tls).unwrap();
    for (listener, dialler, words) in [
        (token(false), other(false), "different tokens"),
        (token(true), other(true), "different tokens"),
        (token(false), Security::default(), "only the other end has a token"),
        (Security::default(), token(false), "only this end has a token"),
        (token(true), token(false), "only the other end uses TLS"),
        (token(false), token(true), "only this end uses TLS"),
    ] {
        let (addr, mut admitted) = serve(listener.clone()).await;
        let error = echo(&addr, &dialler, Bytes::new()).await.unwrap_err();
        assert!(error.is_rejection() && error.to_string().contains(words), "{error}");
        echo(&addr, &listener, Bytes::new()).await.unwrap();
        assert!(admitted.try_recv().is_ok() && admitted.try_recv().is_err());
    }
}

#[tokio::test]
async fn the_token_never_travels_and_tls_hides_the_rest() {
    for tls in [false, true] {
        let heard = overhear(&serve(token(tls)).await.0, &token(tls)).await;
        assert!(!contains(&heard, TOKEN));
        assert_eq!(contains(&heard, "a private head"), !tls);
    }
}

#[tokio::test]
async fn a_replayed_handshake_gets_no_proof_and_no_connection() {
    let (addr, mut admitted) = serve(token(false)).await;
    let heard = overhear(&addr, &token(false)).await;
    admitted.recv().await.unwrap();
    assert_eq!(answer_to(&addr, &heard[..GREETING + PROOF]).await[GREETING..], [0; PROOF]);
    assert!(admitted.try_recv().is_err());
}

/// What a dialler makes of a server that sends its bytes back, after `change` has had the first of them.
async fn dial_a_mirror(change: fn(&mut [u8])) -> Error {
    let mirror = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addr = mirror.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut read, mut write) = mirror.accept().await.unwrap().0.into_split();
        let mut greeting = [0; GREETING];
        read.read_exact(&mut greeting).await?;
        change(&mut greeting);
        write.write_all(&greeting).await?;
        tokio::io::copy(&mut read, &mut write).await
    });
    dial(&addr, &token(false)).await.err().expect("a mirror is refused")
}

#[tokio::test]
async fn a_reflected_proof_proves_nothing() {
    assert!(matches!(dial_a_mirror(|_| {}).await, Error::WrongToken));
}

#[tokio::test]
async fn another_version_is_named() {
    let error = dial_a_mirror(|greeting| greeting[6..8].copy_from_slice(&999u16.to_le_bytes())).await;
    assert!(error.is_rejection());
    assert!(matches!(error, Error::Version { ours, theirs } if (ours.protocol, theirs.protocol) == (VERSION, 999)));
}

#[tokio::test]
async fn a_build_of_the_same_version_with_other_messages_is_refused_and_named() {
    let error = dial_a_mirror(|greeting| greeting[10..26].copy_from_slice(b"\0\0\0\x010.2.0 abcdef")).await;
    let name = format!("instep 0.2.0 abcdef (protocol version {VERSION}, messages 00000001)");
    assert!(error.is_rejection() && error.to_string().contains(&name), "{error}");
}

#[tokio::test]
async fn a_web_browser_is_told_nothing() {
    let (addr, mut admitted) = serve(token(false)).await;
    assert_eq!(answer_to(&addr, b"GET / HTTP/1.1\r\n\r\n").await, b"");
    assert!(admitted.try_recv().is_err());
}

#[tokio::test]
async fn without_a_token_only_loopback_is_used() {
    let none = Security::default();
    assert!(matches!(Listener::bind("0.0.0.0:0", &none).await, Err(Error::NotLoopback(_))));
    assert!(matches!(dial("0.0.0.0:9", &none).await, Err(Error::NotLoopback(_))));
    assert!(matches!(Security::new(None, true), Err(Error::TlsWithoutToken)));
}

#[test]
fn a_token_file_loses_its_newline_and_may_not_be_empty() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let args = SecurityArgs { token_file: Some(file.path().into()), ..SecurityArgs::default() };
    assert!(matches!(args.load(), Err(Error::BadToken)));
    std::fs::write(file.path(), format!("{TOKEN}\n")).unwrap();
    let security = args.load().unwrap();
    let key = security.viewer_key().unwrap();
    assert!(security.admits_viewer(&key));
    assert_eq!(Security::new(Some(TOKEN), false).unwrap().viewer_key().unwrap(), key);
    assert_ne!(Security::new(Some(&format!("{TOKEN}\0")), false).unwrap().viewer_key().unwrap(), key);
    assert!([TOKEN, "", &key[1..], &format!("{key}\0")].iter().all(|wrong| !security.admits_viewer(wrong)));
}

#[tokio::test]
async fn a_token_turns_tls_on_unless_it_is_turned_off() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), TOKEN).unwrap();
    for (tls, no_tls, encrypted) in [(false, false, true), (true, false, true), (false, true, false)] {
        let security = SecurityArgs { token_file: Some(file.path().into()), tls, no_tls }.load().unwrap();
        let heard = overhear(&serve(token(encrypted)).await.0, &security).await;
        assert_eq!(contains(&heard, "a private head"), !encrypted);
    }
}

#[test]
fn a_short_token_is_refused_and_white_space_adds_nothing() {
    for tls in [false, true] {
        assert!(matches!(Security::new(Some("  123456789012345\n"), tls), Err(Error::ShortToken)));
        assert!(Security::new(Some("1234567890123456"), tls).is_ok());
    }
}
