//! Reading the store's newest record during a standby's last wait, so that the two times don't add up.
//!
//! A leader puts no further record until the ledger has its last. So while the ledger stands still, this shows as much as a
//! scan just after the claim would: at most one record may follow, and the fence's conditional put finds that.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::store::scan::StoreScan;
use crate::coordinator::shared::store_calls::Answered;

/// The store may have changed for other reasons if the claim has taken longer.
const LONGEST_USE: Duration = ms(1_000);

/// The scan, and when it began.
#[derive(Clone, Debug, Default)]
pub struct EarlyScan(Option<(StoreScan, Time)>);

impl EarlyScan {
    /// To be called after each read of the ledger. `is_due` must be false if the ledger has moved.
    pub fn handle_read(&mut self, cx: &mut Context, is_due: bool) {
        if !is_due {
            self.abandon(cx);
        } else if self.0.is_none() {
            self.0 = cx.config.store.clone().map(|url| (StoreScan::begin(cx, &url, false), cx.now));
        }
    }

    pub fn handle_store(&mut self, cx: &mut Context, answered: Answered) {
        if let Some((scan, _)) = &mut self.0 {
            scan.handle(cx, answered);
        }
    }

    pub fn abandon(&mut self, cx: &mut Context) {
        if self.0.take().is_some() {
            cx.store_calls.abandon();
        }
    }

    /// The scan for a recovery to go on with.
    pub fn take(&mut self, cx: &mut Context) -> Option<StoreScan> {
        if self.0.as_ref().is_some_and(|(_, began)| cx.since(*began) >= LONGEST_USE) {
            self.abandon(cx);
        }
        self.0.take().map(|(scan, _)| scan)
    }
}
