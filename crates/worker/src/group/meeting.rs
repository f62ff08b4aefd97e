//! What the head does once every process of a group has said what it wants, as a pure machine.
//!
//! A process says one [`Word`], and then waits until a ruling releases it. Each ruling releases at least one, so the
//! group never waits for itself. The first row that applies decides.
//!
//! | the words | who is released | with what |
//! | --- | --- | --- |
//! | all are done with an order | all | the order ends |
//! | all exchange under one label | all | everybody's bytes |
//! | some exchange, and another has given the step up | those | a refusal |
//! | some exchange | those | an error |
//! | all make the same call | all | the job's answer |
//! | some wait for a result, and the rest end the step or have left it | those who wait for the first | the job's answer |
//! | some end the step in one way, and the rest have left it | those | a refusal, from the job |
//! | anything else | all | an error |

use std::fmt;

use instep_protocol::Step;
use serde::{Deserialize, Serialize};

use super::named;

/// A call in which the head may poll the job.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Call {
    /// With its arguments, as the user would write them.
    Join(String),
    NextStep(Option<Step>),
    /// For the result of this entry of the step's table.
    Wait(usize),
    Advance,
    Commit,
    Flush,
    StepAside,
    BeginEvaluation {
        label: u64,
        items: u64,
    },
    ContinueEvaluation,
    Leave,
}

impl Call {
    fn needs_step(&self) -> bool {
        matches!(self, Self::Wait(_) | Self::Advance | Self::Commit)
    }

    /// Whether the process that makes it has left any step that was open.
    fn leaves_step(&self) -> bool {
        matches!(self, Self::NextStep(_) | Self::StepAside | Self::Leave)
    }
}

/// What a process has done in the open step without a meeting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deeds {
    pub has_aborted: bool,
    /// It has read the membership, so the step must not be carried into another attempt.
    pub is_tied: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Word {
    Call(Call, Deeds),
    /// With its label.
    Exchange(String),
    /// It has carried out the head's order.
    Done,
}

impl Word {
    pub fn call(&self) -> Option<&Call> {
        if let Self::Call(call, _) = self { Some(call) } else { None }
    }

    pub fn deeds(&self) -> Deeds {
        if let Self::Call(_, deeds) = self { *deeds } else { Deeds::default() }
    }
}

