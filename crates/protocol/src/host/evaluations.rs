//! Passes [evaluations](crate::evaluation) between the workers and the leader, and notes who is excused from being late.

use std::collections::BTreeMap;
use std::time::Duration;

use super::context::Context;
use crate::evaluation::EvaluationRequest;
use crate::message::ToLeader;
use crate::{Serial, Time};

#[derive(Clone, Debug, Default)]
pub struct Evaluations {
    /// Each worker's last request, until it has left its evaluation.
    requests: BTreeMap<Serial, EvaluationRequest>,
    excused_until: BTreeMap<Serial, Time>,
}

impl Evaluations {
    pub fn handle_request(&mut self, cx: &mut Context, serial: Serial, request: Option<EvaluationRequest>) {
        match &request {
            Some(request) => self.requests.insert(serial, request.clone()),
            None => self.requests.remove(&serial),
        };
        cx.send(ToLeader::Evaluate(serial, request));
    }

    pub fn handle_excuse(&mut self, cx: &Context, serial: Serial, time: Duration) {
        self.excused_until.insert(serial, cx.now.saturating_add(time));
    }

    /// The leader may be a new one, or messages may have been lost with the old link.
    pub fn handle_welcome(&self, cx: &mut Context) {
        for (serial, request) in &self.requests {
            cx.send(ToLeader::Evaluate(*serial, Some(request.clone())));
        }
    }

    pub fn retain(&mut self, is_attached: impl Fn(&Serial) -> bool) {
        self.requests.retain(|serial, _| is_attached(serial));
        self.excused_until.retain(|serial, _| is_attached(serial));
    }

    pub fn excused(&self, cx: &Context, members: &[Serial]) -> Vec<Serial> {
        let is_excused = |serial: &Serial| self.excused_until.get(serial).is_some_and(|until| cx.now < *until);
        members.iter().copied().filter(is_excused).collect()
    }
}
