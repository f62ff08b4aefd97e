//! `instep init` and `instep recover` as real processes, where no worker is needed.

use std::io::{BufRead, BufReader, Read};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// Killed when dropped.
struct Process(Child);

impl Process {
    fn start(dir: &Path, arguments: &str) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_instep"));
        command.args(arguments.split(' ')).current_dir(dir).env_remove("INSTEP_TOKEN");
        Self(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    }

    /// Its standard output if it succeeds, and its standard error if it fails.
    fn outcome(mut self) -> Result<String, String> {
        let mut text = String::new();
        if self.0.wait().unwrap().success() {
            self.0.stdout.take().unwrap().read_to_string(&mut text).unwrap();
            Ok(text)
        } else {
            self.0.stderr.take().unwrap().read_to_string(&mut text).unwrap();
            Err(text)
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn free_address() -> String {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string()
}

#[test]
fn init_waits_for_a_coordinator_and_creates_one_job() {
    let (dir, address) = (tempfile::tempdir().unwrap(), free_address());
    let start = |arguments: &str| Process::start(dir.path(), arguments);
    let mut init = start(&format!("init --join {address}"));
    let mut first_line = String::new();
    BufReader::new(init.0.stderr.as_mut().unwrap()).read_line(&mut first_line).unwrap();
    assert!(first_line.starts_with("waiting for a leader"), "{first_line}");

    let _coordinator = start(&format!("coordinator --listen {address} --dir c"));
    let created = init.outcome().unwrap();
    let job = created.strip_prefix("created job ").unwrap().trim();
    assert!(start(&format!("init --join {address}")).outcome().unwrap_err().contains(job));
    assert!(start(&format!("status --join {address}")).outcome().unwrap().contains(job));
}

#[test]
fn a_decision_that_times_out_gives_the_last_reason() {
    let dir = tempfile::tempdir().unwrap();
    let error = Process::start(dir.path(), "init --join 127.0.0.1:1 --timeout 1").outcome().unwrap_err();
    assert!(error.split_once("error: gave up after 1 s").unwrap().1.contains("refused"), "{error}");
}

#[test]
fn recover_never_creates_a_job() {
    let dir = tempfile::tempdir().unwrap();
    let store = dir.path().join("store");
    let recover = |flags: &str| Process::start(dir.path(), &format!("recover --dir d {flags}")).outcome().unwrap_err();
    assert!(recover("--accept-data-loss").contains("no job has run in d"));
    assert!(recover(&format!("--accept-data-loss --store file://{}", store.display())).contains("hold no job"));
    assert!(recover("--accept-data-loss").contains("hold no job"));
    assert!(!store.exists());
}
