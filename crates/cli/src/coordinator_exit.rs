//! When a coordinator that has had SIGTERM exits.
//!
//! A scheduler signals all of a job's processes at once, and hosts need a leader to commit their last steps and leave.

use std::time::Duration;

use instep_coordinator::EventSender;
use instep_protocol::message::{Answer, Command};
use tokio::time::{Instant, sleep, timeout};

/// The time that hosts have to say that they have had a notice too.
const WORD_OF_A_NOTICE: Duration = Duration::from_secs(1);
/// Schedulers kill after 30 s by default.
const LONGEST_STAY: Duration = Duration::from_secs(25);
/// A disk that hangs must not keep the process.
const LAST_WRITE: Duration = Duration::from_secs(2);

/// Returns once no host that has had a notice needs this coordinator.
pub async fn see_hosts_out(shell: &EventSender) {
    let began = Instant::now();
    let stay = async {
        while let Some(Answer::Status(status)) = shell.ask(Command::Status).await {
            let may_yet_say_so = !status.hosts.is_empty() && began.elapsed() < WORD_OF_A_NOTICE;
            if !may_yet_say_so && !status.hosts.iter().any(|host| host.has_notice) {
                return;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(LONGEST_STAY, stay).await.ok();
    timeout(LAST_WRITE, shell.finish_log()).await.ok();
}
