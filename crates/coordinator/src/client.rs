//! Asking a job's leader something, as `instep status` and the other operator commands do.

use std::time::Duration;

use instep_net::{Frame, Security};
use instep_protocol::message::{Answer, Command, Greeting};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;

const ONE_ANSWER: Duration = Duration::from_millis(1_500);
/// Long enough for a standby to take over.
const A_LEADER: Duration = Duration::from_secs(5);

/// Asks all coordinators at once, and returns the leader's answer. If none leads, a standby's status has to do.
pub async fn ask(coordinators: &[String], security: &Security, command: &Command) -> Result<Answer, Error> {
    let patience = if *command == Command::Status { Duration::ZERO } else { A_LEADER };
    ask_within(patience, coordinators, security, command).await
}

/// As [`ask`], but if no coordinator leads, it tries again only for this long.
pub async fn ask_within(
    patience: Duration,
    coordinators: &[String],
    security: &Security,
    command: &Command,
) -> Result<Answer, Error> {
    let (began, mut addresses) = (Instant::now(), coordinators.to_vec());
    loop {
        let mut asking = JoinSet::new();
        for address in &addresses {
            let (address, security, command) = (address.clone(), security.clone(), command.clone());
            asking.spawn(async move { (timeout(ONE_ANSWER, ask_one(&address, &security, command)).await, address) });
        }
        let (mut standby, mut troubles, mut named) = (None, Vec::new(), None);
        while let Some(Ok((outcome, address))) = asking.join_next().await {
            match outcome {
                Ok(Ok(Answer::Status(status))) if !status.leading => {
                    (named, standby) = (status.leader.clone(), Some(status))
                }
                Ok(Ok(Answer::NotLeader(leader))) => {
                    troubles.push(format!("{address} is a standby"));
                    named = leader;
                }
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(error)) if error.is_rejection() => return Err(error.into()),
                Ok(Err(error)) => troubles.push(format!("{address}: {error}")),
                Err(_) => troubles.push(format!("{address} is silent")),
            }
        }
        match (named.filter(|leader| !addresses.contains(leader)), standby) {
            (Some(leader), _) => addresses.push(leader),
            (None, Some(status)) => return Ok(Answer::Status(status)),
            _ if began.elapsed() >= patience => {
                // In one order, so that a caller that repeats the question can tell whether the reason has changed.
                troubles.sort();
                return Err(Error::NoLeader(troubles.join("; ")));
            }
            _ => sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn ask_one(address: &str, security: &Security, command: Command) -> Result<Answer, instep_net::Error> {
    let (mut reader, mut writer) = instep_net::dial(address, security).await?;
    writer.send(Frame::of(&Greeting::Operator(command))).await?;
    Ok(reader.recv().await?.0)
}
