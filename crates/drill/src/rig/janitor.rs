//! Removes the drill's directories when it ends, even by SIGKILL: a shell that waits for a pipe to close.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// Dying processes may hold a cgroup, or still create a file, so it tries for a while. A cgroup has files that can't
/// be removed, and goes with `rmdir` all the same.
const SCRIPT: &str = r#"
trap '' HUP INT TERM
exec 3>&2 2>/dev/null
while IFS= read -r path; do set -- "$@" "$path"; done
for path; do
    tries=0
    until rmdir "$path"/*/ "$path"; rm -rf "$path"; [ ! -e "$path" ] || [ $tries = 100 ]; do
        tries=$((tries + 1))
        sleep 0.1
    done
done
"#;

pub struct Janitor(Child);

impl Janitor {
    /// It keeps both locks open until it is done, so that a new drill doesn't move in under its broom.
    pub fn hire([first, second]: [File; 2]) -> io::Result<Self> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", SCRIPT, "instep-drill-janitor"]).process_group(0);
        shell.stdin(Stdio::piped()).stdout(first).stderr(second).spawn().map(Self)
    }

    pub fn remove_later(&mut self, path: &Path) -> io::Result<()> {
        let name = path.as_os_str().as_bytes();
        match &mut self.0.stdin {
            Some(list) if !name.contains(&b'\n') => list.write_all(&[name, b"\n"].concat()),
            _ => Err(io::Error::other(format!("{} has a line break in its name", path.display()))),
        }
    }
}

impl Drop for Janitor {
    /// Waiting closes the pipe first.
    fn drop(&mut self) {
        self.0.wait().ok();
    }
}
