//! Receipts as Python sees them, and the callback that hands them to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use instep_worker::{Beginning, Cursor, OnCommit, Receipt, StepNumber};
use pyo3::prelude::*;
use pyo3::types::PyList;

/// Step, epoch, rank, members, samples, the cursor's next sample, and its owed and skipped ranges.
pub type ReceiptFields = (u64, u64, u32, Py<PyList>, Vec<u64>, u64, Ranges, Ranges);
type Ranges = Vec<(u64, u64)>;

/// The worker strings of the newest epoch that was asked for. There may be thousands, so they are made once.
#[derive(Default)]
pub struct MemberList(Option<(Arc<[String]>, Py<PyList>)>);

impl MemberList {
    pub fn of(&mut self, py: Python<'_>, members: &Arc<[String]>) -> PyResult<Py<PyList>> {
        match &self.0 {
            Some((known, list)) if Arc::ptr_eq(known, members) || known == members => Ok(list.clone_ref(py)),
            _ => {
                let list = PyList::new(py, members.iter())?.unbind();
                Ok(self.0.insert((members.clone(), list)).1.clone_ref(py))
            }
        }
    }
}

pub fn fields(py: Python<'_>, receipt: &Receipt, member_list: &mut MemberList) -> PyResult<ReceiptFields> {
    let Receipt { step, epoch, rank, members, samples, cursor } = receipt;
    let [owed, skipped] =
        [&cursor.owed, &cursor.skipped].map(|it| it.ranges().iter().map(|range| (range.start, range.end)).collect());
    Ok((step.0, epoch.0, rank.0, member_list.of(py, members)?, samples.iter().collect(), cursor.next, owed, skipped))
}

/// The step of a checkpoint, its cursor's next sample, and its owed and skipped ranges.
pub type BeginningFields = (u64, u64, Ranges, Ranges);

pub fn beginning((step, next, owed, skipped): BeginningFields) -> Beginning {
    let [owed, skipped] = [owed, skipped].map(|ranges| ranges.into_iter().map(|(start, end)| start..end).collect());
    Beginning { step: StepNumber(step), cursor: Cursor { next, owed, skipped } }
}

/// Calls `callback` with each receipt's fields and the last step in the state, after bringing `committed` up to date.
pub fn on_commit(callback: Py<PyAny>, committed: Arc<AtomicU64>) -> OnCommit {
    let mut member_list = MemberList::default();
    Box::new(move |receipt, position| {
        committed.store(position.committed.0, Ordering::Relaxed);
        Python::attach(|py| {
            callback.call1(py, (fields(py, receipt, &mut member_list)?, position.applied.0))?;
            Ok(())
        })
    })
}
