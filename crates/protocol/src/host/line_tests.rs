//! The host's side of [thin lines](crate::coordinator): it tests its own line for the leader, and once it has been removed
//! for that, it keeps its workers out until the line passes. That outlasts a change of leader.
//!
//! A starved processor is slow to echo too. So a test that fails with every peer ends with a control: an echo with the host itself.

use std::time::Duration;

use super::{Action, Context};
use crate::Time;
use crate::clock::ms;
use crate::message::{LineRate, LineResult, LineTest, ThinLine, ToLeader};

/// The fault may be the peer's, or a moment's. So a line fails only with this many peers, one after another.
const PEERS: u32 = 3;
/// The line is to blame only if the control is this many times as quick.
const CONTROL_RATIO: u64 = 4;
const RETEST_AFTER: Duration = ms(2_000);
/// What a line must carry follows from the other hosts' lines and from the steps, which may have changed by then.
const LONGEST_ABSENCE: Duration = ms(600_000);

#[derive(Clone, Debug, Default)]
pub struct LineTests {
    asked: Option<Asked>,
    /// The best rate with a peer, while the control runs.
    controlled: Option<LineRate>,
    kept_out: Option<KeptOut>,
    is_echoing: bool,
    last_echo: Time,
    echoes: usize,
}

#[derive(Clone, Copy, Debug)]
struct Asked {
    test: LineTest,
    tries: u32,
    best: Option<LineRate>,
}

#[derive(Clone, Copy, Debug)]
struct KeptOut {
    test: LineTest,
    rate: LineRate,
    since: Time,
}

impl LineTests {
    pub fn handle_request(&mut self, cx: &mut Context, test: LineTest) {
        self.asked = Some(Asked { test, tries: 0, best: None });
        self.echo(cx, test);
    }

    pub fn handle_too_thin(&mut self, cx: &Context, rate: LineRate, test: LineTest) {
        self.kept_out = Some(KeptOut { test, rate, since: cx.now });
    }

    /// `None` if the peer could not be dialled, which says nothing of the line.
    pub fn handle_echo(&mut self, cx: &mut Context, rate: Option<LineRate>) {
        (self.is_echoing, self.last_echo) = (false, cx.now);
        if let Some(best) = self.controlled.take() {
            let is_cpu_bound = rate.is_some_and(|control| control.0 / CONTROL_RATIO <= best.0);
            cx.send(ToLeader::LineTested(LineResult { rate: best, is_cpu_bound }));
            self.asked = None;
            return;
        }
        if let (Some(kept_out), Some(rate)) = (&mut self.kept_out, rate) {
            kept_out.rate = rate;
        }
        self.kept_out.take_if(|it| it.rate >= it.test.enough);
        let Some(Asked { test, tries, best }) = self.asked.take() else { return };
        let (tries, best) = (tries + 1, best.max(rate));
        if tries < PEERS && best < Some(test.enough) {
            self.asked = Some(Asked { test, tries, best });
            self.echo(cx, test);
        } else if let Some(rate) = best.filter(|best| *best >= test.enough) {
            cx.send(ToLeader::LineTested(LineResult { rate, is_cpu_bound: false }));
        } else if best.is_some() {
            (self.is_echoing, self.controlled) = (true, best);
            cx.out.push_back(Action::TimeEcho(cx.info.clone(), test.bytes));
        }
    }

    pub fn do_chores(&mut self, cx: &mut Context) {
        // A slow job is better than one that stands still.
        self.kept_out.take_if(|it| !cx.job.can_step() || cx.since(it.since) >= LONGEST_ABSENCE);
        if let Some(kept_out) = self.kept_out.filter(|_| cx.since(self.last_echo) >= RETEST_AFTER) {
            self.echo(cx, kept_out.test);
        }
    }

    /// `Some` while the host keeps its workers out.
    pub fn thin_line(&self) -> Option<ThinLine> {
        self.kept_out.map(|it| ThinLine { bytes_per_s: it.rate, needed_bytes_per_s: it.test.enough })
    }

    /// Each echo is with the next member, starting after this host, so that no member has many at once.
    fn echo(&mut self, cx: &mut Context, test: LineTest) {
        let (hosts, me) = (&cx.job.membership.hosts, cx.id());
        let others = Vec::from_iter(hosts.iter().map(|it| &it.host).filter(|host| host.id != me));
        if !self.is_echoing && !others.is_empty() {
            let peer = others[(hosts.index_of(me).unwrap_or(0) + self.echoes) % others.len()].clone();
            (self.is_echoing, self.echoes) = (true, self.echoes + 1);
            cx.out.push_back(Action::TimeEcho(peer, test.bytes));
        }
    }
}
