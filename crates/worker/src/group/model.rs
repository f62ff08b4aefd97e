//! The meetings in every interleaving, with processes that make any calls in any order, and may die at any point.
//!
//! The head's rulings come from the real machine. Around it, this file moves messages as `channel` does.

use std::collections::VecDeque;

use stateright::{Checker, Model, Property};

use super::meeting::{Call, Decision, Deeds, Meetings, Ruling, Word};

/// The processes that a ruling is for, each with its word.
type Released = [(usize, Word)];

/// Where a process is.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum At {
    /// In the user's code, where it may be in a collective.
    Loop,
    Waiting,
    /// In a method of its replica.
    Order,
    ExchangingInOrder,
    /// Only the head: it is done with its own part of an order.
    AwaitingOrder,
    /// Only the head: it is in the job.
    Serving,
    /// It has died, or has got the error of a broken group.
    Out,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Message {
    Order,
    Release,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    meetings: Meetings<Word>,
    at: Vec<At>,
    to_head: Vec<Option<Word>>,
    from_head: Vec<VecDeque<Message>>,
    /// What the head is serving. Each payload is its process's word.
    served: Option<Decision<Word>>,
    is_out_of_turn: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Say(usize, Word),
    /// The head reads a follower's word.
    Hear(usize),
    Decide {
        is_in_step: bool,
    },
    Order,
    Answer,
    /// A follower reads the head's message.
    Read(usize),
    /// It sees that a peer has hung up.
    Notice(usize),
    Die(usize),
}

struct Group {
    processes: usize,
    words: Vec<Word>,
}

impl State {
    fn is_listening(&self) -> bool {
        matches!(self.at[0], At::Waiting | At::ExchangingInOrder | At::AwaitingOrder)
    }

    fn hear(&mut self, process: usize, word: Word) {
        self.is_out_of_turn |= !self.meetings.hear(process, word.clone(), word);
    }

    fn release(&mut self, released: &Released) {
        for (process, _) in released {
            match (process, &self.at[0]) {
                (0, At::ExchangingInOrder) => self.at[0] = At::Order,
                (0, _) => self.at[0] = At::Loop,
                _ => self.from_head[*process].push_back(Message::Release),
            }
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Say(process, word) => {
                self.at[process] = match (&self.at[process], &word) {
                    (At::Order, Word::Exchange(_)) => At::ExchangingInOrder,
                    (At::Order, _) if process == 0 => At::AwaitingOrder,
                    _ => At::Waiting,
                };
                if process == 0 {
                    self.hear(0, word);
                } else {
                    self.is_out_of_turn |= self.to_head[process].replace(word).is_some();
                }
            }
            Action::Hear(process) => self.to_head[process].take().into_iter().for_each(|word| self.hear(process, word)),
            Action::Decide { is_in_step } => {
                let decision = self.meetings.decide(is_in_step).expect("all have spoken");
                match decision.ruling {
                    Ruling::Serve(..) => {
                        // A head that is only exchanging doesn't have the job.
                        let is_exchanging = |(process, word): &(usize, Word)| (*process, word.call()) == (0, None);
                        self.is_out_of_turn |= self.at[0] != At::Waiting || decision.released.iter().any(is_exchanging);
                        (self.at[0], self.served) = (At::Serving, Some(decision));
                    }
                    Ruling::EndOrder => self.at[0] = At::Serving,
                    _ => self.release(&decision.released),
                }
            }
            Action::Order => {
                self.meetings.begin_order();
                self.at[0] = At::Order;
                self.from_head[1..].iter_mut().for_each(|queue| queue.push_back(Message::Order));
            }
            Action::Answer => {
                self.at[0] = At::Waiting;
                self.served.take().into_iter().for_each(|served| self.release(&served.released));
            }
            Action::Read(process) => {
                let message = self.from_head[process].pop_front();
                self.at[process] = match (message, &self.at[process]) {
                    (Some(Message::Order), At::Waiting) | (Some(Message::Release), At::ExchangingInOrder) => At::Order,
                    (Some(Message::Release), At::Waiting) => At::Loop,
                    _ => return self.is_out_of_turn = true,
                };
            }
            Action::Notice(process) | Action::Die(process) => self.at[process] = At::Out,
        }
    }