/// It completes "process 2 is ...".
impl fmt::Display for Word {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Call(Call::Join(arguments), _) => write!(f, "in join({arguments})"),
            Self::Call(Call::NextStep(None), _) => f.write_str("asking for the next step"),
            Self::Call(Call::NextStep(Some(until)), _) => write!(f, "asking for the next step, with until={until}"),
            Self::Call(Call::Wait(_), _) => f.write_str("in `wait`"),
            Self::Call(Call::Advance, _) => f.write_str("in `advance`"),
            Self::Call(Call::Commit, _) => f.write_str("in `commit`"),
            Self::Call(Call::Flush, _) => f.write_str("in `flush`"),
            Self::Call(Call::StepAside, _) => f.write_str("in `aside`"),
            Self::Call(Call::BeginEvaluation { label, items }, _) => {
                write!(f, "beginning the evaluation {:04x} of {items} items", *label as u16)
            }
            Self::Call(Call::ContinueEvaluation, _) => f.write_str("in `evaluate`"),
            Self::Call(Call::Leave, _) => f.write_str("closing the job"),
            Self::Exchange(label) => write!(f, "exchanging {label}"),
            Self::Done => f.write_str("done with the state"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Ruling {
    /// The head ties and aborts the step as these deeds say, and then makes this call of the job.
    Serve(Call, Deeds),
    Share,
    EndOrder,
    Refuse,
    /// With the error's text.
    Differ(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Decision<P> {
    pub ruling: Ruling,
    /// In order, each with what it has sent along.
    pub released: Vec<(usize, P)>,
}

/// `P` is what a process sends along with its word.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Meetings<P> {
    /// What each process has said in its loop, and is still waiting with.
    in_loop: Vec<Option<(Word, P)>>,
    /// The same while an order is being carried out, for which all are inside a meeting.
    in_order: Option<Vec<Option<(Word, P)>>>,
}

impl<P> Meetings<P> {
    pub fn new(processes: usize) -> Self {
        Self { in_loop: silence(processes), in_order: None }
    }

    fn words(&mut self) -> &mut Vec<Option<(Word, P)>> {
        self.in_order.as_mut().unwrap_or(&mut self.in_loop)
    }

    /// The head, which is serving a call, has told every process to do something to its replica.
    pub fn begin_order(&mut self) {
        assert!(self.in_order.is_none(), "orders don't nest");
        self.in_order = Some(silence(self.in_loop.len()));
    }

    pub fn is_in_order(&self) -> bool {
        self.in_order.is_some()
    }

    /// Returns `false` if the process speaks out of turn, which is a bug.
    #[must_use]
    pub fn hear(&mut self, process: usize, word: Word, payload: P) -> bool {
        let is_in_place = match word {
            Word::Call(..) => !self.is_in_order(),
            Word::Exchange(_) => true,
            Word::Done => self.is_in_order(),
        };
        is_in_place && self.words()[process].replace((word, payload)).is_none()
    }

    /// The processes without whom nothing can be decided.
    pub fn awaited(&self) -> Vec<usize> {
        let words = self.in_order.as_ref().unwrap_or(&self.in_loop);
        (0..words.len()).filter(|process| words[*process].is_none()).collect()
    }

    /// `None` until every process has spoken.
    pub fn decide(&mut self, is_in_step: bool) -> Option<Decision<P>> {
        let said = self.words();
        let words: Vec<&Word> = said.iter().map(|said| Some(&said.as_ref()?.0)).collect::<Option<_>>()?;
        let (ruling, processes) = rule(&words, is_in_step);
        let released = processes.into_iter().filter_map(|process| Some((process, said[process].take()?.1))).collect();
        if ruling == Ruling::EndOrder {
            self.in_order = None;
        }
        Some(Decision { ruling, released })
    }
}

fn silence<T>(processes: usize) -> Vec<Option<T>> {
    (0..processes).map(|_| None).collect()
}

/// The table at the top of this file.
fn rule(words: &[&Word], is_in_step: bool) -> (Ruling, Vec<usize>) {
    let those = |is_meant: &dyn Fn(&Word) -> bool| Vec::from_iter((0..words.len()).filter(|at| is_meant(words[*at])));
    let all = those(&|_| true);
    let are_alike = words.iter().all(|word| *word == words[0]);
    let has_left = |word: &Word| word.call().is_some_and(Call::leaves_step);
    let has_aborted = words.iter().any(|word| word.deeds().has_aborted);
    let is_given_up = has_aborted || words.iter().any(|word| has_left(word));
    let exchanging = those(&|word| matches!(word, Word::Exchange(_)));
    match words[0] {
        Word::Done if are_alike => return (Ruling::EndOrder, all),
        Word::Exchange(_) if are_alike => return (Ruling::Share, all),
        _ if exchanging.is_empty() => {}
        _ if is_in_step && is_given_up => return (Ruling::Refuse, exchanging),
        _ => return (differ(words), exchanging),
    }

    let calls = Vec::from_iter(words.iter().filter_map(|word| word.call()));
    let is_tied = words.iter().any(|word| word.deeds().is_tied);
    if calls.iter().all(|call| *call == calls[0]) {
        return (Ruling::Serve(calls[0].clone(), Deeds { has_aborted, is_tied }), all);
    }
    let in_step = Vec::from_iter(calls.iter().copied().filter(|call| call.needs_step()));
    let wait = in_step.iter().find(|call| matches!(call, Call::Wait(_)));
    let ending = in_step.first().filter(|first| in_step.iter().all(|call| call == *first));
    match wait.or(ending).filter(|_| calls.iter().all(|call| call.needs_step() || call.leaves_step())) {
        Some(&call) => {
            let deeds = Deeds { has_aborted: is_given_up, is_tied };
            (Ruling::Serve(call.clone(), deeds), those(&|word| word.call() == Some(call)))
        }
        None => (differ(words), all),
    }
}

fn differ(words: &[&Word]) -> Ruling {
    let mut kinds: Vec<(String, Vec<usize>)> = Vec::new();
    for (process, text) in words.iter().map(ToString::to_string).enumerate() {
        match kinds.iter_mut().find(|(known, _)| *known == text) {
            Some((_, processes)) => processes.push(process),
            None => kinds.push((text, vec![process])),
        }
    }
    let describe = |(text, processes): &(String, Vec<usize>)| {
        format!("{} {} {text}", named(processes), if processes.len() == 1 { "is" } else { "are" })
    };
    Ruling::Differ(format!(
        "the processes of this worker make different calls: {}\nhint: every process of a group must make the same calls \
         of the job, in the same order. Don't let one depend on `job.process`, a clock or the process's own loss",
        Vec::from_iter(kinds.iter().map(describe)).join(", while ")
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEXT: Call = Call::NextStep(None);
    const ABORTED: Deeds = Deeds { has_aborted: true, is_tied: false };

    fn call(call: Call) -> Word {
        Word::Call(call, Deeds::default())
    }

    fn exchange(label: &str) -> Word {
        Word::Exchange(label.into())
    }

    fn ruling(words: &[Word], is_in_step: bool) -> (Ruling, Vec<usize>) {
        rule(&Vec::from_iter(words), is_in_step)
    }

    fn error(words: &[Word], is_in_step: bool) -> (String, Vec<usize>) {
        let (Ruling::Differ(text), released) = ruling(words, is_in_step) else { panic!("{words:?} give no error") };
        (text, released)
    }

    #[test]
    fn words_that_are_alike_release_all() {
        assert_eq!(ruling(&[Word::Done, Word::Done], true), (Ruling::EndOrder, vec![0, 1]));
        assert_eq!(ruling(&[exchange("a"), exchange("a")], true), (Ruling::Share, vec![0, 1]));
        let tied = Deeds { has_aborted: false, is_tied: true };
        let words = [call(Call::Advance), Word::Call(Call::Advance, tied), Word::Call(Call::Advance, ABORTED)];
        let both = Deeds { has_aborted: true, is_tied: true };
        assert_eq!(ruling(&words, true), (Ruling::Serve(Call::Advance, both), vec![0, 1, 2]));
    }

    #[test]
    fn an_exchange_is_refused_only_in_a_step_that_another_has_given_up() {
        assert_eq!(ruling(&[exchange("a"), call(NEXT)], true), (Ruling::Refuse, vec![0]));
        assert_eq!(ruling(&[Word::Call(Call::Advance, ABORTED), exchange("a")], true), (Ruling::Refuse, vec![1]));
        assert_eq!(error(&[exchange("a"), call(NEXT)], false).1, [0]);
        assert_eq!(error(&[call(Call::Advance), exchange("a")], true).1, [1]);
        assert_eq!(error(&[exchange("b"), exchange("a"), Word::Done], true).1, [0, 1]);
    }

    #[test]
    fn some_may_wait_for_a_result_while_the_others_end_the_step() {
        let words = [call(Call::Advance), call(Call::Wait(4)), call(Call::Wait(1)), call(Call::Wait(4))];
        assert_eq!(ruling(&words, true), (Ruling::Serve(Call::Wait(4), Deeds::default()), vec![1, 3]));
    }

    #[test]
    fn a_step_that_one_has_left_is_aborted_for_the_others() {
        assert_eq!(ruling(&[call(NEXT), call(Call::Commit)], true), (Ruling::Serve(Call::Commit, ABORTED), vec![1]));
        let words = [call(Call::Wait(0)), call(Call::Leave)];
        assert_eq!(ruling(&words, true), (Ruling::Serve(Call::Wait(0), ABORTED), vec![0]));
    }

    #[test]
    fn other_differences_are_an_error_that_names_the_processes() {
        let (text, released) = error(&[call(Call::Flush), call(NEXT), call(NEXT)], false);
        assert!(text.contains("process 0 is in `flush`, while processes 1 and 2 are asking for the next"), "{text}");
        assert_eq!(released, [0, 1, 2]);
        error(&[call(Call::Advance), call(Call::Commit)], true);
        error(&[call(Call::Wait(0)), call(Call::Flush)], true);
        error(&[call(NEXT), call(Call::NextStep(Some(Step(3))))], false);
    }
}
