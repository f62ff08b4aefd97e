//! Connections from hosts and operators, turned into events.

use std::time::Duration;

use instep_net::{Frame, Listener, Outbox, Reader, Writer};
use instep_protocol::message::Greeting;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::event_sender::{Event, EventSender, Link};

const GREETING: Duration = Duration::from_secs(10);

/// What is sent to hosts is written on `writers`.
pub async fn accept(mut listener: Listener, writers: Handle, event_sender: EventSender) {
    let reporter = event_sender.clone();
    listener.on_earlier_version(move |peer| reporter.post(Event::EarlierRelease(peer.ip())));
    for number in 0.. {
        let (reader, writer, _) = listener.accept().await;
        tokio::spawn(serve(number, reader, writer, writers.clone(), event_sender.clone()));
    }
}

async fn serve(number: u64, mut reader: Reader, mut writer: Writer, writers: Handle, event_sender: EventSender) {
    let mut greeting = timeout(GREETING, reader.recv()).await;
    if let Ok(Ok((Greeting::Identify, _))) = greeting {
        let Some(identity) = event_sender.identify().await else { return };
        timeout(GREETING, writer.send(Frame::of(&identity))).await.ok();
        greeting = timeout(GREETING, reader.recv()).await;
    }
    let hello = match greeting {
        Ok(Ok((Greeting::Host(hello), _))) => hello,
        Ok(Ok((Greeting::Operator(command), _))) => {
            if let Some(answer) = event_sender.ask(command).await {
                timeout(GREETING, writer.send(Frame::of(&answer))).await.ok();
            }
            return;
        }
        Ok(Ok((Greeting::Identify, _)) | Err(_)) | Err(_) => return,
    };
    let (host, (outbox, queue), (open, dropped)) = (hello.host.id, Outbox::channel(), oneshot::channel());
    event_sender.post(Event::Hello(hello, Link { number, outbox, _open: open }));
    let read = async {
        while let Ok((message, _)) = reader.recv().await {
            event_sender.post(Event::Message(host, number, message));
        }
    };
    // A vanished host never takes our last words, so they are not waited for long.
    let give_up = async {
        dropped.await.ok();
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    let mut writing = JoinSet::new();
    writing.spawn_on(writer.drain(queue), &writers);
    tokio::select! {
        _ = writing.join_next() => {}
        () = read => {}
        () = give_up => {}
    }
    event_sender.post(Event::Closed(host, number));
}
