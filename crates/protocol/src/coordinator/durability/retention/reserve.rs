//! Room in the store for fences.
//!
//! A leader may delete unfinished snapshots only after its fence has kept the last leader out, and those snapshots may have
//! filled the store. So a running leader keeps fillers there, and a starting one deletes one whenever its fence is refused.
//! There are several, since a term may end before its leader has put one back.

use std::time::Duration;

use super::shortage;
use crate::clock::ms;
use crate::coordinator::{Context, StoreAnswer, StoreRequest};
use crate::{Time, encoded_len};

/// A filler is as large as a commit record, and at least so large that deleting it frees blocks on any file system.
const LEAST_BYTES: u64 = 64 << 10;
const CHECK_EVERY: Duration = ms(2_000);

/// What a running leader knows of the fillers.
#[derive(Clone, Debug, Default)]
pub struct Reserve {
    /// The size that all are known to have.
    filled: u64,
    is_filling: bool,
    next_check: Time,
}

impl Reserve {
    /// Puts the fillers once the job has something to lose, and again when its records have outgrown them.
    pub fn handle_tick(&mut self, cx: &mut Context, url: &str) {
        if self.is_filling || cx.now < self.next_check || cx.committed.snapshot.is_none() || shortage(cx).is_some() {
            return;
        }
        self.next_check = cx.now + CHECK_EVERY;
        let bytes = (encoded_len(&cx.committed) as u64).max(LEAST_BYTES).next_power_of_two();
        if bytes > self.filled {
            self.is_filling = true;
            cx.call_store_once(url, StoreRequest::FillReserve(bytes));
        }
    }

    pub fn handle_filled(&mut self, bytes: u64, answer: &StoreAnswer) {
        self.is_filling = false;
        if *answer == StoreAnswer::Done {
            self.filled = bytes;
        }
    }
}

/// Makes room for a starting leader.
pub fn draw(cx: &mut Context, url: &str) {
    if !cx.store_calls.is_pending(|request| *request == StoreRequest::DrawOnReserve) {
        cx.call_store_once(url, StoreRequest::DrawOnReserve);
    }
}