    fn serving(&self) -> Option<(&Call, Deeds, &Released)> {
        let Decision { ruling: Ruling::Serve(call, deeds), released } = self.served.as_ref()? else { return None };
        Some((call, *deeds, released))
    }
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            meetings: Meetings::new(self.processes),
            at: vec![At::Loop; self.processes],
            to_head: vec![None; self.processes],
            from_head: vec![VecDeque::new(); self.processes],
            served: None,
            is_out_of_turn: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_out = |process: usize| state.at[process] == At::Out;
        for (process, at) in state.at.iter().enumerate() {
            match at {
                At::Loop => actions.extend(self.words.iter().map(|word| Action::Say(process, word.clone()))),
                At::Order => {
                    let exchanges = self.words.iter().filter(|word| word.call().is_none());
                    actions.extend(exchanges.chain([&Word::Done]).map(|word| Action::Say(process, word.clone())));
                }
                At::Serving => actions.extend([Action::Order, Action::Answer]),
                At::Out => continue,
                _ if process == 0 && (1..self.processes).any(is_out) => actions.push(Action::Notice(0)),
                _ if process == 0 => {}
                _ if !state.from_head[process].is_empty() => actions.push(Action::Read(process)),
                _ if is_out(0) => actions.push(Action::Notice(process)),
                _ => {}
            }
            actions.push(Action::Die(process));
        }
        if state.is_listening() && state.meetings.awaited().is_empty() {
            actions.extend([false, true].map(|is_in_step| Action::Decide { is_in_step }));
        } else if state.is_listening() {
            actions.extend((1..self.processes).filter(|process| state.to_head[*process].is_some()).map(Action::Hear));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        state.act(action);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nobody speaks out of turn", |_, state: &State| !state.is_out_of_turn),
            Property::always("the group never waits for itself", |group: &Self, state: &State| {
                let mut actions = Vec::new();
                group.actions(state, &mut actions);
                actions.iter().any(|action| !matches!(action, Action::Die(_)))
                    || state.at.iter().all(|at| *at == At::Out)
            }),
            Property::always("a ruling releases somebody", |_, state: &State| {
                let decisions = [false, true].map(|is_in_step| state.meetings.clone().decide(is_in_step));
                decisions.iter().flatten().all(|decision| !decision.released.is_empty())
            }),
            Property::always("the job is polled only while no process is in its loop", |_, state: &State| {
                state.served.is_none() || !state.at.contains(&At::Loop)
            }),
            Property::always("a process gets the answer to its own call", |_, state: &State| {
                state.serving().is_none_or(|(call, _, released)| released.iter().all(|(_, it)| it.call() == Some(call)))
            }),
            Property::always(
                "a step counts only if all have ended it, and none has aborted it",
                |group: &Self, state: &State| {
                    let Some((Call::Advance | Call::Commit, deeds, released)) = state.serving() else { return true };
                    let is_sound = |(_, word): &(usize, Word)| !word.deeds().has_aborted;
                    deeds.has_aborted || (released.len() == group.processes && released.iter().all(is_sound))
                },
            ),
            Property::always("only all together leave a step", |group: &Self, state: &State| {
                let is_for_some = |call: &Call| matches!(call, Call::Wait(_) | Call::Advance | Call::Commit);
                state.serving().is_none_or(|(call, _, released)| is_for_some(call) || released.len() == group.processes)
            }),
            Property::sometimes("a step counts", |_, state: &State| {
                matches!(state.serving(), Some((Call::Advance, Deeds { has_aborted: false, .. }, _)))
            }),
            Property::sometimes(
                "the head serves a follower alone, and that exchanges in an order",
                |_, state: &State| {
                    let is_alone = state.serving().is_some_and(|(_, _, released)| matches!(released, [(1, _)]));
                    is_alone && state.at[1] == At::ExchangingInOrder
                },
            ),
        ]
    }
}

#[test]
fn the_meetings_are_right_in_every_interleaving() {
    let calls =
        [Call::NextStep(None), Call::Wait(0), Call::Wait(1), Call::Advance, Call::Commit, Call::Flush, Call::Leave];
    let aborted = Deeds { has_aborted: true, is_tied: false };
    let mut words = Vec::from_iter(calls.map(|call| Word::Call(call, Deeds::default())));
    words.extend([Call::NextStep(None), Call::Advance].map(|call| Word::Call(call, aborted)));
    words.extend(["a", "b"].map(|label| Word::Exchange(label.into())));
    for processes in [2, 3] {
        Group { processes, words: words.clone() }.checker().spawn_bfs().join().assert_properties();
    }
}
