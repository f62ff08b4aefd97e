//! The one-worker job of a program that was not started by `instep run`.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::Error;

/// A temporary directory for a job's data, which other users of the machine can't enter.
pub fn private_directory() -> std::io::Result<tempfile::TempDir> {
    tempfile::Builder::new().prefix("instep-").permissions(Permissions::from_mode(0o700)).tempdir()
}

/// An agent with its own coordinator. It removes its directory and exits when our end of its input closes.
pub(crate) struct Embedded {
    agent: Child,
    pub socket: String,
}

impl Embedded {
    pub fn start(program: &Path) -> Result<Self, Error> {
        let failed = |error| Error::System(format!("can't start {} for an embedded job: {error}", program.display()));
        let dir = private_directory().map_err(failed)?;
        let socket = format!("@{}", dir.path().file_name().unwrap_or_default().display());
        let mut command = Command::new(program);
        command.args(["run", "--workers", "1", "--ephemeral", "--attach", &socket, "--dir"]).arg(dir.path());
        // It shares a terminal with a program that doesn't know it is there.
        let level = std::env::var_os("INSTEP_LOG").filter(|level| !level.is_empty());
        command.env("INSTEP_LOG", level.unwrap_or("warn".into()));
        // In a group of its own, so that Ctrl-C reaches only the user's program.
        let agent = command.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0).spawn().map_err(failed)?;
        drop(dir.keep());
        Ok(Self { agent, socket })
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(self.agent.try_wait(), Ok(None))
    }
}

impl Drop for Embedded {
    fn drop(&mut self) {
        // Forked children may hold its input open, so closing ours is not enough.
        if !self.has_exited() {
            rustix::process::kill_process(rustix::process::Pid::from_child(&self.agent), rustix::process::Signal::HUP)
                .ok();
            self.agent.wait().ok();
        }
    }
}
