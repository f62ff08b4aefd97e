//! What a person sees while a drill runs, on stderr: a line for each fault, and how the job is doing.

use std::io::{IsTerminal, Write, stderr};

use instep_protocol::status::Status;

/// Where lines can't be overwritten, they are rationed.
const SECONDS_PER_LINE_IN_A_FILE: f64 = 5.0;

pub struct Progress {
    quiet: bool,
    terminal: bool,
    /// When the job's state was last shown, and its step then.
    shown: Option<(f64, u64)>,
}

impl Progress {
    pub fn new(quiet: bool) -> Self {
        Self { quiet, terminal: stderr().is_terminal(), shown: None }
    }

    /// A line that stays. `at` is the time in the schedule, once that has begun.
    pub fn tell(&self, at: Option<f64>, text: &str) {
        if !self.quiet {
            self.warn(at, text);
        }
    }

    /// The same, even when asked to be quiet.
    pub fn warn(&self, at: Option<f64>, text: &str) {
        self.write(at, text, "\n");
    }

    pub fn show(&mut self, at: f64, duration_s: f64, status: &Status) {
        let (then, step) = *self.shown.get_or_insert((at, status.committed.0));
        if self.quiet || at - then < if self.terminal { 0.9 } else { SECONDS_PER_LINE_IN_A_FILE } {
            return;
        }
        self.shown = Some((at, status.committed.0));
        let pace = status.committed.0.saturating_sub(step) as f64 / (at - then);
        let (done, members) = (100.0 * at / duration_s, status.members.len());
        let mut text =
            format!("{done:.0}%: step {}, {pace:.1}/s, epoch {}, {members} members", status.committed, status.epoch);
        if !status.learners.is_empty() {
            text += &format!(", {} catching up", status.learners.len());
        }
        self.write(Some(at), &text, if self.terminal { "" } else { "\n" });
    }

    /// Makes way for whatever is printed next.
    pub fn clear(&self) {
        if self.terminal {
            write!(stderr(), "\r\x1b[K").ok();
        }
    }

    fn write(&self, at: Option<f64>, text: &str, end: &str) {
        self.clear();
        let time = at.map(|at| format!("{at:.1} s")).unwrap_or_default();
        // A closed pipe is no reason to abandon a cluster.
        stderr().write_all(format!("{time:>8}  {text}{end}").as_bytes()).ok();
    }
}
