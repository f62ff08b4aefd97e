//! Streams slices from where they are saved to a writer, with a progress bar. Only the slices in flight are in memory.

use std::io;

use bytes::Bytes;
use indicatif::{ProgressBar, ProgressStyle};
use instep_agent::fetch::Fetcher;
use instep_protocol::piece::Location;
use tokio::sync::mpsc;

use super::Failure;

const BAR: &str = "{prefix} {wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left";

/// Hands each slice to `write` with its number, in any order, until all are written or one fails. `write` returns how
/// many of the `total` bytes it has written.
pub async fn slices(
    verb: &'static str,
    fetcher: &Fetcher,
    slices: Vec<Location>,
    total: u64,
    write: impl AsyncFn(u32, Bytes) -> io::Result<u64>,
) -> Result<(), Failure> {
    // It is drawn only on a terminal.
    let style = ProgressStyle::with_template(BAR).expect("the template is a constant");
    let bar = ProgressBar::new(total).with_style(style).with_prefix(verb);
    let (report, mut errors) = mpsc::unbounded_channel();
    let take = async |index: u32, slice: Bytes| {
        match write(index, slice).await {
            Ok(bytes) => bar.inc(bytes),
            Err(error) => {
                report.send(error).ok();
                // The download must not end as a success before that error is seen.
                std::future::pending().await
            }
        }
    };
    tokio::select! {
        Some(error) = errors.recv() => Err(Failure::Write(error)),
        outcome = fetcher.slices(slices, take) => outcome.map_err(Failure::Missing),
    }
}
