//! A standby follows the leader's status and copies its log, so that it has the charts and the log when it takes over.

use std::time::Duration;

use instep_protocol::JobId;
use instep_protocol::message::{Answer, Command};
use instep_protocol::status::Status;
use tokio::sync::watch;

use super::REFRESH;
use crate::{Archive, Client, EventSender};

/// Publishes the leader's status, or `None` while this coordinator leads or no leader answers.
pub async fn follow(own: EventSender, client: Client, archive: Archive, publish: watch::Sender<Option<Box<Status>>>) {
    while let Some(identity) = own.identify().await {
        let mut heard = None;
        if !identity.is_leader
            && let Some(Answer::Status(own)) = own.ask(Command::Status).await
            && let Some(leader) = own.leader.map(|leader| [leader])
            && let Ok(Answer::Status(status)) = client.ask(&leader, &Command::Status).await
            && status.leading
            && let Some(job) = identity.job.filter(|job| status.job == Some(job.to_string()))
        {
            if !status.recovering {
                archive.cut_after(job, status.agreed);
            }
            publish.send_replace(Some(status));
            heard = Some((leader, job));
        }
        match heard {
            Some((leader, job)) => while copy_page(&client, &leader, job, &archive).await == Some(Copied::FullPage) {},
            None => drop(publish.send_replace(None)),
        }
        tokio::time::sleep(REFRESH).await;
    }
}

#[derive(PartialEq)]
enum Copied {
    FullPage,
    Rest,
}

async fn copy_page(client: &Client, leader: &[String], job: JobId, archive: &Archive) -> Option<Copied> {
    let last = archive.last(job).await?;
    let answer = client.ask_within(Duration::ZERO, leader, &Command::ScalarLog(job, last.step, last.epoch)).await;
    let Ok(Answer::ScalarLog(lines)) = answer else { return None };
    let is_full = lines.len() as u64 >= crate::archive::log::PAGE_BYTES;
    if !lines.is_empty() {
        archive.merge(job, lines);
    }
    // A disk that takes nothing must not make this ask without a pause.
    Some(if is_full && archive.last(job).await? != last { Copied::FullPage } else { Copied::Rest })
}
