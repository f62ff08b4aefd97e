//! Writes `events.jsonl` from a thread of its own, so that a busy disk never makes a fault late.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;

use instep_workload::events::{Event, Record, now_us};

use crate::news::News;

#[derive(Clone)]
pub struct Recorder {
    records: Sender<Record>,
    news: Sender<News>,
}

impl Recorder {
    /// The thread ends when every clone is dropped. With `durable`, what the checker needs outlives a power cut.
    pub fn start(path: &Path, durable: bool, news: Sender<News>) -> io::Result<(Self, JoinHandle<io::Result<()>>)> {
        let mut file = File::options().create(true).append(true).open(path)?;
        // A power cut may have torn the last line.
        if file.metadata()?.len() > 0 {
            file.write_all(b"\n")?;
        }
        let (records, queue) = mpsc::channel();
        let thread = std::thread::Builder::new().name("recorder".to_owned());
        Ok((Self { records, news }, thread.spawn(move || write(file, &queue, durable))?))
    }

    /// A call that tells the main loop of something that is not for the record. It doesn't keep the record open.
    pub fn teller(&self, news: News) -> impl FnOnce() + use<> {
        let sender = self.news.clone();
        move || drop(sender.send(news))
    }

    pub fn record(&self, event: Event) {
        self.record_at(now_us(), event);
    }

    pub fn record_at(&self, t_us: u64, event: Event) {
        match &event {
            Event::Error { message } => self.news.send(News::Failed(message.clone())).ok(),
            Event::Exited { name, how } => self.news.send(News::Exited(format!("{name} ended by itself ({how})"))).ok(),
            &Event::ProgramEnded { is_success, .. } => self.news.send(News::ProgramEnded { is_success }).ok(),
            _ => None,
        };
        self.records.send(Record { t_us, event }).ok();
    }
}

fn write(mut file: File, queue: &Receiver<Record>, durable: bool) -> io::Result<()> {
    while let Ok(first) = queue.recv() {
        let (mut lines, mut vital) = (Vec::new(), false);
        for record in std::iter::once(first).chain(queue.try_iter()) {
            vital |= !matches!(
                record.event,
                Event::Usage { .. } | Event::Cpu { .. } | Event::Status(_) | Event::Started { .. }
            );
            serde_json::to_writer(&mut lines, &record)?;
            lines.push(b'\n');
        }
        file.write_all(&lines)?;
        if durable && vital {
            file.sync_data()?;
        }
    }
    Ok(())
}
