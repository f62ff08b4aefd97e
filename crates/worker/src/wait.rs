//! One wait with a deadline, which answers Ctrl-C and says now and then what it is for.

use std::time::{Duration, Instant};

use instep_protocol::message::Holdup;

use crate::{Error, Options, tell_user};

/// How often a wait looks for Ctrl-C, and how often it says what it is waiting for.
pub const POLL: Duration = Duration::from_millis(100);
pub const SPEAK: Duration = Duration::from_secs(5);

pub struct Wait {
    pub since: Instant,
    /// The part of the time since then that was not spent in the user's code.
    pub blocked: Duration,
    /// How long it had been blocked at the last check, and when it last spoke.
    checked: Duration,
    spoken: Duration,
    pub what: &'static str,
}

impl Wait {
    pub fn new(what: &'static str) -> Self {
        Self { since: Instant::now(), blocked: Duration::ZERO, checked: Duration::ZERO, spoken: Duration::ZERO, what }
    }

    /// Messages that keep coming must not put the check off for ever.
    pub fn is_check_due(&self) -> bool {
        self.blocked >= self.checked + POLL
    }

    /// `waited` is the time that counts towards the timeout.
    pub fn check(
        &mut self,
        options: &mut Options,
        who: &str,
        waited: Duration,
        holdup: Option<&Holdup>,
    ) -> Result<(), Error> {
        self.checked = self.blocked;
        options.interrupt.as_mut().map_or(Ok(()), |interrupt| interrupt()).map_err(Error::User)?;
        if waited < options.timeout && self.blocked < self.spoken + SPEAK {
            return Ok(());
        }
        // A wait for bytes that keep moving may be far longer, and so may a series of short waits.
        let shown = waited.max(self.blocked);
        let why = holdup.map(|holdup| format!("; the job is waiting for {}", holdup.reason)).unwrap_or_default();
        let text = format!("{who} has been waiting {:.0} s for {}{why}", shown.as_secs_f64(), self.what);
        match holdup {
            _ if waited < options.timeout => {
                self.spoken = self.blocked;
                tell_user(&text);
                Ok(())
            }
            Some(Holdup { data_lost: true, .. }) => Err(Error::DataLost(format!(
                "a committed step can't be rebuilt: {text}\nhint: bring the disks back, or see what `instep recover` would give up"
            ))),
            _ => Err(Error::Unreachable(text)),
        }
    }
}
