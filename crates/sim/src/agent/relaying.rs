//! Downloads from other hosts' memory: from relays, which may still be getting the pieces, and from a frozen state's donors.

use std::collections::BTreeSet;
use std::time::Duration;

use instep_protocol::HostId;
use instep_protocol::message::Ticket;
use instep_protocol::piece::{Buffer, PieceKey, PieceKind};

use super::downloads::Download;
use super::{Agent, Input};
use crate::storage::Piece;
use crate::world::{Event, Pid, World, ms};

/// How long a host that doesn't answer is waited for.
const GIVE_UP: Duration = ms(2_000);
/// A relay that has nothing yet answers after this long, and is asked again.
const HOLD: Duration = ms(20);

pub struct Question {
    asker: HostId,
    number: u64,
    ticket: Option<Ticket>,
    keys: Vec<PieceKey>,
}

pub struct Answer {
    pieces: Vec<(PieceKey, Piece)>,
    /// The first piece that was asked for is still on its way to the relay.
    is_awaited: bool,
}

impl Agent {
    pub(super) fn ask_memory(&mut self, world: &mut World, download: Download, keys: Vec<PieceKey>) {
        let (source, ticket) = download.memories[0];
        self.writes += 1;
        let question = Question { asker: self.id, number: self.writes, ticket, keys };
        self.asking.insert(self.writes, download);
        let delay = world.dice.disks[self.machine].about(world.scenario.latency);
        if world.machine_of(source).is_some_and(|machine| world.answers(self.machine, machine)) {
            world.after(delay, Event::Agent(source.boot as Pid, Input::Question(question)));
        }
        world.after(GIVE_UP, Event::Agent(self.pid, Input::Answer(self.writes, None)));
    }

    pub(super) fn answer_from_memory(&mut self, world: &mut World, question: Question) {
        let Question { asker, number, ticket, keys } = question;
        let is_coming = ticket.is_some_and(|ticket| self.host.handle_follower(ticket, keys[0]));
        let is_awaited = is_coming && self.in_memory(keys[0]).is_none();
        let pieces = Vec::from_iter(keys.into_iter().filter_map(|key| Some((key, self.in_memory(key)?))));
        let hold = if is_awaited { HOLD } else { Duration::ZERO };
        let delay = hold + world.dice.disks[self.machine].about(world.scenario.latency);
        if world.answers(self.machine, world.homes[asker.boot as Pid]) {
            let answer = Answer { pieces, is_awaited };
            world.after(delay, Event::Agent(asker.boot as Pid, Input::Answer(number, Some(answer))));
        }
    }

    pub fn kept_slices(&self) -> usize {
        self.slices.len()
    }

    pub fn steps_in_memory(&self) -> usize {
        let step_of = |buffer: &Buffer| if let Buffer::Round { step, .. } = buffer { Some(*step) } else { None };
        BTreeSet::from_iter(self.buffers.keys().filter_map(step_of)).len()
    }

    fn in_memory(&self, key: PieceKey) -> Option<Piece> {
        let image = self.buffers.get(&Buffer::Snapshot(key.origin)).filter(|_| key.kind == PieceKind::Slice);
        let whole = image.and_then(|image| image.pieces.get(key.index as usize));
        let partial = || self.arrived.values().find_map(|pieces| pieces.get(&key));
        whole.or_else(partial).cloned().or_else(|| self.piece_in_memory(key))
    }

    pub(super) fn receive_answer(&mut self, world: &mut World, number: u64, answer: Option<Answer>) {
        let Some(mut download) = self.asking.remove(&number) else { return };
        let source = download.memories[0].0;
        match answer {
            Some(_) => self.silent_sources.handle_heard(source),
            None => self.silent_sources.handle_silent(world.now, source),
        }
        let machine = world.homes[source.boot as Pid];
        if !answer.is_some_and(|it| download.take_offered(machine, it.pieces) || it.is_awaited) {
            download.memories.pop_front();
        }
        world.after(Duration::ZERO, Event::Agent(self.pid, Input::Fetched(Box::new(download))));
    }
}
