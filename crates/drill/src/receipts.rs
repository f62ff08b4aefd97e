//! Watches what a running worker records, for its next receipt.

use std::io;

use instep_check::history::{self, Record};
use instep_report::program;

use crate::layout::Layout;

pub enum Receipts {
    StandIn(history::Follower),
    Program(program::Follower),
}

impl Receipts {
    pub fn open(layout: &Layout, label: &str, is_program: bool) -> io::Result<Self> {
        if is_program {
            program::Follower::open(&layout.program_record(label)).map(Self::Program)
        } else {
            history::Follower::open(&layout.history(label)).map(Self::StandIn)
        }
    }

    /// Whether one has been recorded since the last call.
    pub fn has_new(&mut self) -> bool {
        match self {
            Self::StandIn(it) => it.read_new().is_ok_and(|new| new.iter().any(|it| matches!(it, Record::Receipt(_)))),
            Self::Program(it) => it.read_new().is_ok_and(|new| new.iter().any(program::Line::is_receipt)),
        }
    }
}
