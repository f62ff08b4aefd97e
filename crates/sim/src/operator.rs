//! The operator: the one who creates the job, changes its store, and accepts a loss.

use instep_protocol::Time;
use instep_protocol::loss::Forecast;
use instep_protocol::message::{Answer, Decision, DecisionKind};

use crate::control::Input;
use crate::storage::StoreId;
use crate::world::{Event, World, ms, trace};

/// A command that is still running.
struct Running {
    decision: Decision,
    since: Time,
    /// When the operator interrupts it.
    until: Option<Time>,
}

pub struct Operator {
    /// The `--store` with which coordinators are started.
    pub store: Option<StoreId>,
    pub has_stopped: bool,
    pub has_accepted_a_loss: bool,
    /// What a leader last said to the newest decision.
    pub answer: Option<Answer>,
    /// What the last dry run has left on the operator's machine.
    pub forecast: Option<Forecast>,
    running: Option<Running>,
}

impl Operator {
    pub fn new(store: Option<StoreId>) -> Self {
        Self { store, has_stopped: false, has_accepted_a_loss: false, answer: None, forecast: None, running: None }
    }

    pub fn running(&self) -> Option<&Decision> {
        self.running.as_ref().map(|running| &running.decision)
    }

    /// Keeps bounds and forecasts as the real client does. A dry run that has ended is then simply done.
    fn hear(&mut self, id: u64, mut answer: Answer) -> Answer {
        let Some(Running { decision, .. }) = self.running.as_mut().filter(|it| it.decision.id == id) else {
            return answer;
        };
        match &answer {
            Answer::NotLeader(_) => return answer,
            Answer::Announced(_, forecast) => decision.bind(forecast, self.forecast.clone()),
            Answer::Forecast(report, forecast) => {
                self.forecast = Some(forecast.clone());
                answer = Answer::Done(report.clone());
            }
            Answer::Done(_) if decision.bound.is_some() => self.forecast = None,
            _ => {}
        }
        self.answer.insert(answer).clone()
    }

    pub fn interrupt_at(&mut self, time: Time) {
        if let Some(running) = &mut self.running {
            running.until = Some(time);
        }
    }
}

impl World {
    /// Starts a command, in place of any that is running.
    pub fn decide(&mut self, kind: DecisionKind, accept_data_loss: bool) {
        let decision = Decision::new(self.rng.u64(..), kind, accept_data_loss);
        self.begin_decision(decision);
    }

    pub fn begin_decision(&mut self, decision: Decision) {
        trace!(self, Story, "an operator decides: {decision:?}");
        self.operator.has_accepted_a_loss |= decision.accept_data_loss;
        self.operator.answer = None;
        self.operator.running = Some(Running { decision, since: self.now, until: None });
    }

    pub fn repeat_decision(&mut self) {
        let now = self.now;
        self.operator.running.take_if(|running| running.until.is_some_and(|until| until < now));
        let Some(Running { decision, since, .. }) = &self.operator.running else { return };
        let (decision, since) = (decision.clone(), *since);
        for seat in self.fleet_seats() {
            if let Some(control) = self.seats[seat].process {
                self.within(ms(20), Event::Control(control, Input::Decide(decision.clone(), since)));
            }
        }
    }

    /// `instep recover` gives nothing up for errors alone, and says what to do with an object that will never be read.
    pub fn delete_unreadable_objects_if_told_to(&mut self) {
        if !matches!(&self.operator.answer, Some(Answer::Refused(why)) if why.contains("delete it from the store")) {
            return;
        }
        self.count("operators who deleted unreadable objects");
        for store in &mut self.storage.stores {
            let unreadable = std::mem::take(&mut store.contents.unreadable);
            store.contents.objects.retain(|name, _| !unreadable.contains(name));
        }
    }

    /// One answer in eight is lost, so that the command is repeated after it is done.
    pub fn hear_answer(&mut self, id: u64, answer: Answer) {
        let answer = self.operator.hear(id, answer);
        if !matches!(answer, Answer::Done(_) | Answer::Incomplete(_) | Answer::Refused(_)) || self.one_in(8) {
            return;
        }
        let Some(running) = self.operator.running.take_if(|running| running.decision.id == id) else { return };
        trace!(self, Story, "the operator is told: {answer:?}");
        if let (
            Decision { kind: DecisionKind::Store(url), is_dry_run: false, .. },
            Answer::Done(_) | Answer::Incomplete(_),
        ) = (running.decision, answer)
        {
            self.operator.store = url.as_deref().map(StoreId::parse);
        }
    }
}
