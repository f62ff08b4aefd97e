//! Races between a leader's reads of the ledger and its own appends.

use std::time::Duration;

use instep_protocol::Term;
use instep_protocol::coordinator::{Action, Config, Coordinator, Page, TICK};
use instep_protocol::job_state::{Body, Item, JobState};
use instep_protocol::lineage::Ballot;
use instep_protocol::membership::HostInfo;
use instep_protocol::message::{Command, Decision, DecisionKind, Hello, Inventory, ToHost, ToLeader};

fn page(first: u64, items: &[Item]) -> Page {
    Page::decode(first, items.iter().map(Item::to_saved), 0).unwrap()
}

#[test]
fn a_starting_leader_that_reads_its_own_checkpoint_stays_in_office() {
    let mut coordinator = Coordinator::new(Config { address: "a".into(), shared_ledger: true, ..Config::default() });
    let (mut now, host) = (Duration::ZERO, HostInfo::default());
    coordinator.handle_hello(now, Hello { host: host.clone(), ..Hello::default() });
    coordinator.handle_page(now, Page::default());
    coordinator.handle_appended(now, true);
    let init = Decision::new(1, DecisionKind::Init, false);
    coordinator.handle_command(now, Command::Decide(init));
    let (mut items, mut read) = (Vec::new(), None);
    while now < Duration::from_secs(1) {
        now += TICK;
        coordinator.handle_tick(now);
        while let Some(action) = coordinator.poll() {
            match action {
                Action::Append { item, .. } => items.push(item),
                Action::Read { from } => read = Some(from),
                // This promise makes the leader raise its term, so that its checkpoint looks like another's.
                Action::Send(_, ToHost::Inquiry(inquiry)) => {
                    let rival = Ballot { term: Term(5), nonce: 0 };
                    let promised = if inquiry.ballot.term > rival.term { inquiry.ballot } else { rival };
                    let inventory = Inventory { promised, asked: inquiry.ballot, ..Inventory::default() };
                    coordinator.handle_message(now, host.id, ToLeader::Inventory(Box::new(inventory)));
                }
                _ => {}
            }
        }
        if let Some(from) = read.take_if(|_| items.len() == 1) {
            coordinator.handle_page(now, page(from, &items[from as usize..]));
        }
    }
    assert!(matches!(&items[..], [Item::Entry(_), Item::Checkpoint(own)] if own.term > coordinator.record().term));
    assert!(read.is_some(), "no read is in flight, so the page would be ignored");
    coordinator.handle_page(now, page(0, &items));
    coordinator.handle_appended(now, true);
    assert!(coordinator.is_leader());
}

#[test]
fn a_standby_whose_ledger_has_its_length_but_another_history_reads_it_anew() {
    let history = |nonce| {
        let term = Body::Term { leader: String::new(), nonce, limits: Default::default(), keeps_stop: false };
        Item::Entry(JobState::default().entry(term))
    };
    let mut coordinator = Coordinator::new(Config { address: "a".into(), shared_ledger: true, ..Config::default() });
    let (mut now, mut ledger, mut claims) = (Duration::ZERO, history(1), Vec::new());
    while now < Duration::from_secs(1) && !coordinator.is_leader() {
        now += TICK;
        coordinator.handle_tick(now);
        match coordinator.poll() {
            Some(Action::Read { from }) => {
                let items = Vec::from_iter((from == 0).then(|| ledger.clone()));
                coordinator.handle_page(now, page(from, &items));
                ledger = history(2);
            }
            Some(Action::Append { position, after, .. }) => {
                claims.push(after);
                coordinator.handle_appended(now, (position, after) == (1, Some(ledger.mark())));
            }
            _ => {}
        }
    }
    assert_eq!(claims, [1, 1, 2].map(|nonce| Some(history(nonce).mark())));
}
