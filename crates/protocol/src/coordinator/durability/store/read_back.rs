//! Reading the store back, after a leader was out of touch for as long as a standby waits, or the store went for
//! `--takeover-wait` without a record of its.
//!
//! A successor is normally noticed twice over: its claim is in the ledger, and its fence has the next record's number.
//! But the ledger may have been restored, and the store may have lost a record. So such a leader commits nothing more
//! until it has seen that the newest record in the store is the last that it put there.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::commit::RecordId;
use crate::coordinator::shared::store_calls::Answered;
use crate::coordinator::{Context, Restart, StoreAnswer, StoreRequest};

/// A leader that is still out of touch is told so at every tick. After this long without that, it is back.
const BACK_AFTER: Duration = ms(10);

/// How far the check has got.
#[derive(Clone, Copy, Debug, Default)]
pub enum ReadBack {
    /// Records may be committed.
    #[default]
    Passed,
    /// The leader was last out of touch at this time.
    Due(Time),
    /// The store has been asked for its numbers, and then for the record.
    Asked { call: u64, expected: RecordId },
}

impl ReadBack {
    pub fn has_passed(&self) -> bool {
        matches!(self, Self::Passed)
    }

    /// Begins the check if it is due. `last_put` names this leader's newest record, and no put may be under way.
    pub fn advance(&mut self, cx: &mut Context, last_put: impl FnOnce(&Context) -> RecordId) {
        if let (Self::Due(since), Some(url)) = (*self, cx.config.store.clone())
            && cx.since(since) >= BACK_AFTER
        {
            self.ask(cx, &url, StoreRequest::ListRecords, last_put(cx));
        }
    }

    fn ask(&mut self, cx: &mut Context, url: &str, request: StoreRequest, expected: RecordId) {
        cx.call_store(url, request);
        *self = Self::Asked { call: cx.store_calls.last_id(), expected };
    }

    /// Returns whether the answer was to this check.
    pub fn handle_store(&mut self, cx: &mut Context, answered: &Answered) -> bool {
        let Self::Asked { call, expected } = *self else { return false };
        match &answered.answer {
            _ if answered.id != call => return false,
            StoreAnswer::Records(numbers) if numbers.last() == Some(&expected.sequence) => {
                self.ask(cx, &answered.url, StoreRequest::GetRecord(expected.sequence), expected);
            }
            StoreAnswer::Record(record) if record.id == expected => *self = Self::Passed,
            _ => {
                let why = "the newest record in the store is no longer its own".into();
                cx.restart = Some(Restart { why, is_trusted: false });
            }
        }
        true
    }
}
