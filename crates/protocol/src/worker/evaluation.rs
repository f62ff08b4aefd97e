//! The worker's part in an [evaluation](crate::evaluation).

use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Process, Worker};
use crate::evaluation::{EvaluationId, EvaluationReply, EvaluationRequest, JobPosition, Sums};
use crate::local::ToAgent;

/// What the user's call does next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EvaluationTask {
    /// Compute these items, and call [`Worker::finish_share`].
    Compute(Range<u64>),
    Return(Sums),
    /// The state is not the job's, or it is not known which evaluation is meant. So this worker's results must not be
    /// mixed with the others'.
    ComputeAlone,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Evaluating {
    /// The calls on the present state, oldest first.
    calls: Vec<EvaluationId>,
    /// Those of them that have not returned. A later one like them may be a second try, or the program's next evaluation.
    unreturned: Vec<EvaluationId>,
    reply: Option<EvaluationReply>,
    state_hash: u64,
    share: Option<Range<u64>>,
    /// A share is dealt again by a new leader, or after a broken link.
    computed: Vec<(Range<u64>, Sums)>,
    position: Option<JobPosition>,
}

impl Evaluating {
    fn follows_a_failure(&self) -> bool {
        let Some((open, earlier)) = self.unreturned.split_last() else { return false };
        earlier.iter().any(|call| (call.label, call.items) == (open.label, open.items))
    }

    pub fn handle_reply(&mut self, id: EvaluationId, reply: EvaluationReply) {
        let is_finished = matches!(self.reply, Some(EvaluationReply::Finished(..)));
        if self.calls.last() == Some(&id) && reply != EvaluationReply::Wait && !is_finished {
            self.reply = Some(reply);
        }
    }
}

impl<B> Worker<B> {
    /// Go on with [`Self::poll_evaluation`], and call [`Self::end_evaluation`] however that ends.
    pub fn begin_evaluation<P: Process<Buffer = B>>(
        &mut self,
        process: &mut P,
        label: u64,
        items: u64,
    ) -> Result<(), P::Error> {
        let step = self.applied();
        let Evaluating { mut calls, mut unreturned, .. } = std::mem::take(&mut self.evaluating);
        calls.retain(|call| call.step == step);
        unreturned.retain(|call| call.step == step);
        let repeat = calls.iter().filter(|call| (call.label, call.items) == (label, items)).count() as u32;
        let id = EvaluationId { step, label, items, repeat };
        calls.push(id);
        unreturned.push(id);
        self.evaluating = Evaluating { calls, unreturned, ..Evaluating::default() };
        if self.evaluates_alone() {
            return Ok(());
        }
        // A worker that must load the state again only wants the others' sums. Its hash may be older than its fault.
        let mask = if self.must_reload() { u64::MAX } else { 0 };
        // Without items there is nothing that the state could spoil.
        let state_hash = if items == 0 { 0 } else { self.replica.whole_hash(process)? ^ mask };
        self.evaluating.state_hash = state_hash;
        process.send(ToAgent::Evaluate(Some(EvaluationRequest { id, state_hash, done: None })))
    }

    fn evaluates_alone(&self) -> bool {
        self.replica.is_initial() || self.replica.is_given_up() || self.evaluating.follows_a_failure()
    }

    pub fn poll_evaluation<P: Process<Buffer = B>>(
        &mut self,
        process: &mut P,
    ) -> Result<Poll<EvaluationTask>, P::Error> {
        if self.evaluates_alone() {
            return Ok(Poll::Ready(EvaluationTask::ComputeAlone));
        }
        match self.evaluating.reply.take() {
            Some(EvaluationReply::Compute(share)) => {
                let items = self.evaluating.share.insert(share).clone();
                let Some((_, sums)) = self.evaluating.computed.iter().find(|(known, _)| *known == items) else {
                    return Ok(Poll::Ready(EvaluationTask::Compute(items)));
                };
                self.finish_share(process, sums.clone())?;
                Ok(Poll::Pending)
            }
            Some(EvaluationReply::Finished(sums, position)) => {
                self.evaluating.position = (!self.must_reload()).then_some(position);
                self.evaluating.unreturned.pop();
                Ok(Poll::Ready(EvaluationTask::Return(sums)))
            }
            Some(EvaluationReply::Wait) | None => Ok(Poll::Pending),
        }
    }

    pub fn finish_share<P: Process<Buffer = B>>(&mut self, process: &mut P, sums: Sums) -> Result<(), P::Error> {
        let Some((&id, share)) = self.evaluating.calls.last().zip(self.evaluating.share.take()) else { return Ok(()) };
        self.evaluating.computed.push((share.clone(), sums.clone()));
        let state_hash = self.evaluating.state_hash;
        process.send(ToAgent::Evaluate(Some(EvaluationRequest { id, state_hash, done: Some((share, sums)) })))
    }

    /// Where the job stood when the last evaluation returned. `None` if this worker computed that one alone, or knew its state to be wrong.
    pub fn position_at_evaluation(&self) -> Option<JobPosition> {
        self.evaluating.position
    }

    pub fn end_evaluation<P: Process<Buffer = B>>(&mut self, process: &mut P) -> Result<(), P::Error> {
        process.send(ToAgent::Evaluate(None))
    }

    /// The worker is getting on with work that may take this much longer, and no member is late meanwhile.
    pub fn excuse<P: Process<Buffer = B>>(&mut self, process: &mut P, time: Duration) -> Result<(), P::Error> {
        process.send(ToAgent::Excuse(time))
    }
}
